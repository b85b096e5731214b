# A client got a pong for no ping

**Found by** reading Rust's `zookeeper` library, for an independent test's lead that a pong can overtake a reply. It pings only when it has no request out, so that lead does not apply.

**How it showed.** A client that never pinged had two writes of 600 KB held, and sent a third. It was sent a pong. That library matches answers by their order alone:
it would drop its first request, and give that one's result to the second. We showed the pong with a raw client, and did not run the library.

**Cause.** [An earlier fix](zookeeper-clients-waited-for-their-own-packets.md) presumes the pings of any client that the server has stopped reading.

**Fix, in part.** Such a client is renewed but gets no pong, if its last ping came after over half of its timeout of silence. Rust's wait two thirds, and the others a third.

**Test.** `TestAClientThatPingsRarelyGetsNoPongUnasked`.

**Cost.** Another library's client whose last ping was that late can give its connection up while it is not read. It keeps its session.

## What is open

A client that has been too busy to ping since it connected still gets the pong, and so does our raw one (`TestKnownIssueUnreadClientThatHasNeverPingedGetsAPong`). We found nothing that tells it from Java's. `10c139ec` sent no such pong.

| design | result |
|---|---|
| Send pongs only to a client that has once pinged promptly | Built, and it mends this. But busy clients of the other libraries then give up their connections, and the simulator's seed 80000008 broke P10. |
| Send an event in place of the pong | Not built. A library would pass it to a recursive watch, or to its channel of all events. |

# A client got a pong for no ping

**Found by** reading Rust's `zookeeper` library, for an independent test's lead that a pong can overtake a reply. It pings only when it has no request out, so that lead does not apply.

**How it showed.** A client that never pinged had two writes of 600 KB held, and sent a third. It was sent a pong. That library matches answers by their order alone:
it would drop its first request, and give that one's result to the second. We showed the pong with a raw client, and did not run the library.

**Cause.** [An earlier fix](zookeeper-clients-waited-for-their-own-packets.md) presumes the pings of any client that the server has stopped reading.

**Fix.** Its pings are presumed only if it has once pinged within half of its timeout of its last packet. Libraries that ping at a third do that, and Rust's wait two thirds.
An event in place of the pong was considered, but a library would pass it to a recursive watch, or to its channel of all events.

**Test.** `TestAClientThatMayPingOnlyWhenIdleGetsNoPongUnasked`.

**Cost.** A client that has not pinged since it connected, and has over 1 MiB of requests held for two thirds of its timeout, gives its connection up. It keeps its session
(`TestKnownIssueUnreadClientThatHasNeverPingedGetsNoPong`). Until it pings, the server cannot tell it from Rust's.
So the client of the earlier find, which sends 2,000 writes before its first ping, was again taken for silent, until [the server learned to read on](first-ping-was-not-read.md).

At first such a client was renewed with no pong. But only a packet to it shows that it has died, so a dead one kept its session for as long as it was not read.
`TestBystanderIsServedBesideAHostileTenant` then failed once, with a killed tenant's session still there after five minutes. We infer that this was the cause.

**The other design.** We also built one that denies the pong only to a client whose last ping was late. Busy clients of every library then kept their connections, but Rust's could still mistake its replies until its first ping.
`10c139ec` had the disconnection and not the wrong answer, so we undid that. The simulator's seed 80000008 shows the disconnection.
Its faults are unchanged, but it now expects a disconnection if it stopped reading that connection before any ping.

**Later.** [Another design](../zookeeper-pongs-in-order.md) replaced this one, and its tests.

# Another tenant kept a ZooKeeper client's first ping unread

**Found by** an independent test of [the fix that reads on to a first ping](first-ping-was-not-read.md).

**How it showed.** One principal had 18 MB of writes held. Another's client, with 2,000 small ones, got no pong and was hung up on.

**Cause.** The server read on only if the principal could take a third of the whole pool. Nobody can once anybody holds about 40% of it.

**Fix.** It reads on while the principal could take as much again as it holds. For one that is alone, that is the same limit as before.

**Test.** `TestAPrincipalThatHoldsLittleHasRoomToSpareBesideAGreedyOne`.

**Cost.** None. A share still shrinks as others fill the pool: by calculation, beside one principal that holds all it may, the limit is about 2 MiB for each 512 MiB of the proxy, and beside two it is under the window.

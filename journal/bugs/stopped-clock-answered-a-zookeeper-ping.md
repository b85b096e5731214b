# A server whose clock had stopped answered a ZooKeeper client's ping

**Found by** the simulator, which was then made to excuse it. An independent test later showed it on real processes.

**How it showed.** A proxy was paused for 18 s with its clock, ran for half a second, and was paused again. Two of Curator's latches led for 4.4 s.

**Cause.** The proxy answered a ping that had waited, because by its own clock enough of the lease was left.

**Fix.** A pong or a reply also waits for a renewal that was asked for after its request came. The KeepAlive goes beside the call, and the relay sends it at once.
`model/zookeeper.pml` has the rule, and the old one as the control `OwnClock`. The simulator no longer excuses a stop that came before the request.

**What cannot be mended.** A clock may stop after the master has answered, even between the last check and the write to the socket. Nothing runs after that check,
and the client's library counts from a packet's arrival. So this is a slow packet by another name. The control `LongStop` shows it.

**Events,** and the replies to slow calls, at first still went by the last renewal. They now wait for [a check that renews nothing](../zookeeper-events-and-leases.md).

**Tests.** `TestAnAnswerWaitsForARenewalThatWasAskedForAfterItsRequest`, `TestAnEventWaitsForTheMastersWordAndRenewsNothing` and `TestTheReplyToASlowCallWaitsForTheMastersWordAgain`.

**Cost.** A busy connection sends a KeepAlive in each round trip, where it sent one a second. No pong is sent while there is no master, where one could be before.
So a failover of more than a third of the timeout, which the manual already names, is likelier to disconnect a client.

# A master that calls could not reach stayed in office

## How it showed

Found by an independent review.

The master's link dropped packets of over 1,400 bytes. Writes waited for 57 s, 49 of 630 sessions were lost, and status said that all was well.
A master stayed too if its port had been closed before it was elected, or if its link was narrow and let small packets go first.

## Cause

It was judged by small pings, which took any connection that there was, and by its own commits. No write reached it, so it had only small entries to commit.

## Fix

Followers [probe](../../internal/core/consensus/README.md#probes) it with messages that fill a packet both ways, on a connection that they dial (`consensus/probe.go`). The longest wait is now 1.5 s, and no session is lost.

Two simpler designs were ruled out by argument. Probes on the connection for entries would block it, and so stop a cell in which small writes still worked.
Probes of one size would depose every master on a network that is narrow all over, since only the master's links carry a load. So a follower
complains only if the others carry fourteen times as much in a third of the time.

Small probes alone caught the narrow link in one run of two, since they can pass the entries as pings do. So while entries queue for over half a second, the master
gets large probes too, and must take no more than eight times as long over them as the others. The longest wait on that link is now 1.9 s.

A busy master ignores these complaints, like the others. After a complaint of lateness the next master is left alone for a minute, but not if its probes go unanswered.

## Test

`TestMasterThatCallsCannotReachHandsOver`, `TestSecondMasterThatCallsCannotReachHandsOverToo`, `TestMasterWhoseEntriesQueueOnANarrowLinkHandsOver`, and the simulator's gray failure "wrong MTU".
Against needless changes of master: `TestLargePacketsThatAreLostElsewhereDeposeNobody`, `TestFloodOnLinksThatAreAllAsNarrowDeposesNobody` and `TestBusyMasterStaysThoughItsProbesAreLate`.

## Cost

A third connection between each two replicas, and 18 KB/s each way between the master and each follower. While the master is in doubt, up to 256 KiB/s each way on each link.
The peer protocol has two more kinds of message and some more fields, which an older release ignores. So this works only once the master and a majority of followers are upgraded.

An independent review then found that [probes filled narrow links](probes-filled-narrow-links.md), and [deposed a sound master](healed-network-deposed-its-master.md) when a fault of the whole network ended.

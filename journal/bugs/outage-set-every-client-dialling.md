# An outage set every client dialling

## How it showed

With three replicas of five down, each idle client dialled 2.9 times a second. For 90,000 clients that is 260,000 dials a second, many of them handshakes with the proxies.

## Cause

A proxy learns that the cell is down by asking two others, but it asked only those that were listed as ready, and in an outage none is.
So it told its clients that it alone had no master. They also tried every replica that it could not reach, at every pong.

## Fix

A proxy asks those that have no master when too few are ready. A session that has no call waiting, and has gone 6 s without a renewal, searches at every second pong,
and tries only enough of the named replicas to meet any majority. The rate is now 0.33 a second, and most of those dials go to the replicas that are down.

The search cannot stop altogether, since to a proxy an outage looks like a partition that has left it with a minority.

## Test

`TestAProxyAsksReadyPeersFirstAndThenThoseWithNoMaster`, `TestAnIdleSessionSearchesLessInALongOutage` and `TestAnIdleClientInALongOutageTriesOnlyEnoughReplicasToMeetAMajority`.
`TestASessionWithACallWaitingSearchesEverywhereInALongOutage` and `TestClientsLeaveProxiesThatAllReachOnlyOneMinority` guard what the fix must not break.

## Cost

If a cell returns from an outage and no proxy can reach its majority, an idle client finds it within about 4 s, and not 2 s. If that client is itself cut off from some of the majority,
it may need several searches. The Python client does the same.

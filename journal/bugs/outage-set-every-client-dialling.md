# An outage set every client dialling

## How it showed

Found by an independent review.

With three replicas of five down, each idle client dialled 2.9 times a second. For 90,000 clients that is 260,000 dials a second, many of them handshakes with the proxies.

## Cause

A proxy learns that the cell is down by asking two others, but it asked only those that were listed as ready, and in an outage none is.
So it told its clients that it alone had no master. They also tried every replica that it could not reach, at every pong.

## Fix

A proxy asks those that have no master when too few are ready. A session that has no call waiting, and has gone 6 s without a renewal, searches at every second pong,
and tries only enough of the named replicas to meet any majority. The rate is now 0.33 a second, and most of those dials go to the replicas that are down.

The search cannot stop altogether, since to a proxy an outage looks like a partition that has left it with a minority.

An independent review then found that a client which can reach only one replica of three missed it in two searches of three, and so could wait far longer than 5 s.
Now a replica counts as tried only if it accepts or refuses a connection. That still let [a firewall that refuses connections](refusal-taken-for-a-dead-replica.md) mislead the client, and the fix for that raised the rate again.

## Test

`TestAProxyAsksReadyPeersFirstAndThenThoseWithNoMaster`, `TestAnIdleSessionSearchesLessInALongOutage` and `TestAnIdleClientInALongOutageTriesOnlyEnoughReplicasToMeetAMajority`.
`TestASessionWithACallWaitingSearchesEverywhereInALongOutage` and `TestClientsLeaveProxiesThatAllReachOnlyOneMinority` guard what the fix must not break.
The review added `TestAnIdleClientSearchesPastReplicasThatItCannotReach` and `test_an_idle_client_searches_past_replicas_that_it_cannot_reach`.

## Cost

If a cell returns from an outage and no proxy can reach its majority, an idle client finds it within about 4 s, and not 2 s. The Python client does the same.
If the replicas' machines are silent, or their handshakes take over 125 ms, a search tries all that are named: 0.75 dials a second with three.

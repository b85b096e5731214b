# Status, `/readyz`, `slow` and the alerts missed faults, or blamed the sound

## How it showed

Found by two independent tests, with real faults and Prometheus.

1. With the link between two zones cut, status said that the cell could take two failures. One stopped it.
2. A follower whose disk had hung stayed ready.
3. A proxy that was cut off raised `BastionReplicaOut` for every replica, and nothing for itself.
4. A team was refused sessions before `BastionSessionMemoryHigh` was pending.
5. `slow` showed nothing of a write that waited for a hung proxy.

## Cause

1. The master counted who heard it, and not who could elect another.
2. Only writes that had ended were timed.
3. The rule believed any one process.
4. The rule worked out the pool's size from the cap, whose meaning had changed.
5. It printed a row for each named cacher, and a wide invalidation names none. The status page assumed one too.

## Fix

1. The master tries every set of failures against the silences that its followers report (`consensus/margin.go`). A link counts as cut only if both ends say so, since one end alone does for a moment after the other restarts.
2. A follower is `behind` once a write has waited for 5 s, or its store is stuck.
3. A replica is out only if no process with a master reaches it. `BastionLinkDown` and `BastionNotReady` name the other cases.
4. The master exports the pools' sizes.
5. The master names the proxies that it waits for.

## Test

`TestStatusSaysWhichLossesACellWithACutLinkSurvives`, `TestZonesThatCanBeLostWhileALinkIsCut`, `TestFollowerWithAHungDiskIsNotReady`, `TestSlowWritesNameTheProxyThatAWideInvalidationAwaits` and `TestSlowShowsWaitsThatNameNoCacher`.
`TestAlertsNameWhatHasReallyFailed` runs the shipped rules on scrapes of real servers. The rule for session memory has only made-up series, in `deploy/alerts_test.yml`.

## Cost

`roll` does not go on while a cut link lowers the count. Followers of an earlier release report no silences, so a cut between those is not seen.

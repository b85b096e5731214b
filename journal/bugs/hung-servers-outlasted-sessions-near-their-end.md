# Hung servers outlasted sessions that were near their end

## How it showed

[Independent testing of the real programs](../runs/testing-dial-fixes.md) found that `ac366137` had undone part of [the fix for hung servers](hung-servers-outlasted-sessions-after-an-outage.md).
Five replicas were frozen for 18 s, with a grace period of 20 s, and then three went on. The cell served at once, but 8 to 17 of 30 Go clients with leases of 3 s lost their locks. With `bcd812be` none did.
The default grace period was no protection if the outage began with 25 s of dropped packets.

## Cause

A handshake gave way only after 24 s of handshakes that had timed out, however little time the session had left. Time spent on dropped packets, or at a live minority, did not count.
So a handshake of 5 or 8 s at a hung server could take the last of the session.

## Fix

A handshake now also gives way when its session has under 24 s left (`lastStretch` in `patient.go`). As before, none does while a server seems crowded.
With the default lease and grace period, that begins 33 s after the last renewal.

The cases that showed it were run again, with the clients side by side in one cell. Two replicas stayed hung. The table gives the sessions lost of 60, half of which had leases of 3 s.

| grace period | outage | `847fe015` | before the fix | with it |
|---|---|---|---|---|
| 15 s | 13 s | 5 | 1 | 0 |
| 20 s | 18 s | 16 | 14 | 0 |
| 30 s | 20 s, and six proxies stay hung | 13 | 8 | 0 |
| 45 s | 44 s, with packets dropped for the first 25 | 15 | 8 | 0 |

## Cost

A session that is near its end begins one handshake in 2 s at silent servers, and has two open at once. That could feed a storm of reconnections, above all with a short grace period.

In six storms with the default grace period, independent testing saw no harm. These further ones had short grace periods, and were otherwise like [the earlier storms](../runs/storms-and-hung-servers.md#storms) in which both proxies are restarted.
Each row is four runs at the same time, on a busy machine and near collapse, and gives the sessions lost.

| grace period | clients | share of a processor | `847fe015` | with the fix |
|---|---|---|---|---|
| 10 s | 3,000 | 0.55 | 0 and 0 | 0 and 0 |
| 10 s | 3,000 | 0.5 | 2,074 and 0 | 2,020 and 1,107 |
| 10 s | 3,000 | 0.52 | 2,674 and 0 | 1,476 and 2,042 |
| 10 s | 3,000 | 0.52 | 5 and 61 | 0 and 0 |
| 10 s | 3,000 | 0.5 | 926 and 275 | 1,462 and 226 |
| 10 s | 3,000 | 0.5 | 0 and 1,378 | 0 and 249 |
| 10 s | 3,000 | 0.53 | 16 and 892 | 177 and 752 |
| 20 s | 4,000 | 0.55 | 91 and 0 | 1,003 and 0 |
| 20 s | 4,000 | 0.5 | 2,985 and 0 | 1,799 and 118 |
| 20 s | 4,000 | 0.55 | 0 and 2 | 722 and 1,281 |
| 20 s | 4,000 | 0.55 | 2,842 and 2,818 | 1,829 and 2,098 |
| 20 s | 4,000 | 0.52 | 1,114 and 2,078 | 441 and 1,816 |
| 20 s | 4,000 | 0.52 | 0 and 0 | 976 and 0 |
| 20 s | 4,000 | 0.57 | 0 and 0 | 0 and 0 |
| 20 s | 4,000 | 0.57 | 0 and 44 | 437 and 0 |

In all, `847fe015` lost 20,275 sessions in 1.66 million dials, and the fixed client 22,031 in 1.67 million. The fixed client lost more in 8 rows and fewer in 5.
It lost over 100 in 20 runs of 30, against 11, so a small harm is not ruled out. But in 6 runs that counted them, only 0 to 124 handshakes gave way, among tens of thousands of dials.
In the form that did make storms worse it was 15,000 or more. The run that lost 437 sessions had only seven.

Four more rows, at 10 s, 3,000 clients and 0.53, had the same code without the fix as a control. With the fix, one run of eight lost sessions, 45, and up to 159 handshakes gave way.
Without it one of six did, 47, and with `847fe015` one of two, 376. So we take the differences for scatter.

## What stays open

Each hung server still costs 2 s. After an outage of nearly the whole grace period, little more than the lease is left, so a few hung servers can outlast a short one.
With the fix, four hung proxies beside two hung replicas cost 4 of 30 leases of 3 s, after 42 s without a master. A wrong MTU in TLS cost 2, in each of two runs. `bcd812be` lost none in either case.
On a fake clock, two hung replicas alone sometimes outlast such a lease if the outage ends with the grace period, or just before.

`bcd812be` gave way after one second, and [that made storms worse](../runs/storms-and-hung-servers.md). To shorten the wait only in a session's last seconds has not been tried.

## Test

`TestSessionNearItsEndPassesHungServers` fails without the fix. `TestSessionNearItsEndStillReachesSlowServers`, `TestSessionWithTimeToSpareDoesNotHurryItsHandshakes` and `TestSessionThatIsYetToOpenIsNotNearItsEnd` guard what it must not break.
`TestKnownIssueHungServersOutlastAShortLeaseAfterALongOutage` is expected to fail.

The same testing found three things that the tests had held before `ac366137`, and no longer did. All are held again:

- The limit of 5 s in `TestKnownIssueHungServersCostLongerBesideOneThatHangsUp` applies to short outages too.
- A patient handshake that succeeds ends the race at once: `TestHungServersDoNotKeepThePatientPlace`, whose limit falls from 32 s to 23.
- `TestHandshakeThatGivesWayDoesNotCountAsATimeout`.

# An attempt to break the later giving way of handshakes

Independent testing of `ac366137`, `7c5e50bb` and `959b1b3a`, at `43a5a571`, and of the change for far clients (`951ec24a`). It used the real programs, with the Go clients of `bcd812be` and `847fe015` as controls.
There were about 80 runs of faults, mostly with the clients side by side in one cell of five, and 36 storms. A first batch of eleven runs was discarded: in six the cell never came back. That did not recur once the harness ran in a session of its own, so we blame the harness.

## Finds

1. **Hung servers again outlast sessions,** which they did not with `bcd812be`. Giving way waits for 24 s of timeouts, however little time the session has left.
   With a grace period of 15 to 30 s and an outage shorter than that, up to 17 of 30 holders with leases of 3 s lost their locks, and all 30 when they had one host name. At 15 s, up to 3 of 30 with the default lease did too.
   With the default grace period it happens when part of the outage brings no timeouts, because packets are dropped or a minority answers: up to 21 of 30 short leases, and once 3 of 30 default ones. A wrong MTU in TLS cost 1 to 4 short leases.
   A trial fix also gives way once the session has under 24 s left. It cured the short grace periods and the dropped packets, but not the live minority beside four hung proxies, nor the wrong MTU.
2. **Beside three proxies and two followers with a wrong MTU, clients in TLS wait for up to 24 s** with leases of 3 s, and 6 s with the default. All three clients do. Each such proxy keeps a client for 4 to 8 s, for a reason that was not found. No session was lost.

## What held

After one unbroken freeze of 42 s, or with three replicas dead for 42 to 44 s, the new client lost nothing beside two hung replicas, where `847fe015` lost up to 33 of 60. With three hung proxies too, it and `bcd812be` each lost 8 short leases.

At round trips of 0.45 to 0.8 s, beside hung servers, a wrong MTU and restarts, the change for far clients lost no session. It cut the longest wait of an open session beside two hung replicas from 17 s to 12 at 0.6 s, and from 23 s to 10 at 0.8.

A proxy that started beside a dead or frozen cell was as quick as with `bcd812be`, and beside the frozen one dialled as often. A follower caught up from a snapshot of 75 MB, and the files were then read back intact. By reading, no caller of `clock.Sleep` in the servers or the client loops on a wait of zero.

## Storms

The servers shared a part of one processor. The table gives the sessions lost. The machine was busy, and one client's results scatter from none to all, so no difference is shown.

| storm | `43a5a571` | `951ec24a` | trial fix | `bcd812be` | `847fe015` |
|---|---|---|---|---|---|
| clear, 4,000 clients, share 0.1 | all | | all | all | all |
| the same, 0.22 | 0 | | 0 | 0 | 3,046 |
| TLS, 2,500, 0.5, two replicas hung | 0 | | 0 | 0 | 0 |
| clear, 3,000, 0.3, two hung, after a freeze of 36 s | 2,910, all, 0 | | 0 | all | 0, all, 0 |
| the same at 0.25, none hung | 0, 0 | | | | 0, 0 |
| TLS, 4,000, 0.38 | 1,355, 0, 0 | 0, 0, 1,691 | 0, 0, 6 | | 548, 0, 0 |

## The changed tests

| test at `bcd812be` | now | no longer held |
|---|---|---|
| `TestClientSoonPassesServersThatAreStillHungAfterAnOutage` | The same workload and limit of 3.1 s are an expected failure. A plain test holds 6.1 s, not counting an outage's first 24 s. The counts of connections stay plain. | Nothing, but the limit is only an expected failure. |
| `TestKnownIssueManyHungProxiesCostASecondEachAfterAnOutage` | Its plain limit of 10 s is an expected failure, and 5 s became 4.7. A new plain limit is 20 s, not counting the first 24. | Nothing, but that a session outlasts any outage of a grace period is only an expected failure. |
| `TestKnownIssueHungServersCostLongerBesideOneThatHangsUp` | It is still expected to fail at 5 s, but now leaves out the first 24 s. | **The limit of 5 s for short outages.** A second `expectWaitOver` on the whole wait would restore it. |
| `TestCrowdedOrFarServerIsNotTakenToHaveHung` | The answers come a second later, which is stricter. | Nothing. |
| `TestSlowServerIsReachedBesideHungOnes` | It has the same 50 runs, and 50 more. | Nothing. |
| `TestHungServersDoNotKeepThePatientPlace` | The old case and limit remain, but no longer reach the patient place. A new case does, with a limit of 32 s. | **That a patient handshake which succeeds ends the race at once.** Without that the old test failed in 5 runs of 5, and the new one passes. The new case takes 22.3 s, and 24.1 s without it, so a limit of 23 s would hold it. |

Nine faults were put into the client at both commits, and the tests of races and votes were run. Six were caught at both, and one at neither: that a server which spoke and then timed out shows a crowd. Two were caught only at `bcd812be`: the one above, and counting a handshake that gave way as a timeout, which matters little now that the time has already grown.

## Not tried

Storms with short leases or grace periods, with or without the trial fix. A crowded server that resets unread connections because it has too many strangers, which no longer counts as a crowd. Why storms in the clear collapse with every client: a server in the clear may give no sign of a crowd at all. Python clients.

# Independent testing of the probe after a cut, the simulated operator, and tooz

The commit was `0a145a44`, with `bcd812be` as the control. Every replica was a process behind a router of its own, on a busy machine. No regression was found.

## The probe after a cut (`2c56bf34`)

The bug is real on the real programs, and is mended. The cells had three replicas, except where it says five.

| case | with the fix | `bcd812be` |
|---|---|---|
| one follower returns and the other is cut from the master: needless handovers | 0 of 21 | 11 of 21 |
| followers flap, in cells of three and five, on wide links or 2 Mbit/s: the same | 0 of 99 | 7 of 99 |
| a follower flaps on links of 0.5 Mbit/s: changes of master in 62 cuts | 17 | 19 |
| a wrong MTU during or after a follower's cut: longest until a new master, of 21 | 1.8 s | 4.9 s |
| a wrong MTU while a follower of five flaps: longest, of 17 | 1.4 s | 1.5 s |
| a wrong MTU while a follower of three flaps: over 5 s | 1 of 106 (7.3 s) | 3 of 105 (7.2 s) |
| a wrong MTU during a cut, on 2 Mbit/s: over 5 s from the follower's return | 4 of 72 (6.0 s) | 5 of 71 (5.9 s) |
| a wrong MTU after a cut, on 0.5 Mbit/s: over 5 s | 2 of 12 (7.5 s) | 3 of 12 (6.1 s) |

A checking writer saw no lost write or stale read. The last two rows take longer than P10's 5 s in both releases. They time the change of master, and not a client's wait, and were not traced.

`TestFollowerThatWasCutOffSoonNoticesAWrongMTU` passed without the fix, 10 times of 10. It fails without it once the MTU is also broken 3 s after the cut. The other new test fails without the fix.

## The changed tests

In `0a145a44` the fault was the simulator's. With the new branch turned off, both seeds fail as described. With it on, their histories are the same until r1 is started, 15.1 s into the calm, and r1 installs a snapshot within 0.14 s.
No oracle or limit changed. By reading, the branch cannot wipe a learner that is running on its empty disk, so one that the master fails to admit still fails its seed.

The fifth case of `contact_other_clock` only adds a check. It passes, and it alone among the scripts for contacts fails if overtaken stamps need not wait for a lease.

## Tooz (`9941fbc0`)

Both regressions are mended. Ten threads did 4,089 pieces of work through pauses and kills, with no overlap and nothing left held. A handler called `release` on 16,407 signals without a deadlock. The cases under eventlet pass.
Three of sixteen earlier cases still leave the lock held, as is known. Of eight new cases, three fail, and do so on `bcd812be` too. Two are the known release for a lost grant on a thread that has none.
In the third, a thread that never released its lost grant later releases on another's behalf. That returns false, and leaves the lock held.

## Not tried

Cells of seven, TLS, distant links, floods during the cuts, a sweep of other seeds, and gevent were not tried.

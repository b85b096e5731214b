# The recorded check after the last fix, at `041e0056`

Independent testing ran the unchanged programs as separate processes. **No confirmed write was lost, and no answer was shown to be wrong.
Of 34 seeds on an overloaded machine, 14 broke P10, and one of those also drew a report of stale reads that is an error of the judge. Fifteen more seeds, with half as many at a time, all passed.** None was run again.

## On an overloaded machine

The first two batches ran 17 seeds at a time on 32 cores that other tests were also using. The load average was 235 to 480, and these seeds made as few as a fifth of the usual number of checks.
In seed 140006, which never harms a replica, a master "fell silent" 20 times. So the overload was itself a fault, which the judge did not count: it excuses only stalls of over 0.3 s in the checker or a client, and not those of a server.

| seed | theme | broken | longest of those waits |
|---|---|---|---|
| 140001 | processes | R27 | 7.2 s |
| 140002 | network | R27, R30 | 6.9 s |
| 140003 | proxies | R26, R30 | 7.3 s |
| 140006 | holders | R30 | 6.9 s |
| 140008 | storm | R24, R26, R27, R41 | 10.8 s |
| 140009 | cache-storm | R27, R30 | 8.0 s |
| 140010 | mixed | R27, R30; also R10, R13 and R34, for which see below | 6.5 s |
| 140011 | processes | R27, R41 | 10.6 s |
| 140019 | cache-storm | R27 | 5.4 s |
| 141001 | `hung-outage` | R27, R41 | 11.1 s |
| 141002 | `narrow-masters` | R26, R30, R41 | 8.9 s |
| 141003 | `outage`, in TLS | R24, R26, R27, R30, R41 | 12.6 s |
| 141004 | `fixes` | R26 | 5.9 s |
| 141006 | `hung-outage`, in TLS | R26, R27, R30, R41 | 9.5 s |

The other 15 of seeds 140001 to 140024 passed. So did 141005 (wiped disks and power cuts), 141007 (small packets and narrow links), 141008 (swaps of members and slow disks), 141009 (`narrow-masters-quiet`) and 141010 (a storm, mixed with `847fe015`).
Thirteen of the failures were among the 17 seeds of the first batch, which made about half as many checks as the second.

**These waits were not traced, and no earlier release ran beside them as a control.** Overload is the likely cause, but that is not shown.
Seed 141002 resembles the known issues of a slow master that stays and of a `Dial` beside two narrow replicas. Seeds 141001, 141003 and 141006 have the faults of the known issue that each hung server costs a second. No known issue describes the rest.
In 140019 a replica was twice elected soon after it had restarted, and calls got through only about 4.5 s later. A slow replay of its log would explain that, and is a lead.
They have [since been traced](waits-on-an-overloaded-machine.md).

### The stale reads in seed 140010 are the judge's error

A `Watch` returned at 126.694 s, and its first event said that the file was absent. The file had been created by a write that ran from 125.486 to 126.494 s.
The judge dates a first event from when `Watch` returned, and not from when it was called. So it concluded that a later deletion had already happened, and objected to 17 reads and listings that still saw the file.
The call's start is not recorded. By the check's code it comes as the session opens, here at 122.667 s, and a `Stat` of that session that began at 125.810 s got the same answer at the same moment.
With that one event dated from 122.667 s, the same judge finds nothing under R10, R13 or R34. The check should record when `Watch` is called. A second review, below, agrees. The check has not been changed.

## With eight seeds at a time

New seeds then ran eight at a time, while the load average fell from about 250. **All 15 passed:** 43 minutes, 318 new masters and 13,033,948 checks.
The longest waits were 2.01 s under R24, 4.04 under R26, 3.22 under R27, 2.69 under R30 and 3.81 under R41.

Seeds 140030 to 140039 are each ordinary theme once. Seeds 141011 to 141015 are `hung-outage`, `outage` in TLS, `narrow-masters`, `fixes`, and `hung-outage` in TLS, so every theme that had failed ran again on a new seed.
For want of time, the last seven made faults for 119 to 143 s and not 150. Every seed of the extension also has hasty `Acquire`s of new files, `Redial`, and tenants with changing ACLs.

## Review of the extended check

- **Its judge is as strict as before for a cell at version 3.** It only adds checks, but for R16, which allows 4 s if the cell began below version 3. That is right for `a02c09d`.
- **That exception fails open.** If the version cannot be read within 10 s, it is recorded as 0. R16 then allows 4 s, and the test of a refused bare removal is skipped. It should be a failure of the set-up. Every run here recorded version 3.
- R16 also stays at 4 s after an upgrade, and at 2.3 s under `--uneven`, where the lease may be 0.7 s. The tenants' reads are not judged under R15 or R16.
  No seed of the extension exercised R16 here, though ordinary ones did. On the records of seed 140036, both judges made 268 checks of it, and both found 83 violations once those were forged.
- Some added checks are lenient. R58 and R60 count a timeout as a refusal, the probe at a cut-off follower accepts any outcome within 5 s, and R5's own verdict cannot fail. Forged records made the judge object under R57, R59, R84 and R85.

## Review of changes to existing tests

- **`e16b2bbc` is as strict.** Nine faults were put into the proxy's search, one at a time, and both the old tests and the rewritten ones caught all nine. The limits on time are unchanged. The change to the client's fixture only moves code.
- **`9ccdd68b` narrows one Python test.** The test of a slow handshake now turns off the vote of a name's servers, and without that it hangs, since its fixture lets only one handshake succeed.
  It still catches both a handshake that never gives way and one that is dropped when it does. But it no longer covers a new client as shipped.
  In a separate trial, such a client did connect by a name with two slow servers, 1 s later than before, and 2 s later if one was hung (5.0 s with handshakes of 3 s). `docs/upgrading.md` records that cost.
- The expected failure for a host name's vote became a real test, and a new one covers a load balancer. That is stricter.

## Not covered

Strays and the vote on the real programs, full or small disks, snapshots on narrow links, `vouch`, an upgrade from `a02c09d`, the Python client under faults, and `bastion lock`.

## Nine more seeds, at `dd39e5dd`

After the last change to how the Go client dials, independent testing ran nine new seeds at once on the unchanged programs, with the load average at about 40 to 75.
**All nine passed:** 27 minutes, 124 new masters and 7,948,241 checks. None was run again.

Seeds 150001 to 150006 are the ordinary themes of processes, network, proxies (in TLS), disks, members and holders (in TLS).
Seeds 151001 and 151003 are `hung-outage`, and 151002 is `outage` in TLS; those three made 55 outages.
The longest waits were 1.79 s under R24, 3.11 under R26, 3.88 under R27, 1.24 under R30 and 3.32 under R41.
The other four ordinary themes, and `hung-outage` in TLS, did not run at this commit.

## A second reading of seed 140010

An independent review of the record and the code agrees that **no answer was stale.**

- **One order explains the answers.** Let the file be created at 126.45 s, within its write (125.486 to 126.494 s), and deleted at 126.84 s, within its deletion (126.530 to 126.864 s).
  A separate script found that all 235 timed reads and listings of the file from 122 to 127.5 s fit that order, so the 17 that the judge objected to were right. The watcher was told absent, present and absent, which is that order too.
- **The fault is in the check.** It reads the clock after `Watch` returns, but `Watch` returns only once it has its first event. So the judge took "absent" to have been read at 126.694 s, which only the deletion could explain.
  The client gives a watch only a valid cached answer, or the answer to a read made after the watch began, and that may be overtaken on its way like any other read.
- **The event is right if `Watch` was called before 126.46 s,** when the new file was first seen. The unchanged judge reports R10, R13 and R34 with the event dated from 126.47 s, and none of them from 126.46 s or 122.667 s.
  The call's start is inferred, since it is not recorded. The session opened at 122.667 s, and it also watched `w249`, which the check does only if its loop of watches began before 124.5 s. The first turn of that loop starts the watch in question.

The check still needs to record when `Watch` is called. The seed's waits under R27 (6.5 s) and R30 (5.2 s) are not affected by this, and stand.

One fix came after these runs: [the poller's](../bugs/poller-waited-behind-a-new-flooder.md). The simulator ran seeds 9400001 to 9415000 at `041e0056`, with 523,592 faults, 3,697,215 checked answers and no violation.

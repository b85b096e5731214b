# An attempt to break the flush after a replay, and a review of three changes to tests

Independent testing ran the unchanged programs of `7892b410` as separate processes, with `bcd812be` as the control.
**No confirmed write was lost, no answer was wrong, and no bug was found.** One test is as strict as before but misses a fault that it seems to cover.

## The flush after a replay (`e1db4c0f`)

In the first four rows, three replicas lost power every few seconds, some or all of them, and often again as they started. Clients kept a ledger, which was read back under each replica as master.

| case | how long | result |
|---|---|---|
| A light load; `bcd812be` first, and then the new release on its files | 200 s | The control flushed none of 2,000 entries in 100 s. The new release flushed them within 10 s. |
| Disks slowed by 5 to 60 ms, which keep only what was synced | 150 s for each release | The new release flushed after 44, 80 and 135 s, and had at most 661 entries to replay. The control flushed once, and reached 1,360. |
| 600 MB of files; `bcd812be` first | 200 s | Nothing was lost. The longest wait for a write was 4.1 s, and 4.5 s in the control. |
| Two nearly full disks, with writes being refused | 150 s for each release | Nothing was lost. These stores flushed themselves, so the fix had little part. |
| A start with over 30 s to replay, and 0 to 12 MB free on every disk | six cases for each release | Both releases served or showed `full` in the same cases, and both recovered every file once there was room. |
| The recorded check with crash loops: alone, and mixed with `a02c09d`, `847fe015` or `bcd812be` | four runs, 2.7 million checks | All passed. They had 95 crash loops; three had power cuts, and two had wiped disks. |

The fix's test fails when the replayed time is left out of the sum, and passes with it.

## The change to the recorded check's judge: accepted

- A stale event, a false event of absence, a version of zero and a missing version each passed the old judge and failed the new one. An invented value failed both.
- It accepts more in one way: an event of absence no longer proves a deletion that came while `Watch` was being called. The old rule was wrong there, since the first state may be read at any time during that call.
- The new rule of freshness adds little with this workload. Of 38,856 events in three runs, none came from a watcher that was opened after a confirmed write of its name. The tenants' watchers are judged separately.

## The patch to the check's `oddVoters`: not taken

The fault that it mends is real: the check took every other release to found a cell of version 2. But the patch looks for the words "versions 1-3" in a program's output, and ignores a failure to run it.
After such a failure, or with a release of version 4, it would no longer require that a bare removal be refused.

The extended check already asks the cell for its version, and now fails if it cannot. That is at least as strict, and is kept.
With it, a run of `re-add` beside `847fe015` passed, and so did one beside `a02c09d`. The patch does not apply to that check.

## The test of a proxy that missed a replacement (`2f375310`): accepted

Each fault was built into the proxy's `rediscover`, and each test ran three times. The earlier test ran with the code of `bcd812be`.

| fault | earlier test | present test | with the proposed addition |
|---|---|---|---|
| none | passes | passes | passes |
| `rediscover` does nothing | **passes** | fails | fails |
| It joins the other cell. | **passes** | **passes** | fails |
| It keeps its own cell's id, but takes the other's members. | **passes** | **passes** | **passes** |

So the present test is stricter than the earlier one. It misses the second fault, probably because the proxy happens to ask its own cell first.
The proposed addition stops the new member and resumes the proxy, so that for 3 s only the other cell answers. Nobody but its author has checked it.

No failure by timing was seen. With 8 or 16 copies on one or two cores, the present test passed 80 times, and with the addition 88 times.
Eight more runs failed together when the shell that ran them exited and the paused proxies got SIGHUP; the later runs had sessions of their own.
By reading, one hazard is left, which the earlier test had too: if the first replica alone is silent for over 2 s as the second proxy starts, that proxy joins the other cell.

## Not tried

- A replay of hours of log, in which a flush is asked for after each 30 s of it.
- Stores of several gigabytes.
- A power cut aimed at one operation of the early flush.
- The early flush while a replica's state is in doubt.

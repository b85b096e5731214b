# An independent review of the fixes to leases, caches and clocks

It covered summaries in renewals, grace periods after old KeepAlives, ephemeral files after a restore, waits across failovers, absent names in
unreadable directories, and the clocks. The machine was overloaded throughout, so trust the counts more than the times.

## What broke, and was fixed

| | test |
|---|---|
| Past 64 in a session, each watch of an absent name in an unreadable directory asked ten times a second, for ever. It now asks once a second. Clients of earlier releases still spin. | `TestManyWatchesOfAbsentPrivateNamesAskSeldom` |
| The Python client missed a suspension in a time namespace whose `CLOCK_BOOTTIME` is set back. It was shown with simulated clocks. | `test_a_time_namespace_hides_no_sleep` |
| Failovers started a revocation's wait again, which was a known issue. From cell version 3 they do not. | `TestRevocationEndsThoughMastersKeepChanging` |
| The protocol's page and the Python example counted leases on a clock that can be slewed. They now allow for that. | none; found by reading |

## What held

- All 13 reproductions of the original bugs now show none.
- The simulator found no violation in 3,000 new seeds before these changes, or in 4,000 after them. Its sessions seldom owe enough for a summary,
  so 3,000 more seeds and `TestNoCacheIsEverStale` ran on a build in which three of four renewals that owed anything carried one. None had a violation.
- By reading: a summary's acknowledgement is safe against answers in flight, revalidations, scans and busy names, and the last release's client handles it.
  No process of that release was run.
- By reading: what is left of a wait may be passed through any number of masters, since the client's allowance for drift covers clocks that count in turn.
  A replica reads its clock after it has taken its messages, so an entry that is applied late only lengthens the wait.
- A holder that dies just after it has changed proxies loses its lock within its lease, if both proxies go on answering.
- A change that is held after a restore delays neither its session's other changes nor its close.

A lease of unbroken renewals is still no proof that a KeepAlive is new, but we found no way to deliver old ones for that long through a proxy that answers heartbeats.
A principal that has lost its right to a directory can still delay one creation of each name whose absence it had cached.
Two old reports of delays were [measured again](../bugs/late-expiries-and-slow-proxies.md), one of them without a clear result.

## The tests that the fixes changed

| | verdict |
|---|---|
| renewals that are spread over turns | The old test required that renewals be refused, which was the bug. The new one requires that all are made, and are small. |
| `handover_dead_holder` | As strict: its mutants are still caught. The case that it dropped is the recorded cost of the fix. |
| `contact_cut_off`, `handover_cut_off` | Stricter: one case's grace period can no longer hide the loss of the next. |
| the simulator's oracle for P6 | Stricter. |
| no ephemeral files in restored cells, in the simulator and torture | Needed, since such a change now waits for two minutes. Only `restore_ephemeral` covers the wait. |
| `quota_interests`, `TestAnInterestInAForbiddenFileTellsNothing` | As strict: they reach the same state by a right that is granted first. |
| `TestAPrincipalWithNoRightsHoldsLittleMemory`, `restore_writes` | The first is stricter, and the second differs only in two lines of status. |

This review changed two. `failover_wait_revocation` keeps its old case as its second, with the change sent again 1.5 s after the failover.
One quick search of `model/cache.pml` with revocations now sets `WAITS=0`, and visits as many states as it did. The other, and the deep one, cover inherited revocations.
The Python client's handling of refused changes now has a test.

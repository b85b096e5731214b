# An independent attempt to break four commits

Commit 7e5a9460 was tested, for the changes in 59124866, 5819e2f2, 6809e3b8 and 7e5a9460. All finds were shown on the unchanged programs, each twice and with a control. None loses data.

## Finds

1. A replica that starts with its wall clock ahead refuses certificates near their end until it is restarted, even after the clock has been put right. As master it shut out a proxy and its client. This is new in 6809e3b8.
2. A server ignores a revocation while one of its other files is missing. The fix covered only files that can be read.
3. `election.Campaign` can fail with `ErrOverloaded` while its context is live, as `Acquire` did: 7 calls of 6,400 with deadlines under 30 ms.
4. `bastion vouch` still denies that a newcomer is a member if the only replica that answers within 3 s has missed the replacement.

## What held

The cases that first showed the bugs were run again, and all passed, apart from a client's clock that jumps ahead, which is a known issue and was not run. So did a master's clock put back to 1970, a Go client's put back two hours, and the replacement of the authority in a cell named `dc.1`.
In 295 contended runs of `lock -w` across handovers no two jobs overlapped. In 120 runs in which the lock was granted to a waiter behind a paused proxy, with restarts and elections, every job ran.
After a restore, 2,500 ephemeral files of 100 KB, about twice the new pool, kept no other call out, and all were made after the wait.

## Tests

The changes to existing tests are as strict as before. The new and changed Go tests with real timing passed 8 to 20 times each under the race detector on three busy cores.
`TestNextSessionIsWithTheSameCell` uses a lease of 3 s and needs its sessions to last, so a stall of that length could fail it. `TestVouchDoesNotBelieveAnOldListOfMembers` needs a status within 3 s.

The recorded check's adaptation to the refusal of a bare removal was as strict as the original but for one step. While two voters left together, it owed service only if all three that stayed were well, where the original's removal allowed for a failure.
It now owes service to any connected group that is a majority of both the old voters and the new. One run with eight such removals among kills and partitions passed.

## Leads not tried

The last try of `lock -w` is not ordered after the withdrawal of its claim if the master sends the withdrawal back as overloaded. The restore's wait was not tried with 80,000 sessions, or across an election.

## What became of these

All four were mended: see [the clock](../bugs/wall-clock-that-went-back-shut-callers-out.md), [the revocation](../bugs/authority-was-not-replaced-in-a-cell-with-a-dot.md), [`Campaign`](../bugs/acquire-was-shed.md) and [`vouch`](../bugs/vouch-believed-an-old-list-of-members.md).

# A check of shards' fetches, wide invalidations and refusals

An independent test of the real programs, on five cores of a machine whose load average was 150 to 430. It recorded what clients sent and got back under faults, and judged the record against each promise.

Most runs used a build that acts as a large cell does. It has the first four patches of `TestTortureAsIfLarge`, it spills all saved contents of over 2 bytes so that reads fetch them,
and its proxies shed one in 16 of the changes that allow it.

## What it found

**An overload ended `election.Lead` for good.** The recipes had relied on a change with no deadline never being shed. `Barrier.Wait`, `Semaphore.Acquire` and `Item.Done` failed likewise.
Their own changes now claim a distant deadline (`recipe.Patient`). `TestRecipesWaitTheirTurnInAnOverload` failed for all four before.

**A restarted master waited for a dead replica** before it told a feed that it had missed changes: 14.5 s in one run, and at most 30 s. It looked for the replica's name among silent addresses.
`TestFeedDoesNotWaitForADeadReplicasChanges` failed before.

No run gave a wrong answer.

## Runs

| build | faults | result |
|---|---|---|
| large | mixed; a storm against caches | `Lead` failed in both. The second also timed out at its end, starved by the tester's own builds. |
| large, with the first fix | storms, disks, members, the network, a crowd of 3,200 | passed |
| large, later | mixed | After every replica was killed, the new master answered nothing for 4 s, and calls took up to 6.4 s where 5 are allowed. The tester was compiling on the same cores, but the cause was not shown. |
| large, with both fixes | kills of many replicas | passed, with at most 3.4 s after an outage |
| large, with `-race` | processes; handovers and lost clients | No race. Waits passed their limits, since the cores were full. |
| as shipped | sick servers; a fleet of 51,000 | passed |
| mixed with `1c4515cb` | proxies, twice; processes | One was starved as above, and missed only limits of time. Two passed. |
| founded by `1c4515cb` | processes, twice; all; mixed | The third found the wait of a feed. The last had both fixes, and passed. |
| large | `torture --rules`; `region` packed, at a hundredth | no violation in 46,409 and 1,003,195 operations |

The check was changed in two ways. A barrier now has rounds. A `Take` may pass as many free items as there are other consumers taking, which the manual now allows; the old rule objected in two runs.
As a control, a shard was made to use fetched contents of another generation. The master's checksums stopped it at once.

## The changed tests

The tests of `master`, `relay`, `session` and `node` that changed with the window, the fetches and the fan-out were read beside their earlier forms. None had a looser limit.
Those of the budget, of turns at the disk and of removals each still fail when their rule is broken. Two were made stricter:

- `TestTenantsTakeTurnsAtTheDisk` no longer bounded the fetches that were ahead of another principal's.
- `TestWatchesThatAreHeldDoNotStarveOthers` took the first write's acknowledgement for the second's.

## Not tried

Clients of `1c4515cb`, more than five shards, and threads that follow the load on a machine with cores to spare. By reading alone: if every write takes over a second whatever the load,
a queue that has begun to refuse shrinks to eight calls, since its room is what it served in the last second.

# An independent reading of the threads, and of the tests that were replaced

**In short.** Two breaches of P11 were found, and mended. No race, deadlock, or answer without its evidence was found. One check of the simulator's was wrong.

## What was found

| | how it was shown | now |
|---|---|---|
| One principal's watchers' answers held up other principals' answers, and every large invalidation. | In a simulated relay 8,000 watches of old versions cost both 2.5 s. With lanes, which came meanwhile, the answer still took 1.8 s. | [answers in their own lanes](../fanout-window.md#answers-in-their-own-lanes) |
| A master with one shard, as on two cores, did all of a backlog in one turn. `Collect` stopped at its bound, and `Tick` then did the rest. A loop that is away for an election timeout silences its replica. | One turn answered 20,000 reads. The tests of the loop's turns had gone with the turns, and none held the bound. | `TestBacklogDoesNotProlongATurn` |
| A dead holder outlasted the simulator's limit, after a handover of 309 ms and with a lease of 600 ms. | Seed 1497, rebuilt as it was then. | The check was wrong. P6 owes a grace period to a session whose proxy was out of reach, and half of the least real lease is the manual's 1.5 s. It allows one in just that case, and the seed passes. |

The memory of answers that wait for their turn is charged to nobody. They are bounded by their calls.

## Races

The program was built with `-race`, with the patches of `TestTortureAsIfLarge` for shards, the planner, wide invalidations and shared reads, and run with `GOMAXPROCS=8` on three busy cores.

| run | checked | races, violations |
|---|---|---|
| `torture --rules`, seeds 2 and 4, 50 s each, before those two fixes | 79 faults, 69,542 operations | 0, 0 |
| `region-publish` at 0.001, with eight publishes, a pause and a kill, before the lanes | 131,543 operations | 0, 0 |
| a control: `torture` for 3 s, with no lock in `termClock.read` | | found by three replicas |

A server's report of a race does not fail a run. Set `GORACE=log_path=FILE`, and look for the files. No operator's questions were put in these runs.

## The tests that were replaced

All but these hold what the old ones did, or went with their mechanism.

- The loop's turns: the bound above, and that an input is told a time after its arrival (`TestInputsShareOneReadingThatFollowsTheirArrival`).
- `TestASlowRestorationBeatsTheOldCell` is looser, and the manual says by how much. To meet the case, a majority of the old cell must still serve, out of the restoration's reach but within the caller's,
  and every address of the restoration that the caller has must be one that the old cell lists. The runbook's first step, to stop the old cell on every machine that could come back, rules that out.
- `TestSilentClientsDoNotHoldUpAFanout` allows four times as long when all are silent, since [the least rate](../fanout-window.md#the-least-rate) was lowered.

Directed tests catch a horizon that is a lease too late, a reckoning that is ignored, and an entry that is stamped without the lead. The last is a new mutant.

# An independent review of running shards, and of cheaper changes

It covers [shards.md](../shards.md) and [change-cost.md](../change-cost.md), at `92bc570d`. **It found no loss and no wrong answer.** Three faults were in the tests.

## What broke

- `02204588` changed two lines that overlays replace. So `lab/upgrade` could not build its next release, nor `TestSabotageIsCaught` one of its programs.
- `e2f0d55a` removed a method that a mutant of C5 called. The other 265 mutants with catchers in `master` and `state` were caught.
- The simulator spoiled a state while threads were reading it, which the race detector saw once in 240 seeds.

## What was tried

But for the last three rows, masters used threads from one session on. The machine's load average was 50 to 460.

| | result |
|---|---|
| the tests of the client, the replica, the gateway and ZooKeeper's port, with `-race` | passed |
| the recorded check, seeds 8 and 29 | passed |
| seed 10 with `-race`, on four cores | no race; 12 HTTP callers waited 5 to 8 s. The first had waited 15 s before any fault. |
| seed 10 without | In one run we killed the wrapper script, and a stopped replica died with it. Another passed. |
| torture, seed 71 | no violation |
| seed 72 | One run was starved by other work, and was cut off. Another had no violation. |
| seed 72 with `-race` | No race, but it was cut off, after a removal had found no master for two minutes. **That is unexplained.** A run without threads had no such failure, and was cut off too. |
| `lab/hostile` | passed alone; failed beside two other tests on four cores |
| the simulator with shards in each of 2,700 seeds, and with threads and `-race` in 240 | no violation |
| a hash of the state's fields as shards started and stopped, in 150 seeds, leaving out drafts and prefetchers | only `draftEvents` changed, which no shard reads |
| 20,000 malformed requests through the prefetchers | each was refused, and each batch earned its credit |

The bystander's "watch: the cell is overloaded" in `lab/hostile` is a write that was shed. The commit before `e2f0d55a` gave the same on starved cores.

## By reading

We found nothing wrong in the order of renewals and invalidations, evidence, groups of interests, handovers, administrators, objects that are used again, lanes, `firstPlace` or `isCounted`.
Gathered calls can set the master's clock back by a part of one pass. We saw no harm from that.

`meeting_test.go` is as strict as `phase_test.go`, but a read may now take two meetings. The simulator no longer requires one history whatever the shards, which the design gives up.
`layers_test.go` lets all of `master` import `sync`, where eight files do. `TestHeapShrinksSlowly` has a smaller dip, since a larger one is now meant to shrink the heap at once.

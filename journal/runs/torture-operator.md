# Torture's operator who makes mistakes

[torture](../../lab/internal/torture/README.md#the-operators-mistakes) lists the faults. This page has the runs, what they found, and what they cannot see.

## Runs

`bastion-lab torture --seed N --duration D`, three at once on a busy 32-core machine, with every kind of fault permitted.

| code | seeds | duration | faults | operations checked | more, in restored cells | violations |
|---|---|---|---|---|---|---|
| c590f78, with the first form of the operator | 1, 2, 5 | 5m | 1,229 | 943,262 | 106,362 | 0 |
| 4f6109a | 11, 12, 13 | 5m | 1,092 | 824,043 | 130,881 | 0 |
| 52cefe4, with strays also tempted alone | 21, 22, 23 | 5m | 977 | 929,314 | 91,760 | 0 |
| 3169ff3, likewise | 31, 33, 35 | 3m | 687 | 539,959 | 112,026 | 0 |

The first nine runs reused a name 57 times, copied a directory 59 times, restored a second cell 49 times, swapped directories 29 times, rolled two disks back across
a change of members 25 times, started a removed replica 16 times, and ran `init` on a wiped member 5 times. The slowest recovery took 2.8 s. With the shipped leases
no running client lost its session. One more run (seed 7, 267 faults) had torture and its clients built with the race detector, and was clean.

## What it found

- **A new client could be led to another cell.** A run with a mutant ended without a verdict, because the first session in a restored cell had expired, though nothing
  struck that cell. Its logs were not kept, so the cause of that run is a guess, but the guess reproduced at once on the unchanged program: see [bugs](../bugs.md#a-new-client-could-be-led-to-another-cell).
- A disk rolled back to when the cell was smaller said so in `/readyz` and in status, but not in its log. The new test on real processes found that.
- The judge was wrong once. It reported a busy lock that nobody held in two of the first three runs, but a restored cell rightly refuses every lock for three minutes.
  The judge now knows of that wait, and reports a grant within it.

## Can it fail?

Runs of three minutes, with seed 1 unless another is given.

| program | result |
|---|---|
| ea71ce9, before identities, with strays only among other faults | Seed 1 was clean. Seed 3 left two replicas stuck. |
| ea71ce9, with strays also tempted alone | 295 violations: lost writes, two holders, stale reads, and a replica whose state differed. Seed 3 did not recover. |
| doubtful votes count without every voter | 184 violations |
| neither the handshake nor a proxy checks the cell's id | 25 violations. This was before the new client's mend, which may explain some. |
| a member that is added again gets its old id | none |
| a vote is sure if its run was ever proven | none |
| those two together | none |

The runs of ea71ce9 had no restored cell, which needs a command that it lacks. At first a stray was left with two members for only a second or so. That is less than the 1.5 s after
which they give up their connection to the true member and would answer the stray, so it is now 3.5 s. That was still not enough: two masters need all six
processes to be well throughout, and other faults seldom let them. So two of the mistakes are also made alone, after a lull.

The last three mutants were tried only before that last change. They may survive because the transport is a second defence: a replica sends its own requests only
to the member's address. `internal/core/consensus` has a test that catches each of the two.

The false frames in clients' contents are sound for a log whose secret is zero, but only at a guessed offset, and a guess will almost never be right. So they exercise
recovery's search, and would show a check that ignored the offset, but not the loss of the secret. `internal/server/storage/forgery_test.go` aims exactly.

## The tests on real processes

Each was also built against ea71ce9, with the client of that commit.

| test in `lab/promises` | against ea71ce9 |
|---|---|
| `TestRemovedReplicaDoesNotAnswerForItsName`, `TestCopiedDirectoryMakesNoSecondMaster` | Both sides of the partition acknowledged a write. |
| `TestDiskOfASoleVoterDoesNotTakeOver` | One replica of five acknowledged a write. |
| `TestReplicaOfAnEarlierCellIsNeverElected` | No member was elected after a master's crash, however the cells were founded. Likewise with a mutant that heeds another cell's messages. |
| `TestCellsOfOneNameServeOnlyTheirOwn` | The second cell never formed. With a mutant whose handshake ignores the cell's id, the wrong cell answered a write. |
| `TestWipedMemberThatIsInitializedAgainIsRefused` | The replica was not refused. |
| `TestRemovedReplicaIsAddedAgainOnlyWithAnEmptyDisk`, `TestRemovalOfAMistypedNameFails` | Failed at the command that should have been refused. |

`TestNewClientIsNotLedToAnotherCell` came later, and failed until its mend. The first form of `TestCellsOfOneNameServeOnlyTheirOwn` had a lease of 10 s, and kept a
session from its own cell for longer than that, so that it rightly expired. It now has the longest lease, and the same checks.

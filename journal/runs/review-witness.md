# An independent review of the restart witness

It attacked [the witness](../witness.md), the state `behind` and the shorter replay of an idle replica, and checked the fault tests that changed with them.
It found no lost write and no second master within the assumptions. Runs were on a 32-core machine that was shared with other work.

## What broke

| | mend |
|---|---|
| A majority that was stopped with SIGTERM while it waited for room lost its proofs, and then needed a vouch (P10). | [It keeps them](../bugs.md#a-replica-that-was-stopped-while-its-disk-was-full-lost-its-proof). Another review found this at the same time. |
| A restarted replica that campaigned before it had heard a master reported a state that counts as caught up. | [It stays `behind`](../bugs.md#a-restarted-replica-that-campaigned-called-itself-ready). |
| The guarantees assumed less than the model does. They counted a move to another machine as a bad disk. But a downgrade, another path or another `--witness-dir` also leaves a witness behind. | The guarantees now say so. |

The last is a real, if narrow, price of the witness. It takes a start without the witness, a second bad disk before that start is proven, and then a rollback to the very state that the witness recorded.
In `model/identity`, `go run . -witness -left -break LeavingIsNotBad -entries 1,1 -trace` shows the second master. We found no mend in code: an older release cannot erase a witness, and a rollback of the whole device restores anything that it could leave on the disk.

## What held

- **Real processes killed at any moment.** Three replicas took 15,000 writes of 250 KB while they were restarted 258 times, mostly by SIGKILL, between 0 and 1.5 s apart. One was twice kept away until it needed a snapshot.
  All 144 restarts that lived long enough to start serving inherited their proofs.
- **1,500 random histories of the consensus core,** with faults that its own tests lack: a witness left behind, and its disk put back beside it later; a rollback by a few milliseconds of the log alone or of everything; the vote alone rolled back.
  Five failed, all by a fault of the check: it forgets what a bad disk once held as soon as that replica calls itself proven. With that mended in a scratch copy, they passed. Neither experiment is kept.
- `bastion-lab sim --seeds 1-1500` and `bastion-lab torture --seed 2 --duration 90s`, with the stricter checks below: no violation.
- **By reading only:** the order of stores at each crash point; a store that is ahead of its log; late votes and replies of the earlier run; the lease, which every start outwaits; quarantine; planted files; the bound on entries beside a follower that needs a snapshot.

## The changed fault tests

| change | verdict |
|---|---|
| `TestLoadThroughRestartOfThreeThatAreVouchedFor`, `TestLoadThroughShrinkingAndRestart`: kills became reboots | As strict. A reboot gives exactly the start that a kill used to. |
| The simulator: `owed` carries over with a proof | Sound, as `checkHeir` compares the disk with what was synced. But the same change stopped checking P7 for a replica that is `behind`, and such a replica votes. **Restored.** |
| The consensus harness: `owed` carries over | **Weaker:** it took the replica's own word that it had inherited rightly. It now has a `checkHeir` too, which also compares the vote. Of 64 histories, a witness that compares nothing was caught in 20 and is now in 28; one that accepts the log from before a sync, in 13 and now 25. |
| The simulator's `isLast` compares positions | As strict. A position names one admission, and a disk that counts as repaired sooner allows more faults. |
| Its check of P10 skips replicas that dial another cell | Right: they cannot reach one another, so P10 does not apply. The check is new, and `TestSeeds` fails if it is never reached. |
| Half of torture's kills erase witnesses | Right for plain kills. But it halved how often a bad disk meets a cell in which nobody is proven. **Restored,** by restarting the cell with a bad disk twice as often. |
| Two identity mutants were patched anew | As strict. The first now also changes whom a master admits, but its catcher fails in the same way if only the vote is changed. |

Other tests:

- `TestLoadThroughDeathOfWholeCell` no longer restarted any machine. Its second outage, the long one, is now a reboot.
- `TestForgetfulReplicaMakesNoStaleMajority` keeps its point. Both of its rollbacks fail if a witness compares nothing, and both fail if an unproven vote counts.
- The scenarios of the consensus core crash the machine unless they say otherwise, and so are unchanged.

## Suspected, and not shown

- A sync that fails while the log is being *opened* does not erase the proof. The next start could read from the page cache what never reached the disk. That is never something promised earlier, and a start without a witness would trust it too, once admitted.
- A replica that was vouched for, and restarts between its admission and that entry's commit, must be vouched for again. Status says so.
- Containers that share a witness directory, but not their data paths, may remove each other's witnesses as orphans. That costs only the proof.
- `bastion_replica_has_witness` stays 1 if the file is deleted under a running replica, as systemd's `RemoveIPC` does to an ordinary user's files in `/dev/shm`.

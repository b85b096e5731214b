# A restarted process counts at once (P10 beside P7)

Code: `internal/core/consensus/witness.go` and `restart.go`, `internal/server/storage/witness_linux.go`. Model: `model/identity/witness.go`.

## The problem

Every start was [unproven](identity.md) until a majority of the others had admitted it. So with two of five down, or one of three, any
restart left a live majority with no master until an operator vouched. Most restarts are of a process, and there something does survive
that a disk cannot fake: the machine's memory.

## What the witness compares

Only the last of these was built.

| the log must | why not, or why |
|---|---|
| be at least as long as at the last sync | It accepts another branch. The model loses a commit (`-break WitnessComparesLength`). |
| be as it was at the last sync | An ordinary crash leaves it further on, so restarts under load would wait. |
| end in this start's frames, at or past the last sync | An earlier model found this safe. But it puts a start id on the disk, which a cell at version 1 must not have, and it speaks of frames, which the simulator's disk has none of. |
| **be in one of the states that this run has written since its last sync** | A state is the term, the vote, the identity and the last entry. By raft's log matching, that is the whole log. The disk's format does not change, and the simulator runs the same code. |

It costs one hash and two stores to memory for each write, and two more for each sync. There is no system call.

## What the next process inherits

We had planned that it would keep the run's id. But much relies on that id being new at each start: a reply to a vote is addressed to it, and so
is a heartbeat's commit index, and the master tells by it when to forget what a follower holds. The worst case is a candidate, which asks for votes before
its own is synced. After a crash it could campaign for the same term with another log, and count the old replies. To prevent that would have taken a second id
in every message, which older releases would not echo.

So the id stays new at each start, and **the proof** is inherited. A proof already cites its admission by index and term. The only change to
the counting is that the run which the admission names need not be the one that cites it. No message has a new field. A release without witnesses takes
the heir for a run that it has not met, and admits it as before.

A run that was not proven leaves nothing, so a restart while unproven is as it always was. A proof passes through any number of restarts.

## What the model found

A witness can outlive its use: a directory is moved to another machine, and later the original is started beside its old witness. We expected the
admission of the moved directory to settle that. It does not by itself, if the move is taken to be harmless. In four steps, with three voters, the moved
replica helps to elect by the rule that hears every voter, while a second member's disk is bad; then the original returns and elects a second master
(`-witness -left -break LeavingIsNotBad`). We tried asking more of the second member before it counts as repaired, and the model broke that too.

What holds is the assumption that P13 already made: a directory that is copied, and a move is a copy, counts as bad until it is proven in its new place. The witness that is left
behind need not count while it lies unused. The searches are in [the model's table](../model/README.md#the-searches), up to 19 million states.

One case is outside the model: a sole voter is moved, the cell grows, and the original is started. A disk that lists far fewer members than `--members` therefore inherits nothing.

## A wrong guess

**"Proven means caught up."** It did, since an admission came after everything that a replica had missed. An heir is proven at once, however long it was down, so it
called itself a follower and passed `/readyz`. `TestReplicaThatWasAwayCatchesUpBySnapshot` then handed over to it too soon, as a rolling restart would have. Such a replica now reports
that it is `behind` until it has what the master had committed when they met, and the master does not count it as spare while it lags.

## The file

It is mapped from a tmpfs, in a directory that only the replica's user can write. It is labelled with the kernel's boot id and its own inode, and is locked for the life of the process.
It must outlive its process, so nobody is there to remove it: each start removes those whose data directories are gone. A failed write of the log erases the proof,
because the kernel may go on showing what it could not write.

## How soon a restarted replica serves

All on a 32-core machine that was shared with other work, at a load average of 70 to 140. So these are upper bounds.

| | |
|---|---|
| Five real processes, two dead. The other three are killed and started: from their start until `bastion put` returns, ten times | 0.31 to 0.43 s |
| The same in a cell at version 1, whose two dead replicas and first masters ran `f1bc38a`, six times | 0.29 to 0.33 s |
| Opening a disk of the main job (2.09 GB, 606,000 nodes, 90,415 sessions, 360,000 interests) from the page cache, three times | 2.9 to 3.8 s, with 6 s of CPU |
| All five opening at once, beside the main job's clients and proxies, with the machine more than four times oversubscribed | 7 to 18 s |

Most of the opening is one goroutine building the tree and the sessions. The disk came from `bastion-lab run lab/workloads/tallowmere.yaml` with a `kill_cell` event.

**An idle replica had two more things to do.**

- Its store was flushed only after 32 MiB had been saved, and audits save next to nothing. So a start applied every audit since the last write of any size. At full size one takes 0.29 ms,
  and there are five a second: 5 s for each idle hour. The store is now flushed if it has not been for 30 s, which a busy one always has.
- Its log kept 256 MiB of tiny entries, which is two million, and a start reads them all. It now keeps at most 262,144. A sole replica with two million lease entries took 1.0 to 1.3 s to open
  and 1.4 to 2.2 s to serve. With the new bound it took 0.23 to 0.35 s, and 0.66 to 0.77 s. The price is that a follower of an idle cell needs a snapshot after some hours away, and not after a day.

## Runs

- `go test ./internal/core/consensus -run WithWitnesses -seeds 3000`, and `bastion-lab sim --seeds 1-5000`: no violation.
- `bastion-lab torture --seed 1 --duration 150s`: 192 faults, 115,807 operations checked, no violation.
- The simulator's new check of restarts fails on its first seed if no proof is inherited. In one seed of 3,000 it also failed wrongly: the operator had left a replica dialling another cell's
  addresses, where it could follow but never campaign. The check now passes such a cell over, and ran in 3,701 of 4,000 further seeds. That seed also showed status asking for a vouch for a proven replica
  that had merely refused a shorter log (`TestRefusalByAProvenReplicaAsksForNoVouch`).

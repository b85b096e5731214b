# Who a replica is (P13)

Code: `internal/core/consensus/identity.go`, `founding.go`, `rejoin.go` and `quorum.go`. This replaces part of [rejoin](rejoin.md), and [the witness](witness.md) adds to it.

## The problem

A cell and its members were only names, and operators use names again. An independent review of `ea71ce9` got two masters, or lost an
acknowledged write, in five ways. Only the last two needed a bad disk.

1. A replica was removed while it was unreachable, another took its name, and the first came back.
2. A copy of a data directory ran beside the original.
3. A replica of an earlier cell of the same name was elected.
4. One disk went back to when it was the cell's only voter.
5. Two disks went back to before a promotion, and elected a replica that held the promotion but had not applied it.

Whatever we chose also had to suit three things that are still to be built: a restarted process that counts at once, a cell that moves to
other addresses, and Kubernetes, where an address can leave a process and later return to it.

## Ids, against the first and the third

A member that is added gets a random id. Each founder draws a random number at `init`, the founders exchange these before any vote, and the
cell's id is their hash. Every message carries the ids of the cell, the sender and the addressee.

| how the cell gets its id | why not, or why |
|---|---|
| The operator supplies a token | A script would supply the same one again. |
| The first master draws it and logs it | Until that entry commits, a replica cannot tell whether to refuse a candidate that lacks it. |
| Each founder draws its number at its first start | A disk rolled back to just after `init` would draw another, and be refused for ever. |
| **Each founder draws it at `init`** | Chosen. Two cells differ if even one founder was prepared afresh. |

Only the last was built. The exchange also compares a hash of the founders' first state, so founders restored from different backups never form a cell.

## Against a copy: by address, or by run

A copy has the same ids, so ids cannot help. Two rules had held in earlier models.

- **By address.** A member is whoever answers at its address. This is much the simpler, but it is unsafe if an address moves and returns to a
  process that survived, and it ties safety to addresses that a moved cell must change. We did not build it as a rule of safety.
- **By run.** A *run* is one start of a process. The log names the run that speaks for each member, in an entry that we call an *admission*.
  This assumes nothing about the network, and a later witness of restarts need only let a process keep its run. We built this one.

The address survives as a preference: a master sends only to a member's address, so a copy elsewhere is never admitted, and is told why when it campaigns.

We departed from the earlier model in three ways, and had [a new model](../model/README.md) check the result together with changes of membership.

- A term's first entry is raft's empty one, and electors are admitted by ordinary entries after it. Elections need no special case.
- A superseded run does not exit, and can be admitted again. Under a supervisor, an exit would make a copy and its original depose each other for ever.
- When every voter must be heard, a replica whose disk is empty need only say so. Otherwise a restart of the whole cell would wait for a snapshot.

## Counting in one place

Commits now need both memberships during a change, and may need every voter. Raft can do neither. The old trick, which made an unproven voter
a learner and gave its seat to a stand-in, could not be stretched so far. Instead each replica's raft is told that it is the only voter, and we
give it its own vote or acknowledgement when `quorum.go` says that there is a quorum. The stand-ins, and the separate bookkeeping of who was on
probation, are gone, and elections and commits share one definition of a quorum.

## A disk from when the cell was small

No rule within the cell can stop this: the disk says truthfully that it once was a majority. So an unproven replica counts for nothing in a membership
whose majority is no larger than the number of bad disks that its `--members` would allow for. A sole voter also waits one election timeout
before it campaigns, which costs nothing, since it must outwait its old lease anyway.

This rests on the operator keeping `--members` up to date as the cell grows, and `member add` now says so.

## Wrong guesses

- **"All five have acknowledged it, so it is committed."** The model broke this within minutes, with one bad disk at a time: replicas can take
  turns to be rolled back, answer a deposed master, and be repaired. It is the hazard for which elections already had a confirmation round, and we had
  not seen that commits now shared it. Each voter must now echo the master's latest round (`TestAcknowledgementsForgottenInTurnCommitNothing`).
- **"A `--members` that is longer than the disk's list is suspect."** `TestLoadThroughShrinkingAndRestart` failed: a cell that had shrunk to three
  would not restart with its old command lines. The log now remembers who was removed, and those names are not counted. The price is that a cell which shrinks
  to three and grows again under the same names is not guarded against two disks returning to that time, together with a third that has heard nothing since.
- **"A client can keep to the first cell that it meets."** A stray replica among its addresses would then capture it for good. It keeps to the cell that opens its session.
- **"An empty disk is excused until its admission commits."** If that committed before the others' admissions, the cell waited for its snapshot after all. Reading the code
  beside the model found it (`TestRestartedCellServesBeforeAnEmptyDiskIsFilled`).
- **"Only elections need ask whether a membership is too small."** A master that was paused while the cell grew needs no election: two rolled-back disks gave it every
  voter that it knew of. An unproven run now sends its `--members`, and whoever counts it judges, for votes and acknowledgements alike. That also took the check out of the voter.
- **"A run that is vouched for is simply proven."** The operator's word was true, and then a copy was started and admitted, and both counted. The word now covers only admissions
  up to the latest entry that the replica had heard of when it was given. This and the last were found while the simulator's operator was being written, and each has a directed test.
- Random histories found a replica whose log recalled its member's id but not its cell's. It answered, and was never heeded.
- A directed test found that a founder rolled back to its `init` could not rejoin once all the other founders had been replaced. It now asks whoever calls on it.

## Tried, and unsafe

After a restart of the whole cell, the first commit waits for a replica that is intact but needs a snapshot. We argued that it could be excused as an empty one is, since its
earlier run is dead. The model refuted that in six steps, with three voters: the excused run is then proven by an admission that it does hold, and elects a master together with
the surviving original of a copied member. The change to the model was to report `r.proof == noProof` where it reports `r.lost`. So the cell waits, or an operator vouches.

## What it costs

- A removed replica's directory can never be a member again, and `init` on a wiped member is refused, where both used to work. Both say what to do.
- After a restart of the whole cell every voter must be up for the first commit, and not only for the election: one more round trip and sync, or a snapshot if one of them is far behind.
- Each message between replicas is about 35 bytes longer.

# An earlier release counted a former member's empty disk

**Found by** a review of [the first fix](emptied-former-member-makes-a-second-master.md), and then shown on the real programs.

**How it showed.** One of three was replaced, and the cell grew to five with `--images-destroyed`. Two founders were rolled back, and the former member started on an empty disk.
Two masters took writes if the two ran `10c139ec` and the empty disk this release, and also if only one of the two ran this release.

**Cause.** Only the candidate kept the rule for empty disks, and `10c139ec` does not know it.

**Fix.** Messages say whether the sender's release knows the rule. If it does not, those whom it asks keep the rule for it (`consensus/oldmaster.go`):

- An empty disk answers no such candidate until it has had `vouch --empty`. Its status says so.
- A voter answers one only if both are proven, or if it hears for itself that the quorum needs no unvouched empty disk.
- In the same cases, replies to such a master echo the round before the latest. They then count in a sure majority, but in no quorum of every voter. So a disk is replaced under an old master with no vouch.

Silence toward a master would have stopped that replacement. To answer as a stranded replica would have had the master name the run before its admission was committed.
The rule only withholds messages, so the model needs no new step: without it the quorum is that of the control `EmptyDiskIsMember`.

**What no fix can reach.** All three may run the earlier release, and then no code of this one runs.
Or this release runs only in a voter that has kept its proof, and that helps an old candidate which has kept its own. Both must have been cut off all through the change, and in a cell of three they are a majority, so no change was made.
In a larger one that voter sees just what it does in a failover with a minority down, which P10 promises.

**Tests.** `TestOneUpgradedReplicaKeepsOldDisksFromElecting` and `TestOneUpgradedReplicaKeepsAnOldMasterFromCommitting`, with three mutants. Three more in that file show that an upgrade still serves.

**Cost.** Three bytes in a message between replicas. In the middle of an upgrade, a power cut with an empty disk of this release can need `vouch --empty` in a cell of five too.

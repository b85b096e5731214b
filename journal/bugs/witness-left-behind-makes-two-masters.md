# A witness that was left behind could give a term two masters

## How it showed

Found by a model.

In the model only. A replica starts on its own machine without its witness, as under another `--witness-dir`. With a copy of a second member it helps a quorum of every voter.
Its disk is then rolled back to what the old witness remembers, inherits the proof, and votes again in the same term. The guarantees had excused this by calling such a start a bad disk.

## Cause

The old proof still stood while the new run made promises of which the old witness knew nothing.

## Fix

The directory names its witness, with the kernel's boot id (`storage/mark.go`). A start that has another witness, or none, erases that one first. A missing file counts as erased only if
its path still leads into the same tmpfs. Otherwise the run is stranded, and counts for nothing until its admission is committed or an operator vouches. The mark stays until then.
The model has the rule, and shows that it fails if the run is merely doubtful, is taken as lost, only withholds its votes, or forgets at its next restart.

The first version stranded every replica whose witness had been deleted: the new file had the old one's path, and the start tried to lock it a second time.
Torture found that at once, and `TestCellWhoseWitnessesWereDeletedRestartsUnattended` now holds it.

An independent review then found that a witness could be taken for deleted while it lived on, proof and all, if a symbolic link or a bind mount had come to lead its path into
another folder of the same tmpfs. The mark now has the path with its links resolved, and a bind mount begins a tree of its own (Linux tells of those from 5.8).
A marked file that is in sight is erased whatever is mounted. `TestWitnessIsNotTakenForDeletedWhenItsPathLeadsElsewhere` holds this.

The review also gave the simulator stranded starts. It showed that status asked for a vouch without naming a stopped voter whose start would have ended the wait at no risk
(`TestStatusNamesTheMissingVoterThatWouldSpareAVouch`), and gave no way on if half of the disks were old. It now names the voter first, and names the salvage.

Releases that do not know the mark are shut out by cell version 3. Before a cell is raised to that, the bug is open for a downgrade: see the README.

## Test

`TestWitnessThatIsLeftBehindIsErased`, `TestReplicaThatCannotEraseItsOldWitnessIsStrandedUntilAdmitted`, `TestStrandedReplicaHelpsNoElection`, `TestStrandedReplicaHelpsNoCommit`.

## Cost

If most replicas get a new tmpfs at once without a reboot, as containers can, the cell needs a vouch. The data directory has a new file, which is synced once after each boot, and the peer protocol a new state.

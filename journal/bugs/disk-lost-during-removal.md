# A disk that is lost during a change of membership leaves the cell without a master

## How it showed

Found by the simulator, in seed 205625, and by independent testing of the real programs. In a cell of three, one member was being removed when another lost its disk.
The two sound replicas never elected a master again. The same happened if a dead member of three was being replaced, and the newcomer lost its disk.
The simulator excused about one seed in forty for this, and torture avoided it.

## Cause

Voters came and went one at a time, so a replacement passed through two or four of them. A quorum is needed on both sides of a change, and one lost disk, with the dead member if there was one, was half of such a side.
A replica that has lost its disk is repaired only by a master.

## Fix

From cell version 3 no change leaves an even number of voters (`consensus/voters.go`). `member add` leaves the newcomer a learner, and `member remove` swaps it for the voter in one entry.
Two learners are promoted together, and `member remove` takes two names. Any other removal of a voter is refused. The quorums and the format of the entry are as they were.
A sole voter has nobody to hand over to, so it proposes its own swap, and steps down when that is applied.

Two cheaper fixes do not work. To fall back on the old voters loses a commit in the model (`AppliedMembership`). To refuse only the removal leaves the case of the newcomer (`LonePromotion`).

The simulator found a fault in the first version of this fix, in seed 206. A sole voter was stopped before its successor had heard that the swap was committed, and the successor's status said only that it was joining.
It now says whom it awaits (`TestSuccessorOfASoleVoterSaysWhomItAwaits`).

## Test

`TestCellSurvivesTheLossOfANewcomerThatReplacesADeadMember` and `TestVoterIsNotRemovedWithNobodyInItsPlace` fail without the rule, as their mutants show.
`TestCellSurvivesADiskThatIsLostDuringARemoval` loses disks at each moment of a swap, and `TestDeadMemberIsReplacedThoughTheNewcomerLosesItsDisk` runs real processes.
The model has the rule as `-odd`. The simulator fails any seed with an even number of voters, and excuses a cell only if a majority of its former voters are lost before a change is flushed.
Torture now wipes two disks at any time.

## Cost

A dead voter stays a member until its replacement has caught up, or a second voter leaves with it. A replacement cannot take the leaver's name or address in one step.
A cell that was moved while one member was dead must be started without that one in `--members` before it can be replaced.
A cell below version 3 keeps the bug. The simulator has a range of seeds for such cells, and for those founded with four (`TestSeedsThatChangeOneVoterAtATime`), in which it keeps its earlier excuse.

# Removing sound voters beside a voter in doubt stopped the cell

## How it showed

Found by independent testing of the real programs, with one byte of a replica's memory changed. Of five voters, one was in doubt and two were fresh copies. `member remove` of the other two succeeded.
The wrong hash then weighed as much as the copies', so all three fell into doubt and nothing was served, in three runs of four.
In the fourth the master, which was to leave, kept handing over to the voter in doubt, which handed back: 90 changes of master in 10 s. No wrong answer was seen.

## Cause

A removal was checked only for a majority that kept up with the log. To leave the voters in doubt out of that count would not have been enough, since the two copies were still a majority of three.

## Fix

No sound voter is removed, or swapped out, while a voter that stays has said that it is in doubt. The master always counts as sound, so it no longer hands over for such a removal.
A voter that is silent, full or itself in doubt can still be replaced, and one in doubt can leave together with a sound one.

At first the check forgot a doubt when its voter fell silent. Independent testing showed the bug again that way (`TestSoundVoterDoesNotLeaveBesideOneInDoubtThatHasFallenSilent`).
Then it found that a new master knew nothing of that doubt. Only a voter itself knows of its doubt, so now no sound voter leaves while one that stays is silent. The command waits for it, and names it if it times out.
To put doubts in the log instead would have needed a new cell version, and would have missed one that arises while its voter cannot be heard.

The same testing found that status said "it can take 1 more failure" beside a voter in doubt and two copies, though the loss of an original then put all in doubt.
Status now counts nobody as spare while a voter that answers is in doubt. That understates little: a majority of originals would have outvoted that voter, so a cell of five has at most two that are right.

## Test

`TestSoundVoterDoesNotLeaveBesideOneInDoubt`, `TestUnsoundVoterIsReplacedBesideOneInDoubt`, `TestNewMasterDoesNotLeaveBeforeItHasHeardOfADoubt`,
`TestSoundVoterDoesNotLeaveBesideADoubtThatANewMasterHasNotHeardOf`, `TestSoundVoterDoesNotLeaveBesideADoubtThatAroseInSilence`, `TestDeadVotersAreReplacedInTurn` and `TestNoVoterIsSpareBesideOneInDoubt`.

## Cost

An operator must repair or replace a voter that is in doubt or down before removing a sound one. Status can understate the margin beside a doubt: in a cell of seven or more, or while an old doubt waits for audits to end it.

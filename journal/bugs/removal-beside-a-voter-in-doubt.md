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
For its first election timeout, a master removes no sound voter until each one that stays has said whether it is in doubt.

At first the check forgot a doubt when its voter fell silent. Independent testing showed the bug again that way (`TestSoundVoterDoesNotLeaveBesideOneInDoubtThatHasFallenSilent`).
A voter that this master has never heard, and that will be in doubt when it returns, is not noticed. Status can also overstate the margin beside a doubt, which is a known issue.

## Test

`TestSoundVoterDoesNotLeaveBesideOneInDoubt`, `TestUnsoundVoterIsReplacedBesideOneInDoubt` and `TestNewMasterDoesNotLeaveBeforeItHasHeardOfADoubt`.

## Cost

An operator must repair or replace a voter in doubt before removing a sound one.

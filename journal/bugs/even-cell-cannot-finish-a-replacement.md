# A cell that was founded with four could not finish a replacement

## How it showed

Found by independent testing of the real programs. In the runbook's replacement, `member add` made the newcomer a fifth voter. `member remove` was then refused,
since it would leave four. The old member stayed until a second newcomer was added, and if it was dead the cell could not restart unattended meanwhile.

## Cause

The [odd-voters rule](disk-lost-during-removal.md) promotes a learner at once if the voters are even in number, and never lets them become even again.

## Fix

A removal may leave as many voters as the cell was founded with. If there is a learner, it still takes the voter's place. Each step of such a replacement bears as many failures as the founders' number does.

To keep the newcomer a learner, and swap it in, would also have served the runbook. But a cell of two or four could then not become odd with one `member add`, which is what it most needs.

## Test

`TestCellFoundedWithAnEvenNumberReplacesEveryMember` and `TestCellOfFourSurvivesADiskThatIsLostDuringAReplacement` fail without the fix. `TestCellFoundedWithFourTakesNoOtherEvenNumber` holds the rest of the rule,
and `TestCellOfFourReplacesADeadMember` runs real processes. The model's search from four voters now includes the way back.

## Cost

A cell that was founded with two or four, and has since grown by one, does not refuse the removal of a voter with nobody in its place. It is then only as sturdy as it was founded, and two voters bear no failure.

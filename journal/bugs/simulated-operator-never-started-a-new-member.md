# The simulated operator never started a new member

This was a fault of the simulator, and not of Bastion.

## How it showed

At `96c98fb7`, seeds 9526530 and 9538437 broke recovery: 45 s after the last fault, r1 had not caught up. The cell had a master, whose status said "r1 does not answer". No process ran as r1.

## Cause

In both, r1 founded the cell alone. The cell grew to three, and r1 was removed and added again. The careless operator forgot to start it, and then shrank the cell to one voter.

In the calm he has to start r1 on an empty disk, and first asks whether one more bad disk is allowed for. The simulator counts an empty disk against every earlier member of its name, in every membership that
has not been outgrown, and a cell that has shrunk has outgrown none. So it counted against the membership of r1 alone, and he refused for ever.
[P13](../../docs/guarantees.md#what-p13-assumes) counts such a disk only until it is added, so the cell was never given what its status asked for.

## Fix

If that count still stops him 15 s into the calm, the cell has a master, and the member is a learner whose id no disk has ever taken, he starts it all the same (`isForgottenLearner` in `lab/internal/sim/repair.go`).
No oracle and no limit has changed, and nothing is excused: the member must catch up within the same 45 s, with every other check in force. In both seeds it installs a snapshot within 0.2 s.

## Test

Both seeds are in `TestSeedsThatHaveFailedToBeLive`.

## Cost

None.

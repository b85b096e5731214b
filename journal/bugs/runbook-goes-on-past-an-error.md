# The runbook did harm when it was typed twice, or past an error

## How it showed

Found by an independent review.

A second salvage found the first one's folder, saved nothing, and restored the old copies, losing every write since. Finishing an upgrade raised the version though
its backup had failed, and typed twice it replaced the only backup of the old version. A salvage passed over a machine that did not answer.

## Cause

The runbook's test ran under `set -e`, which an operator's shell lacks.

## Fix

Each job joins its steps with `&&`, and its functions return their failures. A restore or salvage first checks that its names are unused, before it stops anything.
A salvage fails if a machine does not answer or runs another cell, if a copy that may be good is not saved whole, or if the best copy is suspect.
The backup before a raise has the time in its name. The authority is not replaced past a server that missed a step.

## Test

`TestRunbookStopsAtAnError`, `TestFinishingAnUpgradeTwiceKeepsTheFirstBackup`. `TestRunbook` now checks the status of each block too.

## Cost

A salvage reads each backup once more. It needs an operator's decision where it used to go on with fewer copies.

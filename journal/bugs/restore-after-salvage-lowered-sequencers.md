# A restore after a salvage took sequencers backwards

## How it showed

Found by [independent testing of the real programs](../runs/testing-operators-tools-a-third-time.md).

The runbook's Salvage founded incarnation 2. Its Restore, typed as written with an earlier backup, then founded incarnation 1. Every step succeeded,
and a lock's sequencer fell from 562949953421315 to 281474976710659, against P3.

## Cause

The page gave each job a fixed number, and its check looked only for that one name. Its test ran the jobs only in rising order.
`bastion restore` compared the number only with the backup's, which cannot know of later restores.

## Fix

A job now names its new cell once, and the incarnation is the number in that name. Before it stops anything, it refuses unless that is above every number that it can find:
in `CELL`, in each machine's directories and configuration, and in the file `founded`, where it records each cell before founding it. `restore_all` checks again, since it may be typed by hand.
Install has the same check, because `init` founds incarnation 0. And `send_config` never points a machine at an earlier cell, as a replacement typed with an out-of-date `CELL` would have.

`bastion restore` also reads the directories beside `--data`. It refuses if one has an incarnation as high, and a cell's name that differs from the old or the new only in a number at its end.
It passes over a directory that is damaged or in use, where the runbook's check of names still applies.

We chose not to have the job pick the next number by itself. A Restore that was typed twice would then replace the new cell, and lose its writes.

If every machine is new, and `CELL` and `founded` are lost or out of date, nothing is left that knows of the earlier restore. The operator must then supply the number, as [the guarantees](../../docs/guarantees.md) assume.

Independent testing of this fix then gave a number that `restore` refuses. The job recorded it first, so that no later number could pass both checks. A number outside 1 to 32,767 is now refused before anything is stopped.

## Test

`TestRunbookNeverGoesBackToAnEarlierIncarnation`, `TestRestoreRefusesAnIncarnationThatANeighbourHasReached`. With the real programs, Restore after Salvage now exits 1 and the cell goes on serving. Salvage after Restore works as before.

## Cost

An unrelated cell with a like name in the same folder can force a higher incarnation, which does no harm. The runbook does not install a cell whose name ends in a dot and a number.
`restore_all` takes the new cell's name in place of the number.

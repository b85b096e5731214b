# A stray name blocked every restore, and a name with no number stopped the cell

## How it showed

Found by independent testing of the real programs. No data was lost.

With `core.54321` in one machine's `/var/lib/bastion`, the runbook's Restore refused every number. With `prod.bak.2027` it demanded one above 2027, and Replace a replica failed at its last step. No message named the entry.

With `NEW=prod2`, which was the example in `bastion restore --help`, Salvage stopped the cell and rewrote one configuration before it failed. It could then not be run again.

## Cause

The [check of incarnations](restore-after-salvage-lowered-sequencers.md) took any name that ended in a dot and up to five digits for a cell's. And it checked the number in a new name only if there was one.

## Fix

An entry counts only if it has the cell's name, alone or with a dot and a number up to 32,767. A refusal lists each name that was found, and where.
We do not also ask for a label in the directory, since a damaged one may have lost it, and to miss an incarnation would take sequencers backwards.

The three jobs that restore refuse, before they stop anything, a name that is not the old one with a dot and a number. The example is now `prod.1`.

Our first form of that check took the old name to be `CELL` without its number. Independent testing showed that a cell installed as `dc.1` could then not be restored:
`dc.1.2` was refused, and `dc.2`, which its certificates do not fit, stopped the cell and left replicas that could not start. No data was lost.
The check now goes by the name in the administrator's certificate too, as a replica goes by its own. It reads that file itself, so that a restore does not need the authority's key.

## Test

`TestRunbookTakesNoStrayNameForAnIncarnation`, `TestRunbookNeverGoesBackToAnEarlierIncarnation`, `TestRunbookRestoresACellThatWasInstalledWithANumberInItsName`.

## Cost

The runbook cannot restore under an unrelated name, which would have needed new certificates. `bastion restore` itself still can.
A directory of a cell with an unrelated name no longer counts, though that cell still does if `founded` or a configuration names it.

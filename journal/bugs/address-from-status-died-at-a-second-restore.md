# The address from `status` died at a second restore

## How it showed

Found by an independent test. A cell was restored, and clients were given the address that its `status` printed. When the same backup was restored again, that address found no cell.

## Cause

The address had the restored cell's own id, which the backup is too old to know.

## Fix

A restore adds one more ancestor: the first cell's id plus the incarnation. `status` prints that, and in Go and Python it also matches any higher incarnation of the line.

The first attempt printed the first cell's id. That matches the old cell too, so clients could have reached it if it came back, where until now they could not.

## Test

`TestAddressFromStatusOutlastsASecondRestore`, `TestIDOfARestoreMeansOnlyLaterCells`, and its like in `test_address.py`.

## Cost

Eight bytes in each greeting for each restore. Two restores that were wrongly given one incarnation share the id. Cells that an earlier release restored keep their own ids,
and earlier clients match only the listed ones.

# A stray replica kept a new proxy from its cell

## How it showed

Found by independent testing of the real programs. A proxy was given a replica that was cut off from its peers, and a stray of another cell. It never joined, though those peers had a master.

## Cause

[An earlier fix](proxy-led-to-another-cell.md) held the addresses that the first server had named to the id that the last one had told.

## Fix

The proxy keeps each address with the id of the server that named it (`cellSearch`). That alone would let one stray lead it to the stray's own cell whenever the right one was between masters.
So it does not seek the members of a cell that is outnumbered among the given addresses that have answered. In a tie it seeks both, since nothing tells it which the operator meant.

## Test

`TestStrayDoesNotKeepANewProxyFromItsCell` and `TestWhichCellANewProxyJoins`.

## Cost

None was seen. As before, a proxy that is given an address of another cell may join that cell.

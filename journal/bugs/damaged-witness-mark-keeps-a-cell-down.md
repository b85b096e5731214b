# One damaged `WITNESS` file kept a rebooted cell without a master

## How it showed

Found by independent testing of the real programs. A cell of three lost power, and one bit of one replica's `WITNESS` file was flipped.
The cell then waited for a vouch. With that whole disk emptied it would have served.

## Cause

A mark that could not be read was taken for a witness that could not be erased. Such a replica counts for nothing, not even as one of the bad disks,
so the cell could never hear from every voter. The bug came with [the mark](../witness.md) itself.

## Fix

A mark that fails its checksum is damage like any other. The replica sets its data aside and starts as lost, and only then replaces the mark.
That is safe where starting as lost beside a sound mark is not, because a damaged disk already counts against the minority that P7 allows for.

## Test

`TestRebootedCellServesThoughOneWitnessMarkIsDamaged`.

## Cost

That replica needs a snapshot, and can no longer be vouched for. Its data is kept under `quarantine/`.

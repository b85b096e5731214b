# A replica said that its disk was too small, while its old files were being removed

## How it showed

`TestFullCellRefusesGrowthAndDoesAllElse` failed now and then on busy cores: a replica logged that its store took over half of its disk, and had room again within seconds.
It had been [left unexplained](../flakes.md). A replica that says so tells the operator to get a larger disk, and no longer holds back its saves.

## Cause

A reclaim first compacts the tables, and then rewrites the live values if a copy fits. Pebble removes the files that the first step frees in the background.
A trace caught two reclaims that gave up for want of room, with 19.6 MB in use and about 35 MB still on the disk. The store then counted as full for four times as long as the reclaim had taken.

## Fix

If the store's and the log's shares leave room for the copy, and no reader keeps old files, the reclaim waits up to 10 s for that room to be measured.

## Test

`TestStoreIsNotFullWhileItsOldFilesAreBeingRemoved` failed 19 runs of 20 without the fix, and passed 20 of 20 with it. The fault test is unchanged.
It failed once more with this fix alone. After the log stopped keeping oversized spare segments too, it passed 48 runs of 48 on two busy cores each, and no reclaim gave up.

## Cost

If the room does not come, because the log is over its share, saves can be held back for 10 s longer before the replica says that it is full.

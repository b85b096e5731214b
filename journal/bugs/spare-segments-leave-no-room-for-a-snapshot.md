# On a small disk a follower's log left no room for the snapshot that it needed

## How it showed

Found by independent testing of the real programs. Three disks of 48 or 128 MiB had files at the cap, under overwrites of 200 KB. Within seven faults of 4 s each, a follower stayed `full` for good,
even after the load had ended and it was restarted. Its log took two to three times its share. `a02c09d` does it too. No data was lost.

## Cause

A segment of the log ends only at a sync, and a follower that catches up syncs megabytes at once. So segments that were meant to have 192 KiB grew to 5 MiB.
Up to 16 were then kept for reuse, whatever their size, and a file that is reused never shrinks. In one run the log's folder took 22 MiB of a disk of 48.

A compaction also freed nothing until the next sync, and a follower that awaits a snapshot may have none.

## Fix

A segment of over one and a half times the usual size is removed, and not kept. So the spares take under a tenth of a disk of 32 MiB or more. A compaction is synced.

Large spares that an earlier release has left go only once they have been reused. If those have already left a replica stuck, give it more room, or [replace its disk](../../docs/runbook.md#replace-a-disk).

## Test

`TestLogGivesBackTheRoomThatLargeSyncsTook` and `TestCompactionFreesTheLogsRoomThoughNothingFollowsIt`.
On the real programs with 48 MiB, 28 such faults then left no replica stuck, and no log took over 4 MiB after one.

## Cost

Under large writes a small disk makes new segments where it used to reuse them. A compaction may take one more sync. Neither was measured.

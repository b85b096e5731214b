# A follower whose disk was full for a moment refused snapshots for a minute

## How it showed

Found by reading the code, and then shown by a test in which one write of an arriving snapshot fails with `ENOSPC`.
The follower said that it was `full`, with plenty of room, and had not caught up a minute later. The cell had one spare replica fewer meanwhile.

## Cause

After a snapshot had not fitted, a follower refused the next for a minute, unless it had markedly more room than *before* that one.
That suits a snapshot that is too large. But if something else fills the disk during the transfer and then goes away, the room is only what it was before.

## Fix

The pause starts at 1 s. It doubles, up to a minute, with each snapshot that fails with no more room than the last had.

We did not try to tell the two cases apart by measuring the disk. It is measured only every 0.1 to 0.5 s, and its free space does not show a quota.

## Test

`TestReplicaWhoseDiskWasBrieflyFullTakesTheNextSnapshot` and `TestPauseAfterASnapshotGrowsOnlyWhileNoneFits`.

## Cost

A snapshot that really is too large is sent up to six times in its first minute or so, where it was sent once. Each attempt fills the follower's disk for a moment.

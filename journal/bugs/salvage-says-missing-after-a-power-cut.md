# A salvage says that writes are missing from an undamaged disk

## How it showed

Found by independent testing of the real programs. After a plain power cut, the report of `bastion backup --data` had a `MISSING` line. With cuts aimed at
the change from one segment of the log to the next, 48 of 190 reports had it. No loss was seen. It was known as a cost of [an earlier fix](salvage-report-hides-a-loss.md).

## Cause

`Log.commit` syncs the frame that ends a segment, but only buffers the next segment's header. Until the next sync, the disk says that the log goes on in a file that holds nothing of it.
Five of the 48 reports also had a torn last write. They may instead have come from whole frames that follow a gap, which the test does not cover.

## Fix

None: the bug is open. If the disk loses the writes to the new segment after they were acknowledged, the log's files are the same, byte for byte. So no rule for reading them can
drop the false alarm and keep the true one.

Two changes to the write path were considered, and not built. To sync the new header at once costs a sync for each segment, and only shortens the window.
To sync it before the old segment ends would leave a begun segment after an unended one, which recovery would have to accept, in older releases too.

## Test

`TestKnownIssueSalvageSaysMissingAfterAPowerCutBetweenSegments` is expected to fail. It also checks that the two logs are the same, that the real loss is reported,
and that a cut one sync earlier or later gives no `MISSING` line.

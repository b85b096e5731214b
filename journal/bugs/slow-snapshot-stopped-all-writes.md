# A slow snapshot stopped all writes for a minute

## How it showed

Found by an independent review.

On small disks, one follower took a snapshot over a narrow link while clients overwrote files. No write succeeded for a minute.

## Cause

A snapshot or a backup keeps the files that the store had when it began. Once those took the master's store over half of its disk, it saved nothing, and
its log filled. In a cell of three, a majority was without room at once. The reader was given a minute.

## Fix

The sender closes the stream after half a second, if the cell has no room for writes or its own log is two thirds full (`replica/streams.go`).
Our first try looked only at the log, and missed the cell of three. A handover would not do, since the next master would be held up in the same way.

## Test

`TestSlowReaderOfTheStoreIsCutOffBeforeWritesStop`.

## Cost

On a disk that is short, a slow backup under heavy overwriting fails sooner. So does a snapshot, which is sent again, and finishes once the writes
during one transfer fit the disk. As a rule it would have been of no use, since the log no longer led on from it.

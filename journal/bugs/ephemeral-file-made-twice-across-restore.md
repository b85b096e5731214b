# An ephemeral file was made twice across a restore

## How it showed

Found by an independent review.

A session with a lease of a minute owned an ephemeral file, and the cell was restored from a backup. After 8 s another session created the
same file, while the first one's lease had 49 s to run.

## Cause

A restored cell made writes wait only for the old cell's cache leases. Only locks waited for its session leases.

## Fix

The master holds a change that may make an ephemeral file until the longest session lease has passed (`master/restore.go`), and status says so.
The backup need not have the old file, so every name waits. A permanent file of that name does not wait, and nor does a read that finds it absent:
the restored cell cannot know which names were owned.

## Test

The script `restore_ephemeral`. Two lines of status in `restore_writes` now name the new wait. The clients of the
simulator and of torture make no ephemeral files in a restored cell, since they would do nothing else while they waited.

## Cost

After a restore, ephemeral files wait 2 minutes where they waited 8 s. No format changes.

# `Client.Close` panicked in a busy client

## How it showed

Found by an independent review.

At `a02c09d`, closing a client whose cache was at its bound, while its watches were busy, ended the application with a nil pointer.

## Cause

`Close` went through the cache's entries to end their watches. Ending a watch let the reads that were waiting behind it finish, which could evict entries and shorten the slice under the loop.

## Fix

Reads no longer wait behind a watch, since the work on [busy names](../busy-names.md), so the reproduction had already stopped failing: it closed 8,733 clients with no panic.
The loop now also goes through a copy, so that it does not depend on what a finished call may do.

## Test

`TestCloseWithAFullCacheAndBusyWatches` closes 10,000 sessions after random histories. It panics at `a02c09d`.

## Cost

None.

# A master whose store was stuck stayed in office

## How it showed

Found by an independent review.

The master's store stopped flushing. Writes failed for 66 s, until the test ended, while four replicas were well.
From reading: at `--election-timeout 500ms` a master also bore with a read that hung for 5 s, which left no time for a handover.

## Cause

It resigned once its log was full. But it stops accepting clients' writes before that, so the log never filled. The wait for a read was ten election timeouts.

## Fix

It resigns after 2 s with no room for writes, if a majority say that their logs have over a third of theirs. One of those succeeds it. The wait for a read is at most 3 s.

## Test

`TestMasterWhoseStuckStoreStopsWritesHandsOver`, `TestStuckStoresThatAllStopWritesCauseNoElection` and `TestMasterWhoseReadsHangHandsOverInTimeAtALongElectionTimeout`.

## Cost

If a flood of writes leaves only the master's store so far behind that all writes stop, and no flush ends for 2 s, it now hands over.

## Review

An independent review then found that a flood deposed a master whose store worked, and flushed every second, but was outrun (P11). Each flush now starts the 2 s again,
so only a store that flushes nothing for that long causes a handover. The test is `TestFloodThatOutrunsOnlyTheMastersStoreDeposesNobody`.

# A write waited for a silent cacher for as long as masters kept changing

## How it showed

A client that cached a file died, and the master was replaced every second or so. A write to the file waited until that stopped.

## Cause

A declared wait (F5) serves only the next master. That one declared it afresh, which stood for a whole cache lease from then.

## Fix

A master that has inherited a wait declares how much is left of it, as soon as the change has come again (`master/wait.go`). It must not do so
before, since until then it may let the name into caches without a word in the log. `model/cache.pml` checks both.

## Test

The script `failover_wait_often`, and `TestCellAtVersionTwoLogsNoRestOfAWait`.

## Cost

A new field in log entries, from cell version 3. A cell at an earlier version still starts the wait again. So does a master that follows one
which committed no declaration, or that has just caught up from a snapshot, and so does the wait for a revocation.

# Restoring again, as the runbook advised, lost the new cell's writes

## How it showed

Found by independent testing of the real programs, in two runs of two, and also at bcd812be.

The proxy's machine did not answer, so Salvage failed at its last step. All five replicas of `prod.2` were running, and acknowledged a write.
The page said to restore the same file with the next number. That succeeded, and the write was gone, against P1.

## Cause

The page had one piece of advice for every failure of `restore_all`. It was wrong for any that came after the replicas had started: a proxy, a slow replica, a lost ssh connection, or an interrupted shell.

## Fix

`restore_all` prepares every replica, then writes and syncs the file `unfinished`, and only then starts any. While that file exists, the three jobs that restore refuse before they stop anything.
The remaining steps are `finish_restore`, which is safe to repeat and removes the file when it succeeds.

We chose not to ask the new cell whether it has a master. One that has none now may have had one.

## Test

`TestRunbookDoesNotRestoreOverACellThatItLeftUnfinished`. One case of `TestRunbookDoesNotSucceedWhileAnotherCellRuns` now expects that no replica of the new cell runs, where it expected one.

## Cost

If the new cell cannot be made to serve, the operator must remove the file by hand, and salvage that cell. The file is only in the checkout that ran the job, so it does not stop a restore from another.

## In another checkout

[Independent testing](../runs/testing-third-tooz-fix.md) then followed the page from another checkout, which has no `unfinished`, restored again, and lost a write. The page now says which checkout counts, and what to do if it is lost.
That part is advice, and has no test: a job cannot tell it from a deliberate second restore.

# A job could start before its sentry had its threads, and the sentry then died unseen

## How it showed

Found by [independent testing](../runs/testing-guard-fixes.md) of the [spare threads](job-uses-up-the-limit-on-processes.md). Under `ulimit -u 60`, on busy cores, a job that at once forked until it was refused
left the sentry dead in 11 starts of 653. With that race forced, and holder and guardian then killed, the first process of a PID namespace wrote beside the next holder in 3 runs of 3.

## Cause

The holder did not wait for the sentry, which was still starting its threads when the job used up the limit on them. Nor did it notice a sentry that had died, or could not be started.

## Fix

The sentry writes a byte when it has its threads, and only then does the holder let the launcher become the command. If the sentry fails before that, the command is refused with status 126 and the lock is released.
In the forced race the sentry then lived, and the job wrote nothing beside the next holder, in 3 runs of 3.

The wait has no time limit, so a starved machine refuses no job. It overlaps the start of guardian and launcher, and renewals and signals are passed on meanwhile.

## Test

`TestJobIsRefusedIfItsSentryDiesBeforeItIsReady`, `TestJobRunsOnceItsSentryIsReady` and `TestSIGTERMEndsTheWaitForTheSentry` use a sentry that stops itself as it starts. The first fails without the wait.

## Cost

A job that would have run without a sentry is refused. If somebody stops the sentry as it starts, the job waits, with the lock held, until that is continued or `bastion lock` is told to end.

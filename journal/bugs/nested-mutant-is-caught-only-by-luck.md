# A test of nested locks caught its mutant only by luck

## How it showed

Found by CI.

CI failed now and then. On busy cores, `TestNestedJobIsNotContinuedAfterItsOwnLockHasMoved` passed 23 times in 40 with the
mutant in which an outer lock continues the job of an inner one.

## Cause

The test looked for a write by the job. The inner guardian stops a wrongly continued job at once, so the job wrote only
if it got a processor between the two signals.

## Fix

The mutant has a new catcher, which compares the kernel's count of the job's context switches. A process that is continued
must run in order to stop again, so the count rises however busy the machine is. The old test stays, as an ordinary one.

Of the other mutants of the guard, one had a smaller weakness of the same kind. `TestLockKillsAJobThatKeepsBeingContinued` began to
continue the job while the watchdog was still armed, and the watchdog could have killed it in place of the rule under test. It now waits until the lease has ended.

## Test

`TestNestedJobIsNotWokenWhileItsOwnLockIsInDoubt`.

## Cost

None.

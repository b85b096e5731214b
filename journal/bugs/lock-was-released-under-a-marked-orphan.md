# The lock was released under an orphan that had the job's mark

## How it showed

Found by independent testing of the real programs.

A job without a cgroup started a daemon in another's PID namespace, with `nsenter`. `bastion lock` exited 0, and the daemon wrote beside the next holder. No fault was needed.
It happened every time if the daemon was another user's, in 4 runs of 50 if it forked twice, and in 14 of 20 if it forked 300 times.

## Cause

Such an orphan is known only by its [mark](job-outlives-holder-and-guardian.md). The guardian ignored the mark on another user's process, since that user might have copied it to keep the lock held.

It also believed one search of `/proc`. A process that forked and exited during the search was found dead, and its child was not on the list.

## Fix

The mark now counts on every process that the guardian may signal. Another user's is stopped and killed with the job. It still cannot keep the lock: when the rest has ended it is killed, and `bastion lock` says so.

The search that ends a job goes on to each process number that was given out meanwhile, in order, until there is no newer one. If it cannot finish, the lock is kept and it is repeated.
To wait for a search during which no process started or ended would have been simpler, but a busy machine may never allow one.

## Test

`TestAnotherUsersOrphanDoesNotRunWithoutTheLock` and `TestLockIsHeldWhileAnOrphanInAnothersPIDNamespaceForks` in `cmd/bastion`, and `TestSearchFollowsAChainOfProcesses` in `internal/ops/guard`.

The mark had left the search of the command's process group untested. `TestOrphanInAnothersPIDNamespaceIsPartOfTheJob` now also runs with an orphan that drops its mark.

## Cost

Without a cgroup, another user's daemon in another's PID namespace is killed, and [only its death is waited for](lock-was-released-while-an-orphan-died.md). The end of a job takes two listings of `/proc` in place of one.

A user who copies the mark of root's job into a PID namespace can have that job killed during a pause, by continuing the copy. By making copies without end, that user can also draw out the killing of a job.

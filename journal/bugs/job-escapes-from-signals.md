# A job got away from the signals that should have stopped it

## How it showed

Found by an independent review.

These wrote beside the lock's next holder: a chain of processes that fork and exit, on a busy machine; a job that somebody continued; an orphan under `nsenter`; and, once
holder and guardian were both frozen or killed, a new process group, the first process of a PID namespace, and another user's process in an unprivileged container.

## Cause

Signals reach one known process at a time, and SIGCONT undoes them. An orphan in another's PID namespace is not adopted by the guardian. The kernel does not deliver
a pipe's SIGKILL to the first process of a PID namespace, or to another user unless the pipe was aimed by the machine's root.

## Fix

The job gets a cgroup wherever one can be made, which reverses [an earlier choice](../lock-descendants.md). The guardian freezes it before it does anything else, and the
lock is held until it is empty. A shell in a session of its own kills and removes it when the guardian dies. A nested guardian is moved out of the frozen cgroup, so that it can
freeze its own job before its watchdog fires. The walk with signals still follows, for processes that have left the cgroup.

Without a cgroup, the tripwires are aimed as each user that the job has, and the command's process group is searched for orphans in other PID namespaces.

The rest stayed open where there is no cgroup, until [the sentry and the mark](job-outlives-holder-and-guardian.md). A session of its own would give the guardian more of a busy machine, but would break ^Z. Tracing the job
would have the kernel kill it, but would shut out debuggers. A helper that kills process groups by number could hit a stranger that has been given the number since.

An independent review then tried the guardian in a session of its own, which would be possible where there is no terminal. The chain was caught in 15 runs of 15, but a worse
bug came with it. A process group whose parent is in another session is orphaned, and the kernel continues an orphaned group that is stopped. So as a stopped job was being killed,
an ordinary step under timeout(1) wrote without the lock: in 5 runs of 16 with the job in the guardian's session, and in 10 of 16 with it in the holder's. A guardian that
left the session only once a stop was overdue lost the chain in both runs. None of this was kept.

A job that was continued at once, while the guardian was still making sure of its stop, could be continued hundreds of times before it was killed. On a starved machine that took
over 45 s. Later attempts now make five walks, not a hundred (`TestLockDoesNotStopTheSameJobHundredsOfTimes`).

The review also found that a cgroup does not help as a suspended machine wakes, or once its shell is dead too.

Two fixes were left to try: a process in a session of its own that kills the job, and a seccomp filter. [The first was kept, and the second failed](job-outlives-holder-and-guardian.md).

## Test

In `cmd/bastion`, `TestJobCannotEscapeFromACgroup` and the others in its file, among them `TestOrphanInAnothersPIDNamespaceIsPartOfTheJob` and
`TestKernelKillsAnotherUsersJobInAContainer`. The older tests there run with `BASTION_CGROUP=off`, and so still test the signals.
`TestLockBehavesTheSameWithACgroup` repeats those of statuses, signals and terminals with a cgroup.

## Cost

One more process for each lock, and a move between cgroups as it starts. A frozen job shows as sleeping. A program that reads its limits only from its own cgroup no longer
finds them. Without a cgroup, each walk also lists the machine's processes.

# The lock was released while another user's orphan was still dying

## How it showed

Suspected by independent testing, from reading the code, and then shown on the real programs.
A job with no cgroup left another user's daemon, with 1.5 GB of memory and a flock(2), in another's PID namespace. The next holder found that flock still held, in 4 runs of 4.

## Cause

Such an orphan [is killed when the rest of the job has ended](lock-was-released-under-a-marked-orphan.md), and the lock was released as soon as the signal had been sent.
A process that has been sent SIGKILL runs no more of its program. But it finishes a system call that cannot be interrupted, and closes its files only after it has freed its memory.

## Fix

The guardian keeps the lock until it finds no such process alive, or until 10 s after it killed the first. The flock was then free in 4 runs of 4.

The wait cannot be left without a bound, since any user can copy the mark to a process that cannot die, or to one process after another.
A system call that outlasts the bound is like any request that was already sent: only a check of the sequencer keeps it out.

## Test

`TestLockIsKeptUntilAnotherUsersOrphanIsSeenToBeDead` and `TestAnotherUserCannotKeepTheLockWithProcessesThatAreDying`, in `internal/ops/guard`.

## Cost

A user who copies the mark of root's job into a PID namespace can put off the release by 10 s, if the job has no cgroup. An honest orphan puts it off by 50 ms, or by as long as it takes to die.

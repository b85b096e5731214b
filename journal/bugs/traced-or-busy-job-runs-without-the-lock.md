# A traced job, or one with thousands of threads, ran beside the next holder

## How it showed

Found by an independent review.

A job under `strace -p` went on writing after its lock had moved, while `bastion lock` said that it was stopped. A job with 2,000 threads that kept starting
processes was killed with no fault at all, and if its holder was frozen its newest steps ran on. A guardian that could open no file took its job for stopped.
So did one whose job had given itself the guardian's name.

## Cause

A tracing stop counted as stopped, although the tracer ends it at will. The guardian's routine look for new process groups read every thread's list of children up to
100 times, in the loop that takes renewals and stops the job. A failed read of `/proc` looked like a process without children.

## Fix

Only state `T`, or a pending SIGSTOP, counts as stopped. The routine look has a goroutine of its own, and reads each list twice at most. A process with many threads
first gets one signal, so that its children are reached sooner. A walk in which a read failed proves nothing, and so the watchdog stays armed. A nested guardian
must run the same program, as well as have the name.

An independent review then found that a nested lock which ran another copy of the program had its guardian stopped, and so killed by its watchdog. A passing
jeopardy killed its job. In a frozen cgroup, a job that was the first process of a PID namespace was spared, and wrote without the inner lock at the thaw. A program now counts
as the same if its build information names the same main package.

## Test

`TestTracedJobIsSentAStop`, `TestJobWithThousandsOfThreadsKeepsItsLock`, `TestJobThatCannotBeReadIsNotTakenForStopped`, `TestProcessThatTakesTheGuardiansNameIsStopped`
and `TestNestedLockThatRunsAnotherCopyOfTheProgramKeepsItsGuardian` in `cmd/bastion`.

## Cost

A traced job without a cgroup may be killed in jeopardy, since a tracer that takes the SIGSTOP makes it look continued. So may the job of a nested lock
whose guardian we may not inspect.

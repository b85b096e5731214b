# A job that used up its limit on processes crashed its holder or guardian

## How it showed

Found by independent testing of the real programs: holder or guardian crashed in 3 runs of 6, and the job was killed though its lock was safe.
With `ulimit -u 70`, a job that forked until it was refused, and one passing jeopardy, they crashed in 24 runs of 24.

## Cause

The limit counts threads, and the job shares it with `bastion lock`. Go starts a thread whenever it finds none idle, and ends the program if it cannot.

## Fix

Holder, guardian and sentry each start their threads before they need them, and run Go code on at most two at once, so that the need does not grow with the machine. Go never ends an idle thread.
The same job then kept its lock and its exit status in 36 runs of 36, with and without cgo. A cgroup's `pids.max` refuses a thread in the same way, and was not tried.

The numbers are a count of the goroutines that can be in a system call, with some to spare. They are not a proof: the C library's resolver, for one, takes a thread for each lookup that hangs.
A process that needs more still crashes, and the job is then killed, so it does not run without the lock.

At first the job could [start before the sentry had its threads](job-starts-before-its-sentry.md), and the threads [took too much address space](spare-threads-use-up-the-address-space.md).

## Test

`TestJobThatUsesUpTheLimitOnProcessesKeepsItsLock` lowers the limits of holder and guardian to zero, and then passes through jeopardy. Without the fix it failed in 4 runs of 4.

## Cost

A running `bastion lock` has about 45 threads in its three processes, and a few more as it starts the command. Under a limit with no room for them it crashes before the job runs, where it might have got by.

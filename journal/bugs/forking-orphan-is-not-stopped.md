# A forking orphan in another's PID namespace is not stopped

## How it showed

Found by independent testing of the real programs. A job with no cgroup left a chain of processes, each living 0.2 ms, in another's PID namespace, on a machine with 3,000 others.
The holder was frozen. The chain wrote beside the next holder in 2 trials of 3. With a cgroup it did not.

## Cause

To stop a job, the guardian lists `/proc` once and then reads each process, by when the chain has moved on. Two walks that find nothing count as a stop, and disarm the watchdog.

## Fix

This bug is open, and a fix is left to try: act on strays from within the search that follows new process numbers, and keep the watchdog armed while that search cannot finish.

## Test

`TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeStopped` is expected to fail. It replaces the chain's process just after each listing.
A test with a real chain showed the bug in 5 runs of 5 on four cores, but in none of 4 on 32 idle ones, and so was not kept.

## Cost

None yet.

# A forking orphan in another's PID namespace was not stopped

## How it showed

Found by independent testing of the real programs. A job with no cgroup left a chain of processes, each living 0.2 ms, in another's PID namespace, on a machine with 3,000 others.
The holder was frozen. The chain wrote beside the next holder in 2 trials of 3. With a cgroup it did not.

## Cause

To stop a job, the guardian listed `/proc` once and then read each process, by when the chain had moved on. Two walks that found nothing counted as a stop, and disarmed the watchdog.
Killing used the same search. A listing that failed counted as an empty one.

## Fix

Stopping and killing use the search that [comes before a release](lock-was-released-under-a-marked-orphan.md), which goes on to each process number that was given out meanwhile.
They signal each stray as it is found. A walk whose search cannot finish does not count, so the watchdog stays armed, and the job is killed if the lease ends first.
A process whose parent had just exited used to be passed over, and is now read again.

At first every walk made that search. With the [spare threads](job-uses-up-the-limit-on-processes.md) to read as well, a guardian on starved cores was late, and its job was killed, in 10 cases of 48, against 1 before.
The search now comes once the descendants have settled, and in every fifth walk if they do not, and `/proc` is read with fewer system calls. Under the same load no guardian was late.

The walks that continue a job or pass on a user's signal still list `/proc` once. They must be quick, and a chain that misses a SIGTERM keeps the lock held.

On the real programs, beside 2,000 idle processes, a chain wrote beside the next holder in 2 trials of 4 before the fix, and in none of 4 after it.

## Test

`TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeStopped` and `TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeKilled` replace the chain's process just after each listing.
`TestJobIsNotTakenForStoppedIfTheSearchCannotFinish` has the listing fail, and `TestStrayIsReachedThoughTheDescendantsNeverSettle` keeps the walks busy.
A test with a real chain showed the bug in 5 runs of 5 on four cores, but in none of 4 on 32 idle ones, and so was not kept.

## Cost

Strays are stopped after the job's other processes, and not with them. Without a cgroup, on a machine that starts processes faster than the search can follow, a job is killed where it would have been paused.

# Independent testing of the changes to `bastion lock` and its guard

Commit 6809e3b8 was tested on the real programs, and compared with c540377c, on three cores of a busy machine.

## Finds

1. **Under `ulimit -v` of 1.8 to 2.5 GB, `bastion lock` crashes after it has taken the lock** (28 runs of 28, against none before). With cgo each spare thread takes a stack and a malloc arena.
   The lock stays held for the lease and the lock-delay. A build without cgo does not crash. No job ran without its lock. [Fixed](../bugs/spare-threads-use-up-the-address-space.md).
2. **The job can start before the sentry has its threads.** If it at once uses up the limit on processes, the sentry crashes unseen. That happened in 11 starts of 653 on busy cores in one CPU cgroup.
   With the race forced, and holder and guardian then killed, the first process of a PID namespace wrote beside the next holder in 3 runs of 3, and in none of 3 controls. [Fixed](../bugs/job-starts-before-its-sentry.md).

Under a `ulimit -u` below the documented 55 the job does not run, but the status is 2, 5 or 126 according to which process crashed.

## What held

- A forking orphan in another's PID namespace, with no cgroup and a frozen holder, wrote beside the next holder in 6 trials of 6 before the change, and in none of 6 after it.
  Another 27 trials passed, with chains of threads, a killed holder or guardian, a command that ended, and a cgroup.
- Another user's orphan with 700 MB and a flock(2) still held that after the release in 6 runs of 6 before, and in none of 6 after.
- Nine jobs (a pipeline, a build, a PID namespace, an idle one, and five that used up `ulimit -u` or `pids.max`) each passed through six jeopardies, and again beside fork storms and 2,000 idle processes. None was killed.
- In 50 trials a waiter with `-w` was cut off while the lock was granted to it. Each ran its job. Among 1,066 runs with short waits on one lock, no two jobs overlapped.

## The tests

- The expected failure for the forking orphan became tests that are stricter: they check that the process is stopped or dead, and skip in fewer cases. The changes to their helpers weaken nothing. One new skip covers a process that has no limit free for a mark.
- The test for other systems is as strict for the default, which is now a refusal. No test now shows that a step runs on under `--allow-escape`. That test was vetted for macOS, and not run.
  The expected failure has since been [restored](../bugs/job-leaves-its-group-outside-linux.md).
- Each of five mutations of the fixes failed a test. A sixth, which leaves strays out of the quick walk, passed the guard package's tests of strays; the command's tests were not run against it.
- Under the race detector no test failed. The tests of strays ran 270 times each: on the busy machine, on starved cores, in an idle PID namespace, and across a wrap of the process numbers.
  The tests of the limit on processes and of `-w` ran 80 times each, 72 of them on starved cores.
- By reading, only the test of the limit on processes depends on timing. Like the other tests of jeopardy, it needs a guardian without a cgroup to stop its job within the margin of a 3 s lease. It does not cover the sentry.

## Leads not tried

A holder at its limit on threads while a name server hangs; nested locks under a limit; `-w` across a change of master; `/proc/loadavg` as lxcfs presents it; a fork storm on many cores; a real system other than Linux.

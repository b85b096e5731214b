# Independent testing of the sentry and the mark

The commit was f74f63c. The real program ran on two cores of Linux 7.3, always inside a PID namespace, as root and as an ordinary user, with and without a cgroup.

## What was found
The first four need a job without a cgroup. They are gaps that the fix leaves and the README does not admit. No regression was seen in the program.
1. Root's job starts a daemon as another user in another's PID namespace. It keeps the mark, but the lock is released at once, and it writes beside the next holder (3 runs of 3, with no fault).
2. The lock is released if such an orphan, even of the same user, forks and exits during the guardian's one scan: in 5 of 230 double forks with various timings, and 14 of 20 chains of 300 forks.
3. Under `hidepid=2` the living sentry misses a marked daemon that forbids tracing, once holder and guardian are killed (3 runs of 3).
4. Killing holder and guardian wakes a stopped job that is first in a PID namespace. It wrote 2 to 78 times before the sentry killed it (7 runs of 16).
5. `TestJobThatDropsItsMarkCannotEscapeWithoutACgroup` failed in 3 of 12 runs, because the sentry can act between the two kills. With the sentry stopped meanwhile it passed 30 of 30.
6. Nothing tests the search of the command's process group any more; see the last item under the tests.

## What held
- Two random runs (seeds 1 and 2) made 394 trials: up to four nested locks, four kinds of job, and holder, guardian or both killed or frozen, also as they started. No sound job was killed, no bystander
  was stopped or killed, and no process was left. One empty cgroup was left, in one of the 67 trials that killed a holder as it started.
- Chains of forks among 3,000 idle processes wrote nothing beside the next holder with holder and guardian frozen or killed (6 runs). A forking stranger of the same user lived.
- Under three nested marks, Java, Node, a compiler, flock(1) and a real-time process ran as usual, and the job got only its own descriptors and none of the sentry's variables.
- The earlier scripts on jobs under a lock now pick the guardian by its name, and all pass. With and without a cgroup: nsenter, full standard error, container, sandbox, upgraded standby, tracer, busy job, and its steps.
  Without one: the chain of forks, plain and nested. The nested mutant was caught 12 times of 12.
- Each of the two new mutants was caught 20 times of 20, by a write beside the next holder. Their two tests passed 20 times of 20 unbroken.

## The changed tests
- `TestKernelKillsEveryDescendantIfHolderAndGuardianAreFrozen` is as strict. It fails without tripwires or watchdog, and its count rightly adds the nested sentry's group.
- `TestKernelKillsAnotherUsersJobInAContainer` is as strict, and fails without tripwires. `TestJobDoesNotOutliveTheLeaseOfAFrozenGuardian` is as strict, and fails without the watchdog.
- `TestLockKillsEveryDescendantIfEitherOfItsProcessesDies` and `TestLockCommandDiesWithItsWatchers` are as strict, and fail if the guardian spares a dead holder's job. The latter's new cleanup runs after its check.
- `TestLockCatchesAChainOfProcessesInALargeJob` and `TestLockKillsAJobThatItCannotSee` are as strict, since they only kill the sentry first. Neither notices a holder that skips its own kill, but neither did before.
- `TestHolderStopsTheJobOfAGuardianThatCannotDie`, `TestJobThatCannotBeReadIsNotTakenForStopped` and `TestLockIsLostWhileTheGuardianStaysFrozen` are as strict by reading, for the same reason.
- `TestLostLockSparesAnAdoptedBystander` is as strict by reading, since its daemon drops the mark. It is now skipped where prlimit(1) is missing or a hard limit is set.
- `TestBystanderAdoptedJustBeforeTheGuardianDiesIsSpared` is stricter, being no longer an expected failure. `TestBystanderThatDropsItsMarkIsSpared` keeps the remainder.
- `TestJobCannotEscapeWithoutACgroup` is stricter in three cases, and `TestContinuedJobDoesNotRunWithoutACgroup` keeps the fourth unchanged. Its case of a first process in a PID namespace catches a missing mark only 9 times of 20.
- `TestJobDoesNotOutliveHolderGuardianAndSentry` has the same steps and check as under its old name, by reading.
- `TestJobDoesNotRunBeforeItsGuardianWhenTheMachineWakes` has the same check, by reading, and stops the sentry as a suspend would. Its new cleanup changes no check.
- `TestOrphanInAnothersPIDNamespaceIsPartOfTheJob` was not edited, but is **less strict**. It failed without the search of the process group, and now passes, because the mark finds the orphan.

## Not covered, and leads
- No real suspend, terminal, systemd unit, sudo, 32-bit kernel or other system was tried, and the cell had one replica.
- A job that uses up its user's limit on processes often crashes holder or guardian, which cannot make a thread: in 3 of 6 runs, and in 4 of 6 before the fix. The job died each time.
- By reading, an outer lock with a cgroup continues the orphan of an inner lock without one, since it looks for a later mark only when it has no cgroup.
- By reading, a stranger who keeps starting processes with a copy of the mark keeps the sentry in its first sweep, and so from the holder's descendants.

# Review of the fixes to `bastion lock`, the fences and the authority

An independent review attacked these fixes on one busy machine.

## What broke

| finding | now |
|---|---|
| [Two `certs` commands at once lost a revocation](../bugs/two-certs-commands-lose-a-revocation.md) | fixed |
| [The guardian's deadlines were on a clock that may be slewed](../bugs/slewed-clock-stops-the-job-late.md) | fixed |
| [A guardian that had fallen behind never caught up](../bugs/guardian-never-catches-up-with-its-leases.md) | fixed |
| [A nested lock that ran another copy of the program](../bugs/traced-or-busy-job-runs-without-the-lock.md) lost its job in any jeopardy, and once let it write without its lock | fixed |
| [A job could be continued 400 times before it was killed](../bugs/job-escapes-from-signals.md) | at most about 20 |
| [Under `ServeHTTP`, a frozen holder kept its successor out](../bugs/overtaken-stream-keeps-using-its-message.md) | fixed for protocol buffers, and otherwise open |
| A cgroup does not help as a machine wakes, or once its shell is killed too; the README implied that it did | open, with tests |
| Outside Linux the guardian no longer looked for its program on `PATH`, which the tests need | fixed |

## What held

- Eighteen of the nineteen original reproductions pass. The chain of forks without a cgroup still escapes. A session of the guardian's own caught it, but [caused a worse bug](../bugs/job-escapes-from-signals.md).
- Six of them were repeated with `BASTION_CGROUP=off`. Only the first process of a PID namespace escaped, which is a known issue.
- Nested locks, with the inner one of another user, another copy of the program or no cgroup, and its job plain, in a new session or in a PID namespace: all 24 cases pass after the fix.
- The job's cgroup is below that of `bastion lock`, dies with it, and is not made where `cgroup.max.descendants` forbids it. It is removed after an exit, a failed start and the guardian's death.
  An empty one stays if the shell is killed too.

The marks on a disk that copies on write, and an interceptor that returns before its handler, were only read. Both are as the documents say. No new fix was tried for the adopted bystander.
The test for other systems was run on Linux, with their code in place of Linux's.

## Changed tests

| change | verdict |
|---|---|
| `cmd/bastion` runs with `BASTION_CGROUP=off` | As strict for signals, but it left the default untested for ^C, ^Z and forwarded signals. `TestLockBehavesTheSameWithACgroup` now repeats 14 tests with a cgroup. |
| The mutant of nested locks has a new catcher | Stricter, and the old test remains. |
| `TestLockKillsAJobThatKeepsBeingContinued` waits for the next holder | Stricter: the watchdog can no longer pass it. |
| `TestMarksAreOnDiskBeforeTheWriteBegins` removes the spare file first | As strict, with one more check. |
| The test of `parseStat` expects the parent | Stricter. |
| The reproductions pass over the cgroup's shell when they look for the guardian | Their checks are the same. They never freeze or kill that shell; a new test does. |

## Chance

Under the race detector, on four busy processors, the tests of `bastion lock` passed in every run, and the expected failures that run on Linux showed 20 times of 20.
The guardian's six mutants were caught 5 times of 5. The new tests of the fences, the authority and the example passed 20 times.

With 32 tests at once on two busy processors, a fifth failed. That showed the guardian that never caught up, and the 400 stops. Other failures remain at that load, in which
a starved guardian misses its 0.75 s and is killed, as it should be, or a job takes over 45 s. Every test with a 3 s lease depends on that much.

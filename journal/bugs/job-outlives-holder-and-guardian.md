# A job without a cgroup outlived its holder and its guardian

## How it showed

Found by independent testing of the real programs, and left open by [the first fix](job-escapes-from-signals.md). Without a cgroup, these wrote beside the lock's next holder:

- a chain of processes that fork and exit, on a busy machine (11,307 writes in a second);
- a new process group, or the first process of a PID namespace, once holder and guardian were both frozen or killed;
- an orphan with a new process group in another's PID namespace.

With a cgroup the second did so too, on a machine without `/bin/sh`, and so did any job whose guardian was slow to die.

## Cause

Only holder and guardian could find the job, and only while it was below them. They share a session, and so a share of the processors, with whatever else is busy there.
Once they had failed, the kernel killed just the process groups that the guardian had noticed.

## Fix

**The job has a mark.** It is a random number of 62 bits in a soft resource limit that was unlimited. Descendants inherit it, whatever their parent, session, namespace or environment.
Holder and guardian use it to find orphans in other PID namespaces. A mark only adds to what is found, so a process that drops it is no worse off than before.

**Every job has a sentry.** It is the program itself, under another name. A cgroup keeps its shell as well, which survives the killing of all that run the program's file.
The sentry has a session of its own and is nobody's parent, so it orphans no process group.
It wakes when the guardian dies, or on a timer that is set with the guardian's watchdog, since a starved guardian is slow even to die. It kills the cgroup, every process with the mark, and the holder's descendants.

On two cores with 24 busy loops, twelve chains wrote nothing beside the next holder in 5 runs of 5 with the holder frozen, and in 5 of 5 with the guardian killed too. Before the fix they escaped in the first run.
The bug that undid an earlier attempt did not return: a stopped step under timeout(1) wrote nothing as its job was killed, in 16 runs each of four ways to kill it.

Four faults of this fix were mended before it went in:

- An outer lock found a nested job's orphan by its mark, and continued it while the inner lock was in doubt. It now leaves alone an orphan that has a later mark.
- The sentry looked for the holder's descendants only after its last sweep for the mark, which on a busy machine was over a second late in 4 runs of 15.
- A walk read three limits of each process on the machine, or a file of `/proc` for another user's, which took 22 ms for a thousand. On overloaded cores a guardian was late once in 20 runs. It now makes one call for most.
- Anybody can copy a mark, and could have kept root's lock held with it. Only a process of the holder's own user now keeps the lock held. To ignore the others was [a bug too](lock-was-released-under-a-marked-orphan.md).

## What was tried for the rest

The README lists what stays open. Each of these was built as a prototype, and run on Linux 7.3.

| attempt | aimed at | result |
|---|---|---|
| The guardian holds each stopped thread with ptrace, only during a pause | a job that somebody continues | Three SIGCONTs let a plain job write 0 times, and not 68. But a process that forbids tracing still wrote 43 times, and `strace -p` was refused. Under a filter that kills for ptrace, as systemd's `SystemCallFilter=@system-service` does, a passing pause killed a job whose lock was safe. |
| A seccomp filter makes `setsid` and `setpgid` wait for a tripwire | a new group, with no process of ours left | The new group was killed. But `setpgid`, which otherwise never waits, failed with EINTR in 325 calls of 2,000 in a parent that handles SIGCHLD. A nested lock's filter was refused with EBUSY, and one under `--allow-setuid` with EACCES. |
| A PID namespace for the job | everything, with no process of ours left | The job could not signal a process outside, and its own numbers meant nothing there, so PID files break both ways. For an ordinary user root's files belonged to `nobody`. |
| A Landlock domain with scoped signals, in which `kill(-1)` would reach just the job | a process that drops its mark | The job inherits the scope, and could neither signal nor trace a process outside. |
| io_uring: a timeout, linked to a write to `cgroup.kill` | a suspend, or no process of ours left | It killed the cgroup while its owner ran, and did nothing once that was stopped or killed, with or without a polling thread. |
| Finding the descendants' groups with ps(1) | other systems | Run on Linux with their code. A step under timeout(1) and a nested lock's job were stopped. A daemon still wrote 730 times, since without a subreaper nothing links it to the job. It was not kept, as it closes only a part, and could not be run where it would be used. |

The others need no prototype:

- **A suspend** stops every process between two instructions, and the kernel lets them all go on together. A timer can signal only the process that made it, and a child does not inherit it. So the job runs until one of
  our processes has run. A warning before the suspend, such as logind gives, does not come for a write to `/sys/power/state` or from a hypervisor.
- **A stopped process group that is orphaned** is sent SIGCONT by the kernel, so the first process of a PID namespace runs from the death of holder and guardian until the sentry acts.
  Independent testing of the real programs saw up to 78 writes, of about 0.1 ms each, in 7 runs of 16. Only a living parent in the job's session prevents that, and it could be killed with the others.
- **To kill the job in place of pausing it,** where it has no cgroup, would leave nothing to continue. But the holder cannot tell a failover from the loss of its lock, so any outage of a lease's length
  would then end every such job, though its session lived. That is the mass stepping down which the grace period exists to prevent, and it breaks the promise that a paused job is continued.
- **More sentries** only lengthen the list of processes to kill.
- **A mark that cannot be dropped.** `su` and `runuser` reset the limits here, while `env -i` and `setpriv` did not. A hard limit can still be lowered by the job and reset by root, and would make `ulimit -x unlimited` fail.
  A namespace as a mark needs a privilege, or a user namespace with the faults above.
- **A lock-delay** only puts the next holder off, by a minute at most. A job that runs on, or is continued or woken later, outlasts it.

On Linux no fix is left to try. Other systems now [refuse to run a command](job-leaves-its-group-outside-linux.md).

## Test

`cmd/bastion/sentry_linux_test.go`, starting with `TestJobCannotEscapeWithoutACgroup`. The tests of the tripwires, and of the holder's and guardian's own killing, now kill the sentry first, or it would hide their failure.
The test of a suspend now stops it.

Expected to fail: `TestContinuedJobDoesNotRunWithoutACgroup`, `TestJobDoesNotOutliveHolderGuardianAndSentry`, `TestJobThatDropsItsMarkCannotEscapeWithoutACgroup`,
`TestKernelDoesNotWakeAStoppedJobWithoutACgroup` and `TestJobDoesNotRunBeforeItsGuardianWhenTheMachineWakes`.

## Cost

There is one more process for each lock, with four threads and 2 MB of its own memory. `bastion lock PATH -- true` took 40 ms, against 39 before.
Without a cgroup each walk reads a limit of every process on the machine. The job's `ulimit -x` shows a huge number in place of `unlimited`.

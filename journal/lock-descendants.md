# `bastion lock` guards a tree of processes, not a process group

A job now also [gets a cgroup](bugs/job-escapes-from-signals.md) where one can be had.

**Problem.** [The first design](lock-guardian.md) stopped one process group, and listed leaving the group as not covered. An
independent review showed that ordinary scripts leave it all the time. A step under timeout(1) does, and so does the job of a nested
`bastion lock`, which ran for 8 s beside the outer lock's next holder. `bastion lock /l -- setsid job` exited 0 at once. A
set-uid job was said to be stopped while it ran.

## Options

We wanted one mechanism that works for an ordinary user, under cron and in a container.

| option | for | against |
|---|---|---|
| cgroup v2, with `cgroup.freeze` and `cgroup.kill` | One write reaches the whole job, whoever owns it, and SIGCONT cannot undo it. | It needs a delegated cgroup. An ordinary user on the test machine could not write to the hierarchy, and containers usually mount it read-only. |
| a PID namespace | The job dies with its first process. | An ordinary user needs a user namespace too, in which `/etc/passwd` belonged to `nobody`. Container runtimes often forbid it, and the job's process numbers mean nothing outside. |
| ptrace | It follows every fork, and kills the job when the tracer dies. | 2,000 runs of `/bin/true` took 2.5 s under `strace -f --seccomp-bpf` and 1.5 s without. A process has one tracer, so `strace` inside the job failed, as a debugger or a nested lock would. |
| **a subreaper, and a walk of `/proc`** (chosen) | It needs no privilege, and the job sees an ordinary system. | The kernel keeps the job together, but stopping it takes a signal for each thread. |

Only the last was built. A cgroup where one can be had, with the walk elsewhere, would have been two mechanisms, and
`sudo` would have worked under a lock on one machine and not on the next.

## What the kernel enforces

- **Membership.** The guardian is a subreaper, so no process can leave the tree, and `wait` fails with ECHILD exactly when the job has ended.
- **Permission.** Unless the guardian may signal anyone, the job has `no_new_privs`, so it cannot become another user. This breaks
  `sudo` inside a lock, which says why. We chose that over a job that runs on, and `--allow-setuid` is the way out.
- **The deadline.** While the job may be running, the guardian has a POSIX timer that sends it SIGKILL at the end of the lease.
- **Death.** The guardian holds both ends of one pipe for each of the job's groups, each end set to send the group SIGKILL when the
  other closes. The job no longer inherits a descriptor, which it might close.

The last two together cover a holder and a guardian that are frozen at once, which the first design did not. They also mean
that a walk that is too slow kills the job rather than lets it run.

## How long a walk takes

Each job was stopped 20 times, on two cores of a busy virtual machine. A stop ends when two walks in a row find the same processes and
nothing to do. All 120 reached that point.

| job | median | worst |
|---|---|---|
| 10 sleeping processes, each in its own session | 1.6 ms | 2.4 ms |
| 1,000 of them | 99 ms | 123 ms |
| 5,000 of them | 604 ms | 653 ms |
| one process with 1,000 threads | 125 ms | 217 ms |
| 32 busy loops, each under timeout(1) | 20 ms | 58 ms |
| a C loop of `fork`, the parent's exit, and `setsid` | 3.3 ms | 44 ms |

The margin before the end of the lease grew from an eighth of what is left to a quarter, and its floor from 50 to 100 ms, because being late
now costs the job its life. With the default lease it is still 1 s.

## Smaller decisions

**Leftovers are waited for, not killed.** Killing only what stays in the command's group would race with a daemon that is about to call `setsid`.
flock(1) also stays locked while a descendant lives. A message after one second says why `bastion lock` has not exited.

**A nested guardian is left alone.** If the outer guardian stopped it, its own timer would kill it. If the outer one continued the inner job,
that job would run for a moment after the inner lock had moved. So a guardian knows another by its process name, stops everything below it, and
afterwards only sends it SIGCONT.

**The command keeps a process group of its own.** Sharing the holder's would have removed all handling of the terminal, and made ^C reach
the calling script. But the shell's `fg` would then continue a job whose lock had been lost while it was suspended. Instead an idle `/bin/sh` in the command's
group dies of the ^C, which tells the holder to pass it on.

**A wrong guess.** A process was first counted as alive while it had more than one thread. The threads of a killed process stay until its debugger
collects them, so the holder waited for ever for a traced guardian, and kept the lock. It now reads each thread's state.

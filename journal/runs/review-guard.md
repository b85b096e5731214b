# Review of `bastion lock`

An independent review attacked [the guarding of a job's descendants](../lock-descendants.md) with real processes, as root and as an
ordinary user. It asked whether any of a job can run beside the lock's next holder, and whether an honest job is killed or hangs.

## Reproduced and mended

The tests are in `cmd/bastion/hardjobs_linux_test.go`. Each failed before its mend.

| what happened | cause | mend |
|---|---|---|
| A job that sent itself SIGCONT from a timer ran beside the next holder, and `bastion lock` exited 0. | The guardian stopped it again every 50 ms, without end and without a word. | It is killed the fourth time. A job that ends by itself after the lease gives exit 5. |
| A chain of processes, each of which forks, exits and leaves its child in a new session, ran beside the next holder once the job also had 300 idle orphans. After the guardian's death, the holder could not kill such a chain. | A walk visited the oldest child first, so the newest had always gone. The holder's list also grew with every zombie. | A walk visits the newest first, and reads the list again until nothing is new. |
| With `hidepid`, the child of a process that forbids tracing ran beside the next holder. The holder then waited for ever for a zombie that it could not see. | A hidden process was taken to have no children, and to be alive for as long as it existed. | Such a job is killed, with a message. The holder asks `waitid` about zombies. |
| A program whose file was named `bastion-guard` was never stopped. | It was taken for a nested guardian. | The guardian's name has a slash, which no file's name can have. |
| A job under script(1) hung for ever after a passing jeopardy, with the lock held. | It stops itself when it hears that its child has stopped, which is after both were continued. | For a second after a pause, the guardian continues any stopped process that has a child. |
| A jeopardy left an orphan of a child that the holder had inherited stopped for ever. | The holder stopped it, and only the guardian continued anything. | The holder continues what it stopped. |
| On a terminal, `bastion lock /l -- timeout -s INT 1 job` interrupted the script around it. | timeout(1) signals its whole group, which looked like ^C. | A SIGINT is not passed on if the command exits 124. |

## Tests that had become weaker

- The shared job of the lock tests ended its own child at the end of its input, which the harness closes when the holder dies.
  `TestLockCommandDiesWithItsWatchers` therefore passed with a guardian that killed nothing. That change is now a mutant.
- The test of leftovers ended both processes with SIGTERM, and so could not tell whose status was reported.
- The test of a signal during the launch had come to ignore unexpected reports.
- The holder now continues a stopped guardian, so that case of `TestLockIsLostAfterTheGracePeriod` no longer froze one.
  `TestLockIsLostWhileTheGuardianStaysFrozen` does, with a tracer.

## What held

Locks nested three deep; timeout(1), setsid(1), su, runuser and unshare; strace inside and outside the job; threads that replace themselves and
call `vfork`; 200 busy processes on two cores; and a holder and guardian that are stopped or killed, in all eight orders.

## What is left

- `bastion lock /l -- setsid false` exits 0, where flock(1) exits 1, because setsid(1) forks when it leads a group. If the command did not lead its
  group, timeout(1) would leave it, and lose the terminal and our signals. docs/cli.md states the difference.
- Catching a chain is a race that the guardian wins by trying often. Only a cgroup or a PID namespace would make it certain. After the mend,
  three chains written in C, under a nested lock with the outer holder frozen, wrote beside the next holder in 1 of 57 runs on an overloaded machine.
  We did not find the cause. The likeliest is that the guardians were too slow, and the kernel killed them. docs/cli.md lists the case.
- A process that gives itself the guardian's name with `prctl` is not stopped. The guard is not a sandbox for a hostile job.
- The holder kills an adopted orphan of an inherited child when the lock is lost, since it cannot tell it from the job's.

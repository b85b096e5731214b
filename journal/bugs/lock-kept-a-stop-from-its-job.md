# `bastion lock` kept a ^Z from its job

## How it showed

An independent test of the command line found it, and it had been a known issue. With the job's input or output redirected, ^Z stopped only `bastion lock`. The job ran on, under its lease, until it was killed for want of a renewal.

## Cause

Such a job does not have the terminal, so the signal went to the holder's process group alone.

## A fix that was undone

In `d9981b81` the holder caught the signal, passed it on, and then stopped itself. When it was continued, it continued the job. An independent test of that change found two faults.

- **With no job control, as under `ssh -t`, a job stayed stopped under its lock** in 6 of 8 runs. The kernel discarded the holder's own stop, so SIGCONT followed at once, and a job that handles SIGTSTP stopped itself after that.
- **In a script the job still ran on,** in 11 of 12. The holder passed the signal on only if it had the terminal, which the shell had taken by then. A nested lock's job ran on too.

We mended both, by passing the signal on whenever the holder's group was not orphaned, whoever had the terminal: 0 of 8 and 0 of 6.
But a third fault comes with catching the signal at all. A SIGCONT that arrives before the holder has stopped itself is lost. Under `set -m; sh script; fg`, a process stayed stopped
in 5 of 12 runs with that commit, in 10 of 12 with the mends, and in none with the release. To see the signal and leave it pending would close the race, but needs it blocked on all of Go's threads.

So the commit is reverted.

## Fix

The holder catches nothing. The guardian, which wakes every 50 ms anyway, reads the holder's state, and copies each change to the job. So no SIGCONT is lost, and a stop that the kernel discards is not passed on.
A command that stops late is continued again. An idle child of the guardian in the holder's group would need no polling, but would keep that group from being orphaned, so ^Z would stop it with no shell to continue it.

It costs one read of `/proc` in each 50 ms, and the job stops that much later than the shell says.

## Still open

Three related cases stay open.

- **A job does not inherit an ignored TERM, QUIT, USR1 or PIPE.** Go's runtime keeps the handlers that it replaced in a private variable. A fix that used `go:linkname` for that and for
  the runtime's copy of the arguments was written, but the linker refused the second. It was dropped whole, since Go means to forbid such references. C code could look first, but the releases are built without cgo.
- **Threads grow with the processors.** We built a package that imports only the runtime, is initialized before `errors`, and lowers `GOMAXPROCS`. With 512 processors the holder and the guardian
  had 264 threads, with it and without. A trace showed the first collection beginning before any package but the runtime was initialized.
  With fewer it begins later, and [those cases are fixed](lock-took-threads-on-large-machines.md).
- **A job that sends SIGINT to its own process group interrupts the calling script.** So it does under flock(1). To pass on only what the terminal sent would break nested locks, since the inner one passes a real ^C on in just that way. No fix was built.

## Test

`TestControlZStopsARedirectedJob` and `TestControlZLeavesNothingStoppedUnderTheLock`. The case "redirected, with nobody to continue it" of `TestLockControlZ` fails with the reverted fix.

# `bastion lock` kept a ^Z from its job

## How it showed

An independent test of the command line found it, and it had been a known issue. With the job's input or output redirected, ^Z stopped only `bastion lock`. The job ran on, under its lease, until it was killed for want of a renewal.

## Cause

Such a job does not have the terminal, so the signal went to the holder's process group alone.

## Fix

The holder catches the signal, passes it on, and then stops itself. When it is continued, it continues the job.

Three related cases stay open.

- **A job does not inherit an ignored TERM, QUIT, USR1 or PIPE.** Go's runtime keeps the handlers that it replaced in a private variable. A fix that used `go:linkname` for that and for
  the runtime's copy of the arguments was written, but the linker refused the second. It was dropped whole, since Go means to forbid such references. C code could look first, but the releases are built without cgo.
- **Threads grow with the processors.** We built a package that imports only the runtime, is initialized before `errors`, and lowers `GOMAXPROCS`. With 512 processors the holder and the guardian
  had 264 threads, with it and without. A trace showed the first collection beginning before any package but the runtime was initialized.
- **A job that sends SIGINT to its own process group interrupts the calling script.** So it does under flock(1). To pass on only what the terminal sent would break nested locks, since the inner one passes a real ^C on in just that way. No fix was built.

## Test

Two cases in `TestLockControlZ`.

## Cost

None.

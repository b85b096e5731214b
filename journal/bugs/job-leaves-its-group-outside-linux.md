# Outside Linux, a process that left the command's group ran on without the lock

## How it showed

It was [left open](job-outlives-holder-and-guardian.md) by the fixes for Linux. On other systems `bastion lock` stopped and killed only the command's process group, and did not say so as it ran.
A daemon, or a step under timeout(1), wrote beside the next holder.

## Cause

Those systems have none of the means that find a job on Linux: a subreaper, cgroups, and another process's resource limits as a mark.

## Fix

Outside Linux `bastion lock` and `bastion elect` refuse to run a command, before they ask for the lock, and exit 126 with the reason. Linux does the same without `/proc`.
`--allow-escape` accepts that only the process group is guarded, as `--allow-setuid` accepts a process that cannot be signalled. With the flag such a process still runs on.

No search would make the flag unnecessary:

- One by parentage, with ps(1), was [tried](job-outlives-holder-and-guardian.md), and missed daemons. One by session misses them too, since a daemon starts its own.
- A mark in the environment is dropped by `env -i`, `sudo` and many daemons. It was not built.
- FreeBSD's `procctl` has a subreaper, which could find the whole job there. But the job would still run on if holder and guardian were both frozen, and we have no such machine to test it on.

## Test

`TestCommandIsRefusedWhereOnlyItsGroupCanBeStopped` runs everywhere. `TestCommandRunsOutsideLinuxOnlyIfItMayEscape` is built only for other systems.
So is `TestStepInAnotherGroupIsStoppedOutsideLinux`, which is expected to fail, and shows the escape that remains under `--allow-escape`.
Both were run on Linux, with their code in place of Linux's. For macOS and FreeBSD the code was compiled and vetted, and not run.

## Cost

Outside Linux every script that runs a command under `lock` or `elect` needs the flag, and so would the tests that do, which are run only on Linux. Linux ignores the flag, so one script can serve both.

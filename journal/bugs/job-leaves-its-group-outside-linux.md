# Outside Linux, a process that left the command's group ran on without the lock

## How it showed

It was [left open](job-outlives-holder-and-guardian.md) by the fixes for Linux. On other systems `bastion lock` stopped and killed only the command's process group, and did not say so as it ran.
A daemon, or a step under timeout(1), wrote beside the next holder.

## Cause

Those systems have none of the means that find a job on Linux: a subreaper, cgroups, and another process's resource limits as a mark.

## Fix

Outside Linux `bastion lock` and `bastion elect` refuse to run a command, before they ask for the lock, and exit 126 with the reason. Linux does the same without `/proc`.

The first form of this fix had a flag, `--allow-escape`, that lifted the refusal. With it the bug remained, in code that had never been run on the systems that it was for. The flag has been taken out.

No search would have made it safe to run the command:

- One by parentage, with ps(1), was [tried](job-outlives-holder-and-guardian.md), and missed daemons. One by session misses them too, since a daemon starts its own.
- A mark in the environment is dropped by `env -i`, `sudo` and many daemons. It was not built.
- FreeBSD's `procctl` has a subreaper, which could find the whole job there. But the job would still run on if holder and guardian were both frozen, and we have no such machine to test it on.

## Test

`TestCommandIsRefusedWhereOnlyItsGroupCanBeStopped` runs everywhere, and fails without the refusal or with the flag. `TestNoCommandRunsOutsideLinux` is built only for other systems.
For macOS and FreeBSD the code was compiled and vetted, and not run.

## Cost

Outside Linux no command can be run under `lock` or `elect`. The other commands and the client libraries work as before. A script that gives `--allow-escape` now fails, on Linux too.

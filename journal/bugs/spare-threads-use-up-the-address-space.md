# Spare threads crashed `bastion lock` under a limit on address space

## How it showed

Found by [independent testing](../runs/testing-guard-fixes.md), as a regression of the [spare threads](job-uses-up-the-limit-on-processes.md). Under `ulimit -v` of 1.8 to 2.5 GB, `bastion lock` crashed in 28 runs of 28.
It had the lock by then, which stayed held for the lease and the lock-delay. `ulimit -d` of 200 MB did the same. No job ran without its lock.

## Cause

In a build with cgo, glibc starts Go's threads, and gives each a stack of 8 MiB and a malloc arena of 64 MiB.

## Fix

Holder, guardian and sentry ask glibc for stacks of 1 MiB and no more arenas. The job inherits neither setting, and servers keep the defaults.
The same limits then passed in 28 runs of 28. At 1.7 GB and below the program can crash, as it could before it had spare threads.

Two other remedies were not taken. A build without cgo would change how a replica allocates its cache, and would not reach those who use `go install`.
To start the threads before asking for the lock would still crash, and would make every waiter hold them against `ulimit -u`.
So under a limit that is too low for any job, the holder can still crash after the grant, and keep others out for its lease and lock-delay.

## Test

`TestSpareThreadsTakeLittleAddressSpace` measures the growth for each thread. It fails without either setting.

## Cost

A few lines of C, which a build without cgo leaves out.

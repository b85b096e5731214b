# Containers that shared a witness directory removed each other's witnesses

## How it showed

Found by earlier work on the project, which listed it as a limit.

From reading, and then in a test. While one container's replica was stopped, the start of another removed its witness, so that its own restart could need a vouch.

## Cause

Each start removes the witnesses whose data directories are gone, and another container's directory cannot be seen.

## Fix

The file records the file system of its data directory. It is removed only by a process for which the missing path would be in that same one.
Two containers that also have the same path for their data would share one file. The second is refused it, logs that, and `BastionNoWitness` fires: give each a `--witness-dir` of its own.

## Test

`TestWitnessFileOfADirectoryThatCannotBeSeenIsKept`.

## Cost

The witness of a directory whose disk is gone for good stays until the machine restarts. It takes about 40 KiB.

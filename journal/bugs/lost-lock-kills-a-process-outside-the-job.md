# A lost lock killed a process that was never part of the job

## How it showed

A script started a subshell and then replaced itself with `bastion lock`. The subshell later left a daemon behind, which was killed when the lock was lost.

## Cause

The holder is a subreaper, so that it can kill what a dead guardian leaves. It therefore also adopts the orphans of the children that it inherited.

## Fix

While the guardian lives it adopts all of the job's orphans, so whatever the holder adopts in that time is not the job's. The holder notes those at each renewal, and before it kills the guardian.

One that it adopts between its last look and the guardian's sudden death is still killed; see the README. A mark that the job inherits, in its environment or its limits, would tell the two
apart, but a process that cleared the mark would then run without the lock.

## Test

`TestLostLockSparesAnAdoptedBystander` in `cmd/bastion`. `TestBystanderAdoptedJustBeforeTheGuardianDiesIsSpared` is expected to fail.

## Cost

None.

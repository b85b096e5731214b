# A lost lock killed a process that was never part of the job

## How it showed

Found by an independent review.

A script started a subshell and then replaced itself with `bastion lock`. The subshell later left a daemon behind, which was killed when the lock was lost.

## Cause

The holder is a subreaper, so that it can kill what a dead guardian leaves. It therefore also adopts the orphans of the children that it inherited.

## Fix

While the guardian lives it adopts all of the job's orphans, so whatever the holder adopts in that time is not the job's. The holder notes those at each renewal, and before it kills the guardian.

One that it adopted between its last look and the guardian's sudden death was still killed. A mark on the job would tell the two apart, but a process that cleared the mark would then run without the lock.
So the holder puts a [mark](job-outlives-holder-and-guardian.md) on the other side: on the children that it inherited, and their descendants. It spares an orphan that has this mark.

A bystander that has lost the mark, as under `su`, or that the holder was not permitted to mark, is still killed in that short time; see the README. A further subreaper between holder and guardian
would tell the two apart without marks. It was not built: it is one more process whose death or stop every rule must allow for, and this bug gives no wrong answer.

## Test

`TestLostLockSparesAnAdoptedBystander` and `TestBystanderAdoptedJustBeforeTheGuardianDiesIsSpared` in `cmd/bastion`. `TestBystanderThatDropsItsMarkIsSpared` is expected to fail.

## Cost

The holder's inherited children show a huge number in place of an unlimited `ulimit -x`.

# `Acquire` failed with `ErrOverloaded` while its context was live

## How it showed

CI found it. `TestLoadThroughLossOfProxy` failed once, in its first second, because a claimant with a deadline of under 30 ms was told that the cell was overloaded.
The cell was nearly idle. `Acquire` promises to wait until its context ends, and then to fail with `ErrUnavailable`.

## Cause

With `CreateIfAbsent`, `Acquire` creates the file by an ordinary write, which told the proxy the context's deadline. A proxy sheds a write that has waited for half of the time
that its caller had left, which can be microseconds. Claims are never shed, so only the first claimants of a lock could see this, and only with a deadline that was about to pass.
On a cell that really is overloaded, it could end a wait of any length early.

## Fix

That write no longer names a deadline, so it waits its turn as the claim does. It still ends with the context. The fault test is unchanged.
The claim has [since come to create the file itself](refused-lock-had-created-its-file.md).

Independent testing then found the same in `election.Campaign`, in 7 calls of 6,400. It makes its directory in the same way now (`TestCampaignThatMakesItsDirectoryIsNotShed`). The same load then had none in 12,800.

## Test

`TestAcquireThatCreatesItsFileIsNotShed` failed 20 runs of 20 without the fix, and passed 20 of 20 with it.

## Cost

An overloaded cell may create a lock's file for a caller who has given up. The error already said that it might.

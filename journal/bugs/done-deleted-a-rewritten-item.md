# A queue's `Done` deleted a rewrite, and a hold outlived a `Done` that timed out

## How it showed

Found by independent tests of the recipes. An acknowledged compare-and-swap of an item that had been taken was deleted, and no consumer saw it.
After a `Done` that timed out and then took effect, `Err` was nil for ever.

## Cause

`Done` deleted the item with no guard, and marked the hold only on success.

## Fix

In Go and Python the deletion is guarded by the generation that was taken. If that is the conflict, the item is put back, since it could never be done.
The hold is in doubt from the start of `Done` until a refusal. A Python block no longer repeats such a call without its steps.

## Test

`TestDonePutsBackAnItemThatWasRewritten`, `TestAHoldIsNotSureAfterADoneThatMayYetTakeEffect`, and their like in `test_coord.py`.

## Cost

A `Done` that conflicts takes one or two more round trips.

# The fencing example overwrote a record after a jeopardy, and could stop serving

## How it showed

Found by an independent review.

In `examples/storage` a write to the disk was held up, and the cell had a short outage. The leader gave that write's slot to another record and
acknowledged it, and then the old write arrived. Separately, one client that stalled in a request kept the leader from ever serving again, with the lock held.

## Cause

After a jeopardy `election.Lead` runs its function again under the same sequencer. The example then counted the slots afresh, although the fence still admitted
the first run's writes. It also waited for its requests without a limit.

## Fix

The count of slots belongs to the sequencer, and is read from the disk only for a new one. A server that stops closes its connections after 5 s. `Lead`'s comment and docs/recipes.md state both rules.

## Test

`TestSlotIsNotGivenTwiceUnderOneSequencer` and `TestStalledClientDoesNotKeepALeaderFromLeadingAgain`.

## Cost

A write that never arrives leaves an empty slot, as a failed one always did.

# A paused master suspended a voter that had never left

## How it showed

Found by an independent test of the replicas. The master of three was paused for 55 s as a follower died. In 19 cells of 30 the two that were left then had no master until a vouch.

## Cause

The master counted its own pause as the other follower's silence. It also took a reply that had waited in a socket as proof that the dead one was up, and so appended a suspension that could not commit.
Likewise a replica that had been cut off, and then became master, took its own isolation for a voter's silence.

## Fix

Silence is counted on a clock that stands still while the process does (`consensus/silence.go`). For the time before its term, a master goes by the least count among the replicas that it hears.
When a suspension is due it begins a new round, and only replies to that show a majority.

## Test

`TestPausedMasterSuspendsNoVoterThatNeverLeft`, `TestPauseOfTheWholeCellCountsAsNoSilence`, `TestSuspensionNeedsRepliesThatWereSentAfterItWasDue` and `TestReplicaThatWasCutOffDoesNotTakeThatForAnothersSilence`.

## Cost

A suspension takes a round trip more.

# A restart moved a running member to a copy of it

## How it showed

Found by independent testing of the real programs. Two voters of three had an out-of-date `--members`, and a copy of the third ran at the address in it. The cell rightly refused the copy.
When all three were restarted together, the log moved that member to the copy within 250 ms, in 6 runs of 6. No write was lost.

## Cause

A member [is not moved while it says that it stays](empty-replica-cannot-move.md), but it says so only in answer to a wrong list. A replica that had just started took its silence for absence.

## Fix

A replica goes by no new address until 0.75 s after its first exchange of lists. A member that is down for longer, beside such lists and a copy, still looks like one that was moved.

## Test

`TestReplicasThatHaveJustStartedGiveAMemberTimeToSayThatItStays`.

## Cost

A cell that has been moved can take 0.75 s longer to start.

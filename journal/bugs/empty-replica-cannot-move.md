# A replica that moved with an empty disk never catches up

## How it showed

Found by independent testing of the real programs. Two replicas of five were given new addresses, and one of them lost its disk on the way.
All five were started with the new `--members`. The master had not moved, and called the empty one at its old address for ever.

## Cause

A move takes the member's own list beside those of a majority of the voters. An empty replica knows no members and has no id, so it sent none.

## Fix

This bug is open. We let an empty replica's list stand for its member's own, and independent testing broke that: a member had been replaced under its own name, two voters had been restarted
with their old lists, and the old machine came back wiped. When the real member then paused for 1.6 s, the wiped machine took its place for good. That is worse than a replica which has to be replaced,
and the lists are the same in both cases, so we took the rule out again.

One part of that change is kept. Out-of-date lists [could](stale-lists-led-the-cell-to-a-copy.md) lead the cell to a copy of a member, if most voters had been restarted with them.
So a member that another's list has at the wrong address now answers with its own list, and is not moved while it says that it runs where the log has it.

## Test

`TestEmptyReplicaIsCalledAtItsNewAddress` is expected to fail. `TestStaleListsDoNotMoveAMemberThatStillRuns` shows the part that is kept, and that an empty replica takes no stopped member's place.

## Cost

A member is moved only a second after it has stopped at its old address.

# A replica that moved with an empty disk never caught up

## How it showed

Found by independent testing of the real programs. Two replicas of five were given new addresses, and one of them lost its disk on the way.
All five were started with the new `--members`. The master had not moved, and called the empty one at its old address for ever.

## Cause

A move takes the member's own list beside those of a majority of the voters. An empty replica knows no members and has no id, so it sent none.

## Fix

A replica that has been left empty for 2 s sends its list to all that it names. That stands for the member's own list, but is not counted among the voters'.
It is then called like an empty disk at the old address, and counts for nothing until it is admitted, so P13 rests on the same rules as before.

Alone, that would let out-of-date lists lead the cell from a sound member to an empty machine of its name. They [could already](stale-lists-led-the-cell-to-a-copy.md) lead it to a copy,
if most voters had been restarted with them. So a member that another's list has at the wrong address now answers with its own list, and is not moved while it says that it runs where the log has it.

## Test

`TestEmptyReplicaIsCalledAtItsNewAddress`, `TestStaleListsDoNotMoveAMemberThatStillRuns`.

## Cost

A member is moved only a second after it has stopped at its old address. An empty replica sends a small message to each of its `--members` four times a second, which older releases ignore.
If the member is down, and a majority of the voters and a process of its name all list another address, the cell goes there. That is just how an operator moves it.

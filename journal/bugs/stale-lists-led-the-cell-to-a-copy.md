# Out-of-date lists of members led the cell to a copy

## How it showed

Found by a fault test.

`TestLoadThroughCombinedFaults` with seed 404 sometimes gave up waiting until every replica had caught up. A member had been replaced under its name, at a new address.
A copy of the new member's directory was then started on the old machine, and the cell logged that the member had moved there. Once the copy was stopped, nobody called the original again.

## Cause

A member moves once its own `--members` and a majority of the voters' have the new address. Three voters had been running since before the replacement, so their lists
still had the old member's address under that name, and the copy's list agreed with them.

## Fix

A replica that has seen a member at its listed address drops that entry from its list when the name passes to another member elsewhere.
A replica that is started with the out-of-date list after the replacement still counts, since that is just how an operator would move the member back.
Since [a later fix](empty-replica-cannot-move.md), it counts only while the member is not running at its logged address.

## Test

`TestListsFromBeforeAReplacementDoNotLeadTheCellToACopy`, and that seed.

## Cost

To move a member to the address of its predecessor, most replicas must have been started since the replacement, as for any other move.

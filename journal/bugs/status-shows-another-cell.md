# Status at an empty replica, or at a new proxy, showed another cell

## How it showed

Found with [the commands that went astray](operator-led-to-another-cell.md). A member's address had passed to another cell of the same name. `bastion status` at a replica with an empty disk,
or at a proxy that had yet to find a master, showed that cell's master, members and sessions. Only an empty `cell_id` gave it away.

## Cause

A relay with no cell id believed every report.

## Fix

- A new proxy presumes that its cell is the one that its given addresses lead to, and shows only that one. So its status is still of use during an outage. If they lead to several, it presumes none, and [lists only the members of one that wins their vote](stale-address-led-to-another-cell.md).
- A server that has no such id keeps to the members that it was given. It shows a replica of any cell as `unverified`, with that cell's id, and shows no master. Its own row still says why it has not joined.
- "No master" would mislead in turn. So `bastion status` says that the server has yet to join a cell, and `FetchStatus` first tries its other addresses for one that has.

## Test

`TestStatusAtAnEmptyReplicaDoesNotShowAnotherCell`, `TestStatusShowsOnlyACellThatTheRelayCanTellIsItsOwn` and `TestStatusComesFromAServerThatHasJoinedACellIfAnyHas`.
Two older tests waited for an empty replica to show the other cell's master. They now wait until it has a report from that cell.

## Cost

An empty replica no longer shows the master of its own cell either, until it has joined, and its `bastion_has_master` is 0. A command that is given only servers like that waits for one to join.
Status that such a server answers first can take up to 2 s longer, if other given addresses are silent. A replica's state has one more value.

# A master that could not commit stayed while it sent a snapshot

## How it showed

Found by an independent review.

The master's link began to drop large packets while it was sending a snapshot. It was still in office after 70 s, and every session was lost.
A master that was cut off from two followers, while a third caught up, kept a write waiting for 28 s.

## Cause

Any transfer to a voter stopped the clock of a stalled commit, since a change of master would set the transfer back. That held even if a majority had no need of it.

## Fix

A master whose commit has waited for 250 ms asks the followers to probe one another, and they report whom they reach. A transfer is no excuse if one of them reaches
a majority without the master, and without any voter that the master knows to be behind or held up by its disk. The two waits are now 1.2 s and 2.6 s.

We did not go by the master's own view of who is needed, since it cannot tell a dead replica from one that only it cannot reach.

## Test

`TestSnapshotIsNoExcuseIfOthersCouldCommit` and `TestVoterThatCatchesUpIsNoExcuseIfOthersCouldCommit`. `TestSnapshotIsAnExcuseIfTheOthersDisksAreStuck` holds the other side.

## Cost

The snapshot is sent again by the next master.

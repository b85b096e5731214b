# A ZooKeeper tenant could not watch, or unlock

## How it showed

Found by three independent tests. A tenant with no right to the mount lost its connection at every watch. A holder that was dropped from a list could not delete its lock's node.

## Cause

The stream of events needed the right to the mount's root. A ZooKeeper delete lacked the owner's exemption that an ordinary one has.

## Fix

Events are judged only one by one. From cell version 7 the owner needs no right of the cell's. ZooKeeper's ACL of the parent still holds, as on ZooKeeper.

## Test

`TestFeedsAndWatchesUnderRandomChangesOfRights` and `TestAHolderThatHasLostItsRightCanDeleteOnlyItsOwnNode`.

## Cost

The delete changes what an entry does, and so waits for version 7.

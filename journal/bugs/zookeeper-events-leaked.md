# ZooKeeper's events leaked names and hashes

## How it showed

Found by an independent test of the guards. A client of frames read events with whole `digest` ACLs. A watch named the children of a node that its principal could not list.

## Cause

`IsZK` left out a Feed of events. And an event was given if either the node or its parent could be read, and then fired the watches of both, and all recursive ones above.

## Fix

Only ZooKeeper's port may ask for events. Each says which of the two is hidden, and where the nearest hidden node above is. `addWatch` needs the right to its node, as a feed does.

## Test

`TestAnOrdinaryClientCannotAskForEvents` and `TestFeedsAndWatchesUnderRandomChangesOfRights`.

## Cost

A revision's events record the ACL names above them, which is a second walk up the tree for each directory. That was not measured. A proxy of `10c139ec` still passes the request on, since the master cannot tell it from that proxy's own.

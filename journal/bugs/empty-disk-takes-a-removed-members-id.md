# An empty disk could take a removed member's id from a late message, or a deposed master

## How it showed

Found by the simulator.

In about 3 seeds of 10,000 of the simulator. A member was removed, and an empty disk was started under its name. A heartbeat from before the removal reached it, and it took the old id.
Once the name was added again it was refused, until an operator emptied it once more.

## Cause

An empty disk took its identity from the first message of any master.

## Fix

It takes one only from a message that names its run, and answers any other so that a living master learns the run.

A master that had been deposed without knowing it could still give the old id. So a master now names a lost run only once it has committed that run's admission (`addressee` in `consensus/progress.go`),
which a deposed one cannot do. Where that commit needs every voter, the empty disk reports that it is lost without entering the master's term. The model checks that with `-nameless`.
A master of an earlier release still gives the id at once.

We considered letting a replica change its id until it is proven. But then a removed replica
with a damaged disk could take a new member's id beside that member, which trades a short outage for a second run.

## Test

`TestEmptyDiskTakesNoIDFromALateMessage`, `TestEmptyDiskTakesNoIDFromADeposedMaster` and `TestMasterThatCannotCommitDoesNotFloodAnEmptyDisk`.

## Cost

An empty disk joins one commit and up to two heartbeats later. No message has changed.

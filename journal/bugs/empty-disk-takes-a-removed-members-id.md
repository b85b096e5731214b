# An empty disk could take a removed member's id from a late message

## How it showed

Found by the simulator.

In about 3 seeds of 10,000 of the simulator. A member was removed, and an empty disk was started under its name. A heartbeat from before the removal reached it, and it took the old id.
Once the name was added again it was refused, until an operator emptied it once more.

## Cause

An empty disk took its identity from the first message of any master.

## Fix

It takes one only from a message that names its run, and answers any other so that a living master learns the run.

A master that has been deposed without knowing it can still give the old id, which is in the README. We considered letting a replica change its id until it is proven. But then a removed replica
with a damaged disk could take a new member's id beside that member, which trades a short outage for a second run.

## Test

`TestEmptyDiskTakesNoIDFromALateMessage`.

## Cost

An empty disk joins one heartbeat later.

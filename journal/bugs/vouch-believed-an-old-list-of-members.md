# `bastion vouch` said that a member was no member

## How it showed

Independent testing of the real programs found it. After a power cut, one address led to a replica that had missed a replacement and could reach nobody. `bastion vouch` of the newcomer exited 1 in 11 calls of 60.

## Cause

The command took the list of members from whichever server answered first. With no master that list can be old.

## Fix

If there is no master and the name is missing, it asks at every given address, and uses any status of the same cell that has the name.

## Test

`TestVouchDoesNotBelieveAnOldListOfMembers`.

## Cost

With no master, a mistyped name takes up to 3 s to be refused.

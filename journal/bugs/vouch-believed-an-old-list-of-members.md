# `bastion vouch` said that a member was no member

## How it showed

Independent testing of the real programs found it. After a power cut, one address led to a replica that had missed a replacement and could reach nobody. `bastion vouch` of the newcomer exited 1 in 11 calls of 60.

## Cause

The command took the list of members from whichever server answered first. With no master that list can be old.

## Fix

A missing name is a definite no only if the status has a master, or most of its replicas have answered. Otherwise the command asks again, at another address.

A first fix asked at every address for 3 s, and took silence for agreement. Independent testing showed the bug again with replicas that came back later than that. It showed it once more with replicas that answered from empty disks, which no longer count (`TestEmptyReplicasDoNotConfirmAListOfMembers`).

## Test

`TestVouchDoesNotBelieveAnOldListOfMembers`.

## Cost

With half of the replicas down, a mistyped name is reported only at the timeout.

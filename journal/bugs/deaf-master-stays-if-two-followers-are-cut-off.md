# A master that could not receive large packets stayed, if two followers had lost their connections to it

## How it showed

Found by the recorded check, in seed 91032. In TLS, packets of over 1,400 bytes to the master were dropped, and two followers were cut off from it for 2 s.
Nobody was served through a follower or a proxy for as long as the large packets were lost.

## Cause

A TLS handshake needs large packets, so those two could not connect again. The master kept its majority with the other two, which both complained.
But it resigned only on complaints that it heard from a majority, and the two that it could not hear could win no election.

## Fix

A voter that has been silent for a second counts as complaining, if a follower that does complain reaches it with probes (`majorityComplains`).
That follower can then form a majority without the master. A replica that is down is reached by nobody, so one bad follower still deposes no master.

## Test

`TestMasterThatCallsCannotReachHandsOverThoughItHearsOnlyABareMajority` and `TestOneFollowersComplaintDeposesNobodyWhileOthersAreDown`.

## Cost

None.

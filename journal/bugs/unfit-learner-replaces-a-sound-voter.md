# A learner that was in doubt, or whose store was stuck, took a sound voter's place

## How it showed

Independent testing noted it from the code, and a scripted cell confirmed both cases. `member remove` swapped such a learner in, so the cell had one sound voter fewer than before,
and the operator was told to stop the sound one.

## Cause

A learner was ready if it answered, was proven, and had nearly the whole log. All of that holds of a replica in doubt, and for a while of one whose log is full.

## Fix

Its last reply to a heartbeat must also say that it is neither in doubt nor backlogged, and a master that has had no such reply waits for one.
A learner whose store is stuck now says so in its status.

A store shows as stuck only once the log is full, as at any replica. One that has only just stopped is not noticed.

## Test

`TestLearnerThatCouldNotServeGetsNoVote` and `TestNewMasterGivesNoVoteToALearnerWhoseHealthItHasNotHeard`.

## Cost

`member add`, and the removal that follows it, wait while the newcomer is in doubt or its disk is far behind.

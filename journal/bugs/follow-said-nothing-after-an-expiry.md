# A Follow that began after an expiry said nothing

## How it showed

An independent test of the recipes began each kind of `Follow` in an outage that had outlasted the session. None yielded anything in 20 s.

## Cause

`InEachSession` waited for a new session before it reported anything. So did Python.

## Fix

Both wait two seconds, which covers a recovery in a sound cell, and then report the expiry. To report it at once would fail an idle gRPC channel's first call for no reason.

## Test

`TestFollowThatBeginsAfterAnExpirySaysSo` and `test_a_follower_that_begins_after_an_expiry_says_so`.

## Cost

None.

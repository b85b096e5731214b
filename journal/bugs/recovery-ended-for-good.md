# What should have recovered ended for good

## How it showed

Independent tests of the Python client and of the command line found three cases after an expiry. Six of eight `follow` loops ended with `LimitExceeded`. `Candidate.run` ended with an `OSError` when no descriptor was free. And `bastion join` left its group and exited 0, because its reader had gone.

## Cause

The cell still counted the old session's interests, and the loop let the watcher's error out. Recovery tried again only after the package's own errors. `join` took a failed print for the end of its job.

## Fix

As in Go, a loop that can have no watch reads and tries again at each renewal. A want of descriptors is `LimitExceeded`. `join` warns and stays.

## Test

`test_a_follower_outlasts_a_quota_that_refuses_its_watch`, `test_recovery_outlasts_a_want_of_descriptors` and `TestJoinStaysThoughItCannotPrint`.

## Cost

None.

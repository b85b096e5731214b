# A release that ended with its session said that it had had no effect

## How it showed

Found by independent testing of the real programs. A release arrived, its answer did not, and the session expired. The next holder had the lock at once, with no lock-delay.
But `Release` failed with a plain `ErrExpired`, which means that the call had no effect.

## Cause

Only writes and quotas were reported as of unknown outcome when a session ended with them unanswered.

## Fix

In both clients, a release that was sent is reported as of unknown outcome too. The error is still `ErrExpired` or `ErrClosed` as well.

## Test

`TestReleaseThatEndsWithItsSessionIsInDoubtIfItWasSent`, and `test_a_release_that_ends_with_its_session_is_in_doubt` in Python.

## Cost

None.

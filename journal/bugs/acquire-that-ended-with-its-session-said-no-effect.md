# An `Acquire` that ended with its session said that it had no effect

## How it showed

Found by independent testing of the real programs. A waiter with a lock-delay was cut off, was granted the lock, and expired.
Its call failed with plain `ErrExpired`, or `Expired` in Python, while its lock-delay kept others out.

## Cause

[An earlier fix](results-that-were-not-the-real-ones.md) covered the end of the context, and not the end of the session.

## Fix

If the claim had been sent, `ErrExpired` and `ErrClosed` are `ErrUnknownOutcome` too. So they are if `CreateIfAbsent` may have made the file.
In Python the exception is both `Expired` or `Closed`, and `UnknownOutcome`.

## Test

`TestAnAcquireThatEndsWithItsSessionSaysWhetherItsClaimWasSent` and `test_a_claim_that_ends_with_its_session_is_in_doubt_if_it_was_sent`.

## Cost

A caller that tests for an unknown outcome before it tests for expiry now takes the first branch.

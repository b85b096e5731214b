# A used ticket was granted without its lock-delay

## How it showed

An independent test of the gateway sent an `Acquire` with an earlier one's ticket and a longer lock-delay. It got the earlier grant, and no error.

## Cause

Once the lane has moved on, the fingerprint is gone. The gateway then compared only the claim's path and mode.

## Fix

The answer to an `Await` has the claim's lock-delay, and the gateway compares that too. With an older master it cannot.

## Test

`TestAUsedTicketGetsNoGrantWithAnotherLockDelay`.

## Cost

A few bytes in each such answer.

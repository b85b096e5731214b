# A guardian that had fallen behind kept the lock for ever with its job stopped

## How it showed

An independent review ran 32 tests of `bastion lock` at once on two busy processors. Some jobs never started, although their sessions were safe, and SIGTERM did nothing.
Given 150 expired leases and then a good one, the guardian of a job with 1,000 threads took 12.6 s to pass on the next signal.

## Cause

The guardian took one lease at a time, and stopped the job again for each that had expired. If that took longer than the time between renewals, every lease had expired
by the time that it was read. Signals waited in the same queue. The watchdog was no help, since it is not armed while the job is stopped.

## Fix

The guardian reads ahead, and enforces only the last of the leases that are waiting. It remembers a jeopardy that it passed over, since the holder may have stopped the job then.

## Test

`TestGuardianThatHasFallenBehindGoesToTheLatestLease` in `internal/ops/guard`. The case of 150 leases now takes 26 ms.

## Cost

None.

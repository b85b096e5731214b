# After a restart, claims in their lock-delay were charged to nobody

## How it showed

It was known from the way that claims were weighed, and a test showed it. A principal takes its share of session memory in locks with a lock-delay, and lets its sessions expire.
If a replica that has since restarted, or installed a snapshot, becomes master, the principal can take a share of what is left too, until the lock-delays end.

## Cause

Such a claim has outlived its session, and only the session's record named the principal. Read back, the claim counted for the cell alone.

## Fix

From cell version 3 its record has a hash of the principal's name: 64 bits of SHA-256. That fits in what a claim already weighs, where the name would have added an eighth.

The hash is saved only if the lock-delay began at that version. A replica that restarted before the raise does not know it for older claims, and audits compare the records.
Those claims end within a minute.

## Test

`TestAClaimInItsLockDelayIsChargedToItsPrincipalAfterARestart` in `core/state`. `TestAClaimInItsLockDelayIsChargedAfterARestartAtVersionTwo` is expected to fail.

The first fails if the hash is not saved, or not read back. It used to pass if a restarted replica left the hash out of the claim's record, which would make audits differ:
its lock has no file, so no audit reached it. It now compares those records too, and fails then.

## Cost

A claim's record has one more field in cell version 3, of 9 bytes, and only in its lock-delay.

# A write waited for a silent cacher for as long as masters kept changing

## How it showed

Found by an independent review.

A client that cached a file died, and the master was replaced every second or so. A write to the file waited until that stopped.

## Cause

A declared wait (F5) serves only the next master. That one declared it afresh, which stood for a whole cache lease from then.

## Fix

A master that has inherited a wait declares how much is left of it, as soon as the change has come again (`master/wait.go`). It must not do so
before, since until then it may let the name into caches without a word in the log. `model/cache.pml` checked both.
[A later fix](brief-master-restarts-the-wait-for-a-cacher.md) has it declare the rest at once.

An independent review then carried over the wait of a revocation too. A successor looked for a pending revocation only while the list itself
had a pending write, so it would have let the principal cache during the wait. It now also looks while it has any that it inherited.
The model checks that with `REVOCATION=1`. A cell at version 2 declares no revocation, since the successor may be of an earlier release.

## Test

The script `failover_wait_often`, and `TestCellAtVersionTwoLogsNoRestOfAWait`. For revocations, `failover_wait_revocation`,
`TestRevocationEndsThoughMastersKeepChanging`, `TestNoRevokedRightOutlivesFailovers` and `TestCellAtVersionTwoDeclaresNoRevocation`.

## Cost

A new field in log entries, from cell version 3. A cell at an earlier version still starts the wait again. So does a master that follows one
which committed no declaration, or that has just caught up from a snapshot.
A principal whose revocation was inherited caches nothing under that list until a second after it is applied.

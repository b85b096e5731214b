# `bastion lock -w` said that a lock was busy, though it had been granted that lock

## How it showed

Independent testing of the real programs found it. The waiter was cut off, and the holder released the lock before the wait ran out. The command exited 1, "is locked", in 3 runs of 3. A script would take it that another machine was doing the job.

## Cause

When the wait ran out in a session that was still safe, the command repeated the answer to its first try. A session stays safe through up to a lease of silence.

## Fix

When the wait runs out, the command withdraws its claim and tries once more. It says busy only if the cell does, runs the job if the lock is free, and exits 3 if there is no answer.

## Test

`TestLockThatWaitsIsNotCalledBusyOnAnOldAnswer`.

## Cost

One more request. In an outage the command can end up to `--timeout` after its wait, or start its job that late.

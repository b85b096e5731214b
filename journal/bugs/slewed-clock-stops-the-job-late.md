# A slewed clock would have stopped a job after its lease had ended

## How it showed

It was found by reading, once leases were [counted on a clock that is not slewed](wait-for-the-cpu-moves-the-clock-ahead.md). With the other clocks 10% slow, `bastion lock` would
have stopped its job 0.2 s after the end of a 12 s lease, and 12 s after the end of the longest.

## Cause

The guardian's deadlines are on `CLOCK_BOOTTIME`, which a time daemon slews. The kernel has no timer on the raw clock.

## Fix

The job must be stopped or dead when that clock shows nine tenths of the lease. The guardian begins to stop it as long before that as it did before the lease's end.
Taking the tenth out of that margin would pause a job a little later, but on a busy machine would kill it more often.

## Test

`TestDeadlinesHoldOnASlowClock` and `TestJobRunsForHalfOfEvenAShortLease` in `internal/ops/guard`. No real clock was slewed.

## Cost

When the cell is silent, a job is paused a tenth of its lease sooner: 9.8 s after the last renewal of a 12 s lease, and 1.95 s after that of a 3 s one. Renewals come six times in each lease.
A job that ends in the last tenth counts as having ended in doubt.

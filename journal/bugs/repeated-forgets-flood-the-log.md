# Repeated Forgets flooded the log

## How it showed

Found by an independent review.

A principal with no rights, and a quota of one write a second, forgot one interest 1,900 times in each frame. A follower wrote 105 MiB a second.

## Cause

The master logged a removal if the interest was still in the state, which it was until the first removal had been applied. Interests and their removals also did not wait for room on the disks.

## Fix

The master does not log a removal that is already on its way. A new interest spends the disks' allowance for itself and for its removal,
and goes at a low rate once half of that is spent.

## Test

`TestAnInterestIsRemovedInTheLogOnlyOnce` and `TestInterestsWaitForTheDisksToo` in `core/master`.

## Cost

While the disks are behind, caches fill more slowly.

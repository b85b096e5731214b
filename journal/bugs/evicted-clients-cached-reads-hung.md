# An evicted client's cached reads hung

## How it showed

In an independent test of the caches, an evicted Go client's read of a cached name waited out its deadline, while `Fetch` was answered.

## Cause

A read during a lapse waits for the renewal, so that a late cell is not sent more. An evicted session gets none. Python does not wait.

## Fix

It waits until 3 s after the lapse, and then asks the master.

## Test

`TestACachedReadAsksTheMasterIfNoRenewalComes`.

## Cost

A cell whose renewals are over 3 s late gets those reads too.

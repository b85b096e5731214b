# The runbook's restore dropped `--require-proof`

## How it showed

Independent testing noted it from reading, and a test then showed it. A cell that was founded with `--require-proof` or `--grow-to` came back from a restore or a salvage without it, and so without its protection from former members' disks.

## Cause

The runbook told the operator to add the flag to `init`, and its `restore_all` had no place for it.

## Fix

The runbook's settings have `PLAN`, which both commands are given.

## Test

`TestRestoredCellIsFoundedWithTheSamePlan`.

## Cost

None.

# The runbook's salvage passed over a directory that the runbook had set aside

## How it showed

Found by an independent test of the operator's tools. One replica of three was behind, one lost its disk, and "Replace a disk" had been run for the third.
The salvage exited 0 without an acknowledged write, which that third machine still had in `bad.N`.

## Cause

`salvage_all` listed only the cell's directory and its quarantine.

## Fix

It also takes each `bad.*` whose label names this cell, and its quarantine.

## Test

`TestRunbookSalvagesWhatItSetAsideOfThisCell`.

## Cost

A salvage reads more copies.

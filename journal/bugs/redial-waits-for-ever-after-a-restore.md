# Redial waited for ever after a restore

## How it showed

An independent review found that if only a minority of a client's addresses lead to a restored cell, and the rest are dead, `Redial` and `election.Lead` wait until their context ends.

## Cause

A minority that lead to another cell is no reason to give up, since the client's own cell may only be down, and those addresses reused.

## Fix

The runbook names a restored cell by the old name, a dot and a rising number, and has the old cell stopped for good first. So one given address that leads to a cell with such a name is
enough, after a round in which no server of the old cell has answered. The Python client does the same.
For any other name the majority is still needed, because nothing tells that case from an outage.

## Test

`TestRedialSaysThatItsCellHasBeenRestoredThoughOnlyOneAddressLeadsThere`, `TestWhichCellsAreRestorationsOfAnother` and `test_one_address_of_a_restoration_is_a_reason_to_give_up`.
`TestRedialWaitsForItsOwnCell` guards what the fix must not break.

## Cost

If a trial restore named `prod.1` is run at one of the addresses of `prod`, then during an outage of `prod` `Redial` fails and does not wait.

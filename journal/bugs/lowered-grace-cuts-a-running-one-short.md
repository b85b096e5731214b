# A successor with a lower `--grace` cut a running grace period short

## How it showed

Found by an independent review.

A holder's proxy hung, and the mastership was handed to a replica with `--grace 5s`. The lock moved after 19 s, though the holder had been promised 57 s.

## Cause

A master committed its own lengths as soon as the longer *leases* of earlier masters had ended. The grace periods that follow those were then counted with the new length.

## Fix

It lowers the grace period separately, once the longest possible session lease and the old grace period have passed (`sessionTable.shorterLengths`).

## Test

The script `handover_shorter_grace`. The simulator's oracle now holds a master to the grace period that a session was granted.

## Cost

A lower `--grace` takes effect after two minutes and the old grace period under one master.

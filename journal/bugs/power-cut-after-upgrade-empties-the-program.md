# A power cut soon after an upgrade left every machine with an empty program

## How it showed

Found by an independent review.

Five seconds after the runbook's upgrade, all five machines lost power. On each the program was an empty file, and the cell did not come back.

## Cause

The runbook unpacked the program over the old one, and synced nothing. It sent units, certificates and settings in the same way.

## Fix

Each file is unpacked beside its place, synced and renamed, and then its folder is synced. So are new folders, and the link that enables a unit.

## Test

`TestRunbookLeavesNothingThatAPowerCutCouldEmpty`.

## Cost

A few syncs for each machine. The machines need a `sync` that takes file names, as that of coreutils does.

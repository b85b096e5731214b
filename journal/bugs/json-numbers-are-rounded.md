# Readers of JSON rounded the numbers of a cell of incarnation 32 or more

## How it showed

Found by reading the code. After `restore --incarnation 32`, `--json` printed generations and sequencers' numbers above 2^53. A reader that keeps numbers as doubles, as JavaScript and jq's arithmetic do, takes neighbours for equal.

## Cause

The incarnation is the top of every revision and epoch, from bit 48.

## Fix

The command line prints an integer of 2^53 or more as a string, as RFC 7493 advises. The gateway and the status page already print such fields as strings.
To refuse those incarnations would have left some backups impossible to restore.

## Test

The script `backup` in `cmd/bastion`.

## Cost

In such a cell, a program that reads these fields must accept a string. Nothing changes below incarnation 32, but for a quota that is set as high as 2^53.

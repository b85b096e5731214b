# `bastion ls` of a huge directory failed across a failover

## How it showed

Found by an independent review, and then reproduced. If the directory changed and the master lost the version of the first page, `ls` exited with 1, which means a definite no.

## Cause

A new master has no earlier versions of a listing. `List`, `Entries` and `GET` then start again, but `ls` did not.

## Fix

It starts again, and like `List` gives up after eight attempts.

## Test

`TestReadDirectoryStartsAgainIfTheMasterLosesItsVersion`.

## Cost

None.

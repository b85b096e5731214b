# A lock that was refused had created its file

## How it showed

[Independent testing](../runs/testing-clients-847fe01.md) of the real programs found it. Under a quota of two writes a second, `bastion lock` of a new name failed with `ErrLimit`, which says that nothing was done, and yet the file was there. Under a quota of one it could never lock a new name.

## Cause

With `CreateIfAbsent` the Go client made three changes: a claim, the file, and the claim again.

## Fix

It sends one claim that creates the file, as the Python client and the gateway already did. Every cell version has that. All six locks of the first case are now granted.

`election.Campaign` is still two changes, a directory and a claim, as its documentation says, and a quota can refuse either. `election.Lead` tries them again.

## Test

`TestLockOfANewFileIsOneChange`.

## Cost

None.

# A used cell was in the repository

## How it showed

Found by an independent test of the quick start. In a new clone `bastion dev` ran a cell that had files, with the same id in every clone.

## Cause

`ba52821c` added `bastion-dev/`, the default folder, which was not ignored.

## Fix

It is removed, and ignored at any depth.

## Test

`TestNoCellIsInTheRepository`.

## Cost

Whoever has data there must move it before pulling, as the changelog says.

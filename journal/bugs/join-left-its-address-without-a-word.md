# `join` and `elect` left their address behind without a word

## How it showed

Independent testing noted it from reading, and a test then showed it. `bastion join`, or `bastion elect` without a command, was interrupted while the cell could not answer.
It exited 0 and said nothing, though its address stayed listed until its session expired.

## Cause

Both closed their session as a command does that holds nothing, and ignored the result.

## Fix

They now warn, as `bastion lock` does when it cannot confirm a release. As there, the exit status is unchanged: the command has done what it was asked, and the lease removes the address.

## Test

`TestAnAddressThatCouldNotBeWithdrawnIsReported`.

## Cost

None.

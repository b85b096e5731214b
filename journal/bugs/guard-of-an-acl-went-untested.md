# The Go client dropped some `IfACLGeneration` guards

## How it showed

Two independent tests of the real programs found it. A change with `IfACLGeneration(0)` was made unguarded, and so was one with a stale guard followed by a good one. Either could overwrite a newer ACL.

## Cause

On the wire 0 means that there is no guard. And the check for a guard that replaces another covered only `IfGeneration` and `IfHeld`.

## Fix

`Commit` refuses both with `ErrInvalid`. The Python client already refused 0.

## Test

`TestNoGuardOfAnACLGoesUntested`.

## Cost

A program that passed 0 to mean no guard must leave the option out, as `bastion acl set` now does.

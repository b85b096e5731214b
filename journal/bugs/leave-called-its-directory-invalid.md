# Leave called its own directory invalid

## How it showed

An independent test of the recipes registered in `/g/`. After an expiry, `Leave` left but failed with `ErrInvalid`.

## Cause

The member's file was named without the slash, but the directory was watched with it.

## Fix

`Register` keeps the directory without it.

## Test

`TestLeaveTakesADirectoryThatEndsInASlash`.

## Cost

None.

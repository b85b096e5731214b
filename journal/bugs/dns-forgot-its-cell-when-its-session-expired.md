# `bastion dns` forgot where its cell was when its session expired

## How it showed

Independent testing of the real programs found it. The replica in `--cell` had died, and the server had moved to another. After a pause of 20 s its session expired, and it answered SERVFAIL from then on.

## Cause

It opened each session with `Dial`, which knows only the given addresses. For the same reason it would have taken any one cell that it found there for its own.

## Fix

It uses `Redial`. It falls back on `Dial` only if that says that the given addresses now lead to another cell, so it still follows a restore.

## Test

`TestNextSessionIsOpenedWithoutTheAddressThatWasGiven`.

## Cost

None.

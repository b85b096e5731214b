# DNS said NXDOMAIN for directories whose names need escapes

## How it showed

Found by independent testing of the real programs. Groups named `v1.2`, `a@b`, `a b` and `é` were never found.

## Cause

The DNS library gives labels as a zone file writes them, with backslashes, and they were compared with the names of nodes as they were.

## Fix

A label is turned back into its bytes before it is looked for.

## Test

`TestNamesThatNeedEscapesAreFound`.

## Cost

None.

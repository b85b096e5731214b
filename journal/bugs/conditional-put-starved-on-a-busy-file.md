# A `PUT` with `If-Match: *` timed out on a busy file

## How it showed

Found by independent testing of the real programs. With replicas 1 ms apart and 1,700 writes a second to the file, 7 of 8 such requests failed after 10 s.
`DELETE`, and `If-None-Match` with an old tag, were the same.

## Cause

Every conditional change was guarded by the generation that it had just read, so it needed two round trips with no other write.

## Fix

If the conditions hold for every later generation of the file, the change is guarded by the file's instance.
A request that names a generation in `If-Match`, or one still to come in `If-None-Match`, is guarded as before.

## Test

`TestAConditionThatNoWriteCanUndoDoesNotStarve`.

## Cost

None.

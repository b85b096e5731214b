# A `PUT` with `If-Match: *` timed out on a busy file

## How it showed

Found by independent testing of the real programs. With replicas 1 ms apart and 1,700 writes a second to the file, 7 of 8 such requests failed after 10 s.
`DELETE`, and `If-None-Match` with an old tag, were the same.

## Cause

Every conditional change was guarded by the generation that it had just read, so it needed two round trips with no other write.

## Fix

If the conditions hold for every later generation of the file, the change is guarded by the file's instance.
A request that names a generation in `If-Match`, or one still to come in `If-None-Match`, is guarded as before.

Independent testing then starved a request with `If-None-Match: "99999999999999999"`. Now, once a try has lost to another write, a tag that is 2^40 or more above that write's generation counts as out of reach.
The first try cannot assume so, because an idle file's generation may be far behind the cell's revision, above all after a restore.

A nearer tag still starves, and is a known issue. A smaller margin would risk a wrong answer, and the cell has no guard for "any generation but this".

## Test

`TestAConditionThatNoWriteCanUndoDoesNotStarve` and `TestATagThatIsOutOfReachDoesNotStarve`. `TestATagThatAFileCouldSoonHaveDoesNotStarve` is expected to fail.

## Cost

None.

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

## Still open

A nearer tag still starves, unless the cell's revision soon passes it, and is a known issue. The cell has no guard for "any generation but this", and a new guard needs a new cell version.

We tried counting every tag as out of reach once a try has lost. That ended the starving, but a `PUT` then replaced a file that had reached its tag. When the second try is sent, the HTTP port has seen the same in both cases,
and nothing bounds how many revisions are drawn before that try lands. So it cannot safely drop the guard by itself.

Two other ways were considered, and not built:

- To take the generation from the refusal would save one of the two round trips. A file that is written without a pause would still change within the other.
- The master could choose the generation as it proposes the change, which needs no new guard. But it would have to hold back the file's other writes until those in the log had been applied, and so change how every write is scheduled.

## Test

`TestAConditionThatNoWriteCanUndoDoesNotStarve` and `TestATagThatIsOutOfReachDoesNotStarve`. `TestATagThatAFileCouldSoonHaveDoesNotStarve` is expected to fail.
`TestATagThatAFileReachesAfterALostTryStillGuards` shows the wrong answer of the fix that failed.

## Cost

None.

## A later idea

A `PUT` that has lost to another write could be answered as if it had come just before that one. But a feed would lack it, and the other write may have been a compare-and-swap. It was not built.

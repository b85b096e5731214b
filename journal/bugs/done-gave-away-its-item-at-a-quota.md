# At a busy quota, a Done whose own step conflicted gave its item away

## How it showed

An independent test used up a principal's writes, and called `done` with a stale guard of its own. The item was put back, though nobody had rewritten it.

## Cause

After a conflict, `Done` asked whether the item had changed by a commit of one check. A quota counts that as a write, and any error released the item.

## Fix

It asks by a commit that deletes the item twice, the first time under the guard. That always fails, its error tells whether the guard held, and no quota refuses it. A read would not do, since it fails in jeopardy.

## Test

`TestAConflictOfTheCallersOwnKeepsTheItemAtAQuotaOfWrites`, and its namesake in `test_coord.py`.

## Cost

None.

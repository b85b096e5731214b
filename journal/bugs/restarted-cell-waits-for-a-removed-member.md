# A cell that restarted waited for a member that had been removed

## How it showed

Found by an independent review.

`member remove` succeeded, and the replica was taken away for good. Just then the other five lost power. They came back, and all waited for the removed one.

## Cause

The commit index is never saved, so only a flushed store records that a change of membership was committed. The master answered as soon as it had applied the change.

## Fix

Each follower says in its replies to heartbeats how far its flushed store has the changes of membership. `member add` and `member remove` succeed only once a majority of the voters have
the last change. Any majority that restarts then includes one, which tells the rest. A command that is repeated waits too, before it says that there is no such member.

## Test

`TestRemovalIsNotAcknowledgedBeforeItIsFlushed`, `TestRemovalIsDurableOnlyOnceAMajorityHaveFlushedIt`.

## Cost

The two commands take as long again as a flush. The peer protocol has a new field. A follower of an older release does not send it, and is not waited for.

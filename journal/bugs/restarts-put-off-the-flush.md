# A replica that kept restarting had more to replay each time, and the cell waited for it

## How it showed

In [independent testing on an overloaded machine](../runs/recorded-check-041e005.md), a replica was elected just after its restart, and calls got through only 4 to 7 s later.
[With a whole cell and its clients on one core](../runs/waits-on-an-overloaded-machine.md), the same seed (140019) kept calls waiting for 19 s.

## Cause

A new master serves only once it has applied its whole log, and after a restart that means all that its store had not flushed. To bound that, a store is [flushed after 30 s](../witness.md) if it has not flushed itself.
But the 30 s were counted from the start of the process. A replica whose runs were all shorter never flushed, until one run saved enough bytes or the log reached its bound.

In a trace, replicas replayed the whole log of a cell that was 140 s old. That took about 1 s of CPU, and 8 s when the replica got an eighth of a core.
On a sound machine it takes a longer series of restarts: at full size an hour's audits alone take 5 s to apply.

## Fix

The log that a start has replayed counts toward the 30 s. Its length in time is known from its audits, of which there are five a second.

In three runs of seed 140019 on one core, the longest wait after an outage was then 2.9 to 3.3 s, and the longest replay took 0.5 s of CPU. Without the fix the waits were 8.4 and 19 s, and at `847fe015` they were 4.7 and 6.5 s.

A master still has to replay up to 30 s of log, and is not replaced while it does. On a starved machine that can take seconds.

## Test

`TestStoreIsFlushedThoughItsReplicaKeepsRestarting`.

## Cost

A replica's first flush after a start comes sooner, by the time of log that it has replayed. No format or message has changed.

# ZooKeeper's watches slept, or lied, around a change of rights

## How it showed

Found by three independent tests. A watch missed a change while its right was withdrawn. A reconnection called a live node deleted, or dropped a recursive watch in silence.

## Cause

The master left out hidden events, and said nothing of changes of rights. `setWatches` took `NoAuth` for absence.

## Fix

Rule Z6, in `internal/core/zk/rights.go`. Changes of rights travel with the events, and replies wait for them. A lost right closes the connection. A watch that is set again without its right is kept, and judged when the right returns.

A one-time watch whose event ZooKeeper's own ACL hides is still spent in silence. To fire it was tried, and `TestSameAnswersAsZooKeeper` showed that ZooKeeper does not.

[Two cases were left](blind-zookeeper-watches-slept.md) at first.

## Test

`TestFeedsAndWatchesUnderRandomChangesOfRights`, with a mutant for each part, and `TestARightThatIsGivenDisturbsNoWatchOfAnotherNode`.

## Cost

A principal that left any list lost all of its connections that had watches. That was [narrowed later](any-list-disconnected-zookeeper-watchers.md).

# A feed skipped changes below a ZooKeeper node

## How it showed

Found by two independent tests. After `acl set` on a ZooKeeper node, a mirror went on showing an old leader.

## Cause

A feed is told `MISSED` when a directory becomes visible or invisible. It went by the Stat, and a ZooKeeper node's is a file's.

## Fix

The record marks a ZooKeeper node that has children.

## Test

`TestAFeedSaysWhenAZooKeeperNodesChildrenComeOrGo` and `TestFeedsAndWatchesUnderRandomChangesOfRights`.

## Cost

Such a subscriber reads its subtree again.

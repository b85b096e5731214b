# ZooKeeper's reads showed a state that never was

## How it showed

Found by an independent test of ZooKeeper's port. A `multiRead` showed half of a `multi` in 19 to 47% of its answers, and about half of the counts of a tree of 8,001 nodes were off by one.

## Cause

The master ends a call at 128 KiB, or at contents that are on disk, and the front asked for the rest at a later zxid. Pages were joined by their Stats, which counts and `getEphemerals` lack.

## Fix

Each later call says at which zxid it has the earlier parts. For pages, the master looks through its record of events, and says which names have come to those parts or gone from them.
A `multiRead` whose results differ in zxid is asked again as a whole, and is sent only the data that has changed. That has just been written, and so is in memory.

That alone starved a `multiRead` of which over 1 MiB changed in each round trip: beside four writers, five of five reads of 4 MB timed out. So from its third try a call may bring as much as it replaces, [up to 3 MiB](busy-multiread-held-up-a-proxys-link.md),
and listings of one page are given again, since to amend each of hundreds took too much work.

Two other designs were considered, and not built. To begin again whenever the zxids differ starves every large read in a busy cell. To keep a snapshot for each reader gives the master state that callers can enlarge.

## Test

`internal/core/zk/pages_test.go` changes the nodes before every call. Its listing and `getEphemerals` are of 3.6 MB.

## Cost

A `multiRead` in parts takes one more round trip if any node changes meanwhile. One call may do 16 times the work that it could, and is charged for it. A master of `10c139ec` gives no such help, so there a busy read can end in `OperationTimeout`.

# A snapshot that fills a narrow link's queue gets its sender replaced

## How it showed

Found by [independent testing of the real programs](../runs/testing-consensus-fixes.md). Every replica had the same narrow uplink, behind a router with a plain queue. A minority came back and needed a snapshot,
while clients made at most five small writes a second. The master "fell silent" and was replaced every 4 to 30 s, and each new master began the snapshot again.

| replicas | link, queue | state | time to catch up | the link needed | elections |
|---|---|---|---|---|---|
| 5 | 10 Mbit/s, 500 ms | 30 MB | over 150 s | 48 s | 10 |
| 3 | 5 Mbit/s, 1 s | 15 MB | 65 s | 24 s | 3 |
| 3 | 10 Mbit/s, 400 ms | 60 MB | 97 s | 48 s | 2 |

It showed in about half of the runs with queues of 400 ms or more, mostly with CUBIC and a few times with BBR, and in none of four with 100 to 200 ms. The release 847fe015 has it too.
Nothing was lost, but the cell had no spare replica meanwhile. Writes stopped for at most 4.8 s, except once for 8.3 s at 2 Mbit/s behind a queue of 2 s.

## Cause

This is inferred, since no packets were captured. A snapshot is limited only to 256 MiB a second, so TCP fills the queue. A heartbeat is dropped, and is resent only after a timeout that the queue has lengthened.
Where routers sent small packets first, no master fell silent in 15 runs.

Also, when two followers are behind, the first to install its snapshot can complete a majority that complains of slow pings. The master resigns, and the other's snapshot is thrown away.

## Fix

This bug is open.

## Test

`TestKnownIssueSnapshotOverflowsANarrowLinksQueue` is expected to fail. It shows the overflow on a model of the link, and not the election.

## Cost

None.

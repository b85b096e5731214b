# An ordered feed of changes

## The problem

A controller that follows a tree needed a watch for each name, failed past 65,536, saw changes merged, and made every writer wait for it.
P14 asks for every change once and in order. [The design as built](../internal/core/master/feed/README.md) is beside the code.

## Choices

Only the chosen options were built. The others were set aside by argument, and have no numbers.

| question | chosen | set aside, and why |
|---|---|---|
| push or pull | Long polls that carry a revision. They reuse the resending of calls, the outbox, the pools and the pacer. | Subscriptions with credit: state in the master, proxy and client to rebuild at each failover, and a queue for each slow subscriber. Pull costs a request for each page, and a change can wait one round trip for the next poll. |
| the record | Bytes in blocks that are used again, with contents. | Adding to the listings' record: it holds pointers, allocates for each change, and has no contents. Without contents a subscriber reads each file, and sees only its latest. |
| a subtree at one revision | Pages of the present, each with the changes since the last. | Undoing changes back to the first page's revision: that needs old contents, and a record that lasts as long as the slowest reader. The price is that the client holds the whole subtree. |
| rights | The master filters for each principal, and proxies share within one. | Sending proxies every change with its ACL: they know no lists, and a stolen one would see everything. The price is one call for each principal at each proxy. |
| a list changes | `MISSED`, but only for the principals that joined or left. | Keeping old lists. |
| contents on disk | The client reads them by ordinary reads, between pages. | Parking a page for thousands of fetches, during which its revision would go stale. |

`ReadTree` first returned a sorted slice. To sort a million paths between the last page and the first poll only uses up the record, so `Tree.All` sorts instead.

The pages were first a repeated field of `Reply`. That made every reply 32 bytes larger in memory, those that lanes remember too, and `TestWeightsCoverWhatIsHeld` failed. Behind a pointer they cost 16.

## What it costs a cell with no subscriber

`BenchmarkRecordForFeeds`, for each change at each replica, with no allocation once the record is full:

| the file is readable by | 100 bytes | 1,000 bytes |
|---|---|---|
| administrators only | 0.10 µs | 0.19 µs |
| a list, four levels down | 0.31 µs | 0.45 µs |

The second row was 1.2 µs while the directories were looked up both before and after a plain write, which a profile at scale 0.25 put at 2 to 3% of the coordinator.
One lookup made it 0.68 µs, and `dirReaders` 0.31, though on a quieter machine: the first row went from 0.15 to 0.10 unchanged. The record also takes up to 64 MiB.

## Under load

`lab/cmd/feed-load` ran 100 subscribers to 10,000 files of 100 bytes for 8 s: five replicas and two proxies, or five etcd 3.7.4 members with their defaults.
**Servers and clients all shared two cores** of a busy machine, and those were saturated or nearly so. So the delays say more of CPU than of the protocol, and each row is one run.
No run missed or repeated a change.

| writes a second | p99 delay | etcd's | servers' CPU | etcd's |
|---|---|---|---|---|
| 500 | 54 ms | 300 ms | 10.3 s | 10.3 s |
| 2,000 | 179 ms | 5.9 s | 10.7 s | 12.8 s |
| 10,000 | 7.2 s; 10.9 s in another run | 29 s | 18.8 s; 23.9 s | 49.2 s |

At low rates the servers' time follows the number of entries, and not the feed: with one subscriber and 500 writes a second they took 12.8 s, and the p99 was 18 ms.

- With the master killed at 2,000 writes a second, the p99 was 118 ms and the longest delay 218 ms.
- With a million names, four subscribers, 10,000 writes a second and the master killed, none was missed. The four had read the subtree after 23 s, and the p99 was 5.7 s. Why was not looked into.
- Two clients read 100,000 files of 1,000 bytes, most of them from disk, in 13 s.

The mark itself, with 100 subscribers to a million names on enough cores, has not been run.

A decoder that put a page's changes in blocks took 0.44 to 0.47 µs for each, and the generated one 0.50 to 0.58. Nothing showed under load, so it was removed.
It is in `146f34ed`. The row for 2,000 and the slower run at 10,000 had it.

## Left to do

- Pages of nodes are not shared, so each `ReadTree` costs the master its own scan, on the coordinator and within the principal's budget of time.
- A node that one transaction makes and deletes gives no change. ZooKeeper's watches will need one, and replies merged with the feed by revision. The record is in memory only, so it can change freely.
- The gateway, Python and the torture test have no feeds.

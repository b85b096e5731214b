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

`BenchmarkRecordForFeeds`, which `BenchmarkKinds` has since replaced, for each change at each replica, with no allocation once the record is full:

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
- With a million names, four subscribers, 10,000 writes a second and the master killed, none was missed. The four had read the subtree after 23 s, and the p99 was 5.7 s. See below.
- Two clients read 100,000 files of 1,000 bytes, most of them from disk, in 13 s.

A decoder that put a page's changes in blocks took 0.44 to 0.47 µs for each, and the generated one 0.50 to 0.58. Nothing showed under load, so it was removed.
It is in `146f34ed`. The row for 2,000 and the slower run at 10,000 had it.

## At full size

`feed-load -names 1000000 -readers 8 -duration 15s`, at `07eb6fed`, on 32 cores that were shared with work of a lower priority.
It had 100 subscribers and 10,000 writes a second, and killed the master half way. It is one run, in the clear.
Eight subscribers read the subtree before the writes began, and the others followed from that revision. Neither system missed any of 15 million deliveries.

| | Bastion | etcd |
|---|---|---|
| p50 delay | 5.5 ms | 24 s |
| p99 | 21 ms | 41 s |
| longest | 62 ms | 46 s |
| p99 of the writes that were due in the first third | 20 ms | 17 s |
| servers' CPU, proxies included | 84.3 s | 168.4 s |
| clients' CPU | 90.5 s | 84.8 s |
| servers' memory at the end | 4.9 GiB | 2.6 GiB |
| eight readings at once: time, servers' CPU, clients' | 4.8 s, 9.0 s, 44 s | 7.4 s, 27 s, 5.5 s |

- The delay is far under half of etcd's. But etcd did not keep up: it took 59 s over 15 s of writes, and delays count from when a write was due. Its servers used only three cores, and what held it back was not found.
- The servers' CPU is 0.501 of etcd's, so on the mark and not under it. With the clients it is 0.69.
- Each follower took 0.57 of a core, the master 1.3, and a proxy 0.7, over half of that in system calls. So most of the cost is the writes, and not the feed.
- That is the likely cause of the 5.7 s above: five replicas take 3.6 cores for these writes, and had two. That run was not repeated.

An earlier run had all 100 read the subtree, 20 at a time. **It had not finished after 93 s**, when it was stopped. The machine's load average was 190, the master and proxies were mostly idle,
and the proxies several times went through a follower. The cause was not found. A Go client spends about 5 µs on each node.

## Sharing scans

Each page says what to ask for next, so readers that have had one page ask for the same next one, and a proxy can answer them all. They must only begin alike.
So a reader's first page is its own, and gives it a revision that it must reach. If there is more, it begins again with pages that may be a second old.
That costs a large subtree one page, and a small one nothing. To share only among those who ask within one round trip would catch few. To join a scan in the middle would need a reader that goes round.

Forty readers of 100,000 names took 23.9 s of the servers' CPU before, and 8.9 s after; the clients took 12.7 and 12.5. That is one run each, on three starved cores, and includes the servers' idling for 44 and 18 s.
A reader that falls a second behind the others goes on alone.

A connection with over 64 calls shared nothing, so a gateway's callers each cost the master a call. Now it shares a page if a copy for each of its calls would take 16 MiB at most.

## Memory

A page is a copy, and only the turn's work bounded them. While the outbox waited for evidence, turn after turn added more. They now draw on a pool until they leave, and a call that finds no room is refused and sent again.
A change's bytes also cost four times as much of the turn, as a node's did already.

`BenchmarkFloodOfFeeds` follows a file of 256 KiB, with each server told that it has 1 GiB. These are resident peaks, in one run of the three cases in turn, so each includes what the last left.

| one principal has | proxy, MiB | largest replica | another's longest write and delivery |
|---|---|---|---|
| 4,000 feeds that read | 476 | 276 | 277 ms |
| 32,000 calls on eight connections that never read | 641 | 377 | 117 ms |
| 2,000 gRPC streams that never read | 758 | 382 | 122 ms |

## Torture

Every session now follows and mirrors its room. Seeds 101 (120 s), 105 (70 s, Python) and 9000000 (60 s) had 209 faults, 24,815 checked reports of feeds and 12,695 views, and no breach of P14.

**But seed 101 broke P10, in the trial that makes every link 200 ms late, and that is not mended.** These are runs of `--seed 101 --duration 45s --trials slow_links`, on three cores, most of them two at a time:

| load | servers | longest wait | violations |
|---|---|---|---|
| as it is | `07eb6fed` | 8.2 s | 2 |
| as it is | `7154b58d`, before scans were shared | 11.6 s | 2 |
| no reading of all the rooms | `07eb6fed` | 8.1 s | 5 |
| nor any contents | `07eb6fed` | 8.3 s | 4 |
| no feed or mirror | `07eb6fed` | 4.8 s | 0 |

So feeds' calls bring it about, and not their bytes. The probes that waited were new clients and writers behind a silent cacher. The cause was not found, and the load stays as it is. [A review](runs/review-of-trees.md) later traced it to the first lease.

## Left to do

- A gateway's scans are not shared.
- Python copies a listing's tuple of entries at each change, and tooz decodes every name at each call. The cell sends only the changes.

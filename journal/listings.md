# Listings that cost what changed

## The problem

- At each change the master made, checked and encoded a whole listing for each proxy, which decoded it and compared it with the last. In `region` at 0.25 that was [a fifth of the master's loop](region-lab.md).
- Only a listing's first page was cached. With 20,000 members and 200 idle watchers the master sent 22 MB/s, and changes came up to 54 s late.
- Later pages came from a snapshot, which lasted until 8,192 nodes had come or gone anywhere. Thirty clients that listed a million all failed.

## The design

Every replica queues the last 16 MiB of nodes that came or went, and chains those of each directory (`state/recent.go`).
The master walks a chain back to the client's version. The client keeps the whole listing in a B-tree of packed leaves, which versions share.

| question | chosen | not chosen, and why |
|---|---|---|
| Who shortens a listing? | The master. Proxies pass changes through, and cache only first pages. | The proxies, as before: each would hold every large directory whole, and lose it at a failover. |
| How do pages make one moment's view? | Each comes with the changes since the last. The record need reach back only one round trip. | Snapshots are lost at a failover, and to take one is a write, which parallel readers may not make. Undoing the changes since the first page needs the record for the whole read; we keep that for plain pages. |
| How is a child removed? | By name, so the master needs no ranks. A caller could claim an old version to learn old names, so changes are given only while the right to read has stood. | By position, as before. |
| What checks the result? | The answer's CRC covers both versions and the changes. Each recorded change is sealed and chained. The client compares its length with the directory's sealed count. | A running sum of each directory's children, which costs memory for each directory and a hash for each name at every load. Not built. It would also catch a fault in the client's own tree that kept its length, as the old CRC of the whole first page did. |

## What it gained

On two cores of a busy machine, from `BenchmarkListing`, with the checksum and the encoding:

| the master's time | 484 children | a million |
|---|---|---|
| a plain page, as before | 118 µs | 650 ns a child; 230 once nodes were packed |
| a packed page | 45 µs | 400 ns a child; 95 once nodes were packed |
| one change | 0.8 µs | 1.4 µs |

Five replicas, on loopback, with a second principal writing beside. Each figure is of one run.

| | `b30bd03c`, 8 cores | 2 cores | 32 cores |
|---|---|---|---|
| 20,000 members, 200 watchers with `group.Watch`: the master's output when idle; worst delay | 22 MB/s; 54 s | 0.27 MB/s; 249 ms | |
| 100,000 members, 1,000 watchers with `group.Changes`, 100 joins a second: p50 and p99 from the call of `Join` | | 3 and 10 s | 37 and 84 ms |
| 30 clients list a changing million | all fail | 16.2 s | 9.8 s |

The idle output is the same with 100 watchers as with 1,000. The thousand took 31 s to read the group for the first time: later pages are not cached by proxies,
and a principal has a quarter of the master's time for listings while another is calling.

## Churn

While a fleet starts, every group changes at once. The budget of fan-outs puts off a name by at most 5 ms for each watcher, which merges little with 15.
So listings that keep changing take turns, and stay out of caches meanwhile (`master/churn.go`).

On 32 cores, with eight proxies, 8,000 members a second joined 500 groups for 15 s. Each group had 15 watchers, which listed it at each event. One run each:

| | joins: p50, p99 | another principal's writes | events | all watchers current after | CPU of proxies and clients |
|---|---|---|---|---|---|
| no watchers | 6, 18 ms | 6, 19 ms | | | 41 s |
| watchers, without turns | 21, 90 ms | 16, 71 ms | 539,000 | 0.2 s | 152 s |
| watchers, with turns | 8, 50 ms | 7, 36 ms | 217,000 | 0.55 s | 107 s |

With two proxies, and 1,000 joins always in flight, turns gained nothing: 204,800 joins took 20.9 s with them, 20.5 s without, and 16.3 s with no watchers.

## What failed

- **A rate as the test of churn** (`af879814`): more than four changes a second. On two cores, joins that waited for the watchers stayed at two a second in each group, so the rule never began.
  A streak with no quiet second took its place. That gained nothing on two cores either (37,400 and 37,600 joins in 41 s): one event a second for each of 7,500 watchers fills them.
- **Keeping a node's bounds beside its children** (`ca2fc60d`), since cache misses in the search were a third of the clients' time. By itself it lost: 23 s of CPU against 20.
  New nodes were full, so each first change split one and rebuilt its parent's bounds. They now begin half full. We did not measure that again on two cores.
- **No cache of packed pages in proxies** (`24d0179d`). A quiet directory that a fleet lists would have crossed from the master for each client. We found that by reading, and did not measure it.

## What it costs

- 16 MiB on every replica, in place of up to 100 MiB on the master.
- `Listing.At` searches a tree. The lab called it for each child, and that became the top symbol in its drivers' profiles.
- Clients of `b30bd03c` are sent a changed listing's first page whole, since proxies no longer make edits.
- A client that is more than 16,384 changes or 256 KiB behind reads the directory again. So does one that is behind when its readers' list is written, or whose master has just loaded its state.
- `group.Follow` and Python still copy a pointer or two for each member at each change, since they return a slice and a tuple.

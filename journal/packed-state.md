# A state of ten million names

A region did not fit the caps of a replica of 32 GiB, a start took 20 s for five million names, and every node was several objects for the collector.
All timings are from four cores of a shared virtual machine with a load average of 25 to 60. Trust ratios.

## Floors

A cache miss takes about 0.35 µs here, and a fresh GB up to 3.5 s. To find a node takes at least two misses, its bucket and itself.
A start must read and hash 6 GB, touch 3 GB of fresh memory and decode 16 million records: about 20 s of CPU, by our estimate.

## Nodes

| option | why not |
|---|---|
| one object without pointers for each node | the collector still marks ten million |
| an arena that is only appended to | it needs a cleaner and a third more memory |
| slabs with free lists | a client can fill one size, free most of it, and fill the next |
| **slabs in which the last item fills each hole** | chosen. Nothing may point at an item, so the tree gives out copies |

Only the last was built. The index is the one that sessions use, whose parity proves an absence without a search of the child index.
That index now has runs of up to 64 names, with one checksum each. Shared ACLs have a small table, and the rest are in their items, which ends a known issue.
A save takes the nodes that were written, where it looked each up again.

`BenchmarkLargeCell`, two alternating runs, without prefetching. Times are in µs.

| | before | after |
|---|---|---|
| loading 200,000 files and 400,000 interests on one goroutine, ms | 947, 1,044 | 167, 143 |
| their heap, MB | 85 | 40 |
| an absent name | 10.2, 9.9 | 2.1, 2.4 |
| a read of 1 KiB | 4.2, 4.1 | 4.7, 4.5 |
| a session's lookup | 0.19, 0.24 | 0.15, 0.20; the code is the same |
| an overwrite of 1 KiB, and its save | 12.9, 15.6 | 8.1, 9.3 |
| a creation and a deletion | 30, 35 | 33, 30; now with the record of recent changes |

**Reads and creations gained nothing.** A name's topic no longer points at its node, which adds a miss that the master's prefetching should hide.
In `BenchmarkWrite`, with 2.3 million files, an overwrite costs the loop 4.5 and 4.9 µs; 5.8 in one run before sessions were prefetched for their saves.
A creation in a random directory costs 17 to 19, of which 7 are misses in the child index. Keys inside that tree's own nodes would be the next step.

## A start

Each core packs ranges of the store, and the indexes are then built at their final size. Interests are reduced in passes, not replayed.
`BenchmarkStart`, three runs in fresh processes, with the store in the page cache and no log to replay:

| | wall, s | CPU, s | live; peak, GB | one collection, s |
|---|---|---|---|---|
| 2.5 million nodes, 250,000 sessions, 2.9 million interests | 2.6, 2.7, 2.6 | 7.6, 7.6, 7.4 | 0.8; 1.8 | 0.07 |
| 11 million, a million, 11.6 million | 13.7, 11.7, 11.9 | 42, 35, 35 | 3.3; 5.7 | 0.3 |

The larger first took 18.5 s, and 27 beside a run on all the cores. By profiles, each later change gained:

| | seconds of CPU |
|---|---|
| prefetching the sessions of a page of interests | 4.4 → 1.7 |
| garbage up to the size of the live heap, and a list of ephemeral files in place of a map | collector 5.0 → 2.4; 210 MiB less |
| checking tables on all the cores | none, but 2.2 s are no longer serial |
| making fresh pages ready on several threads | none of its 10 s; a gain in time was not shown |

Blocks of 16 KiB came at the same time, and were not measured apart. We did not stop the collector during a load: by the floors,
fresh pages for 2.4 GB of garbage cost more than it does. Five replicas of `region` at scale 0.025, killed together, answered in 3.5 s, on four cores that the drivers shared.

## The caps

Our wrong guess was that memory would be short. It was the sessions' pool on disk: a client keeps a valid entry for ever, so a region
comes to some 40 million interests, and each weighed four times its name and 24 bytes. The log now has each name once, and then an alias. A record for each
name would have brought back the writes that the log exists to avoid, and a topic's slot as its alias would have made replicas' stores differ.

A thousandth of a region just after all its workers restart, times a thousand, in GB. It has 52 million interests.

| | takes | one principal may take, of 32 GiB |
|---|---|---|
| files on disk; in memory | 7.6; 3.8 | 10.2; 7.0 |
| sessions on disk; in memory | 3.0; 3.6 | 3.3; 4.9 |

Entries still carry the old figures, and the state widens them from version 4, so replicas of two releases agree. By calculation a replica of 4 GiB holds about 2.5 million files of 100 bytes,
where it held 1.3. The log's budget paid for that, and fell from a quarter of the memory to a seventh.
More would need a receiver of a snapshot to drop its old state first.

A load holds the whole interest log. In the first design, long names let in hundreds of short events for each interest, and so a load could take ten times
the sessions' weight. A compaction now also begins by the count of events, and names weigh more.

# Memory: a bulk load's peak, garbage, and pages that Go did not count

## The problem

At `1c4515cb` the main job's servers held 14 GiB, of which under a third was live. A review found that each replica reached over 5 GB while the lab loaded its files,
that 350 to 540 MiB more was resident than Go counted, and that proxies had doubled.

All runs here have three replicas on four cores of a machine that was **shared with other work**, and are single runs. Sizes are resident MiB. Trust them more than the times.

## A bulk load

Writes waited only when the log was 2 GiB ahead of the store. An unsaved byte is in the log, in the state, and in Pebble's batch. And a large Save makes the next large, since more gathers while it is flushed.

Each replica now counts the bytes that it has applied and not yet saved, and reports no room for writes at 128 MiB (`node/saver.go`). The master already went by what a majority report.

Four cores cannot outrun this disk, so for these runs the store was made to pause 4 ms after each 256 KiB. They load 2.2 GB in files of about 100 KiB, and both have the other changes below.

| | the replicas' peaks | the load took | |
|---|---|---|---|
| no bound | 5,000; 4,370; 5,060 | 22 s | they still held 3,740, 2,690 and 3,960 almost 30 s later |
| **128 MiB** | **1,630; 1,910; 1,590** | 31 s | 2,463 writes were told to ask again |

So a load now goes at the stores' speed, where it used to borrow memory. With the store as shipped it took 18 s without the bound and 16 s with it, and 346 writes asked again.

| rejected on paper | |
|---|---|
| Bound what is unflushed, which consensus already knows | Overwrites of a few files do not fill a memtable, so nothing asks for a flush until the log has 256 MiB. The bound would have had to be higher than that. |
| Count the master's own store, as its log is | A master whose store hangs would stop the cell's writes after 12 s of the main job, not after three minutes. **So a minority whose stores are slower still have only the log's bound.** |
| Split a large Save into batches | With no WAL a flush could fall between them, and part an entry from its effects. |

## What Go did not count

The review suspected huge pages that were partly released. We think that it was mostly our own `prefault`. While a heap grew it made up to 256 MiB ready ahead, and the last such stretch was never used.
Go gives back only pages that it has used. The review's prototype stopped it from doing so a second time, and gained nothing, since the harm is done at the peak. It now stops at the heap's goal.

Take what is resident, less what Go counts as its heap, in the main job's files and writes with 15,000 sessions. Pebble, the program and the collector's tables explain about 160 of that in a replica, and 50 in a proxy.

| | replicas | the proxy |
|---|---|---|
| before, in two runs | 543, 408, 368; 525, 328, 362 | 107; 185 |
| with all the changes here | 226, 171, 246 | 54 |

The smaller peak has its part in that, and the two were not measured apart.

## Garbage

[416 MiB was chosen](memory.md) when a follower's collection took 0.5 s of CPU. With packed nodes it takes 0.05 to 0.1 s, with 15,000 sessions. Garbage may now reach twice the objects that have pointers, or
what is made in 3.3 s up to those 416 MiB. So a heavy load is as it was. The slack that decays over ten minutes is a tenth of the heap, and was at least 416 MiB.

A proxy's collection still takes 0.25 s. It may keep twice its objects with pointers as garbage, [not four times](edge-at-size.md#kept-a-proxy-collects-less-often). To go back to none would save about 50 MiB more, and that page's worst second speaks against it.

Recent contents are at most 64 MiB, not 256. Only the master reads them, and a failover leaves it with none that were read. We did not count the fetches that this adds.

| the same workload | replicas | a follower's live heap; its goal | it collects every | the proxy; its goal |
|---|---|---|---|---|
| before | 1,706; 1,583; 1,622 | 620 to 700; 1,100 | 10 s | 570; 465 |
| after | 1,026; 885; 949 | 480; 635 | 3.4 s | 370; 310 |

The fall of the live heap is the contents', and the rest of the goal's is the garbage's. A follower's further collections come to about 1.5% of a core, and this proxy's to 3.5%. It carried all of the writes, and one in the main job makes under a third as much garbage.
The whole run's CPU did not show that: 84, 54 and 55 s for the replicas before, and 85, 53 and 54 after. The proxy took 63 and 68 s in two runs before, and 68 after.

With the files of `region` at 0.25, 9,000 changes a second and 2,000 sessions, the replicas took 1,960, 1,880 and 1,900 before, and 1,480, 1,450 and 1,460 after.

With its 242,000 sessions and 2.4 million interests, but few files, they took 1,370, 1,230 and 1,210 after. A collection then took 0.15 s of CPU, every 6 or 7 s.
Put together, that suggests 1.8 GiB for a replica of `region` at 0.25, and 14 GiB with its 15 proxies; and about 8 GiB for the main job. **Neither was run at full size here.**

## What is left

A follower of the main job has 230 of log, 90 of nodes, 75 for feeds, 64 of contents, 150 of garbage, a tenth more that Go keeps free, and the 160 above. Its sessions come on top.
The log is what [lets a replica return](memory.md#the-log) without a snapshot. To reach 6 GiB it would have to be read from the disk.

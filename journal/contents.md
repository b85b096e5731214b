# Contents in memory, or in the storage engine

**The other way did better than ours** on memory and on restarts, and nearly as well on all else. So contents are now in the engine.
"Ours" below is the first design; [what was built](#what-was-built) comes after the experiment.

## The problem

Tallowmere has 2 GB of files, and each of five replicas holds all of them.

- **In memory (ours).** A read never waits for a disk, and the store is read only at a start, from end to end.
- **In the engine.** Metadata, ACL lists and files of up to 256 bytes stay in memory. Other contents have a record of their own in Pebble, and
  stay only until they are saved and 32 MiB of newer ones need the room. The master parks a read that needs one, has it fetched off its loop, and
  decides the read afresh. A start reads no contents. It is about 300 more lines.

## The runs

The other way is `9604ead`, which the next commit reverts. Ours is `544d56a`, whose tree is that of its parent. Each ran with its own
`bastion-lab`, on virtual machines (8 cores of an AMD EPYC, 32 GiB) that each held a whole cell and its clients. For each table
two machines ran both ways alternately. Figures are the median, and in brackets the range, which includes the difference between the machines.

```
bastion-lab run lab/workloads/tallowmere.yaml --scale 0.2 --json result.json
```

That is 18,000 sessions and 395 MiB of files. Memory is that of five replicas and two proxies, without the kernel's page cache.

| 6 runs each | in memory | in the engine |
|---|---|---|
| `server_rss_mib` | 5,744 (5,700 to 5,767) | 3,146 (3,107 to 3,231) |
| read p99, ms | 3.0 (2.4 to 7.3) | 3.1 (2.5 to 9.6) |
| `steady_p99_ms` | 9.0 (7.1 to 17.8) | 10.3 (8.6 to 16.3) |
| `worst_second_p99_ms` | 226 (215 to 250) | 234 (222 to 252) |
| `server_cpu_s` | 145 (119 to 178) | 149 (129 to 178) |

**A cold start:** `warmup: 0s`, `duration: 20s` and no events. The slowest read is how far the fleet fell behind as its caches filled.

| 10 runs each | in memory | in the engine |
|---|---|---|
| slowest read, ms | 563 (243 to 1,626) | 598 (341 to 1,171) |
| `worst_second_p99_ms` | 140 (107 to 280) | 167 (120 to 222) |
| `steady_p99_ms` | 53.8 (29.2 to 165) | 63.5 (43.1 to 122) |
| `server_cpu_s` | 49.4 (42.0 to 57.7) | 50.5 (45.5 to 56.5) |

**The whole cell restarts:** `duration: 30s`, and one event, `{at: 10s, do: kill_cell, for: 1s}`. The gap includes that second.

| 10 runs each | in memory | in the engine |
|---|---|---|
| `longest_gap_ms` | 4,409 (3,726 to 5,476) | 2,575 (2,297 to 3,321) |
| `worst_second_p99_ms` | 4,939 (4,101 to 6,624) | 2,885 (2,582 to 4,234) |
| read p99, ms | 3,278 (2,240 to 5,830) | 878 (483 to 2,682) |
| `server_rss_mib` | 6,382 (6,285 to 6,609) | 2,944 (2,922 to 3,016) |

**The same with all of Tallowmere's 1,980 MiB,** by five times the `count` of each fileset.

| 6 runs each | in memory | in the engine |
|---|---|---|
| `longest_gap_ms` | 11,753 (10,402 to 45,937) | 4,661 (4,130 to 4,845) |
| `worst_second_p99_ms` | 13,284 (11,176 to 47,904) | 5,239 (4,575 to 5,404) |
| read p99, ms | 13,900 (10,142 to 47,379) | 3,449 (2,563 to 3,645) |
| `server_rss_mib` | 17,316 (16,048 to 17,658) | 3,904 (3,823 to 4,017) |

Four of our six gaps were 10 to 12 s; the other two were 36 and 46 s. So we ran ours eight more times, on eight machines. Six gaps were 10 to 11 s.
One machine, short of CPU, had a master after 21 s. **One had none for 56 s, and lost 9,955 sessions.** That machine was three quarters idle, and wrote a
steady 35 MB a second until just before the election, which is the pace that `storage/pebble.go` sets for compactions. Pebble's `Open` waits for any compaction
that has begun, and a restarted cell waits for all five replicas. We took no stack to prove that this was the wait. If it was, it is a bug in how the store is opened
and no point for either design: the other way opens it alike.

**Where the engine should lose.** Clients' caches and proxies hide it from Tallowmere, and the page cache hides the disk. So we took both away. First,
Tallowmere with the page cache dropped every second (`echo 1 > /proc/sys/vm/drop_caches`; by mistake it stopped for half a minute on each machine):

| 6 runs each | in memory | in the engine |
|---|---|---|
| read p99, ms | 2.9 (2.5 to 3.3) | 2.9 (2.7 to 3.6) |
| `steady_p99_ms` | 9.4 (8.2 to 11.5) | 10.2 (9.3 to 11.7) |
| `worst_second_p99_ms` | 226 (223 to 232) | 229 (223 to 258) |
| `server_cpu_s` | 142 (127 to 160) | 145 (129 to 163) |

Then, still dropping it, 2,000 sessions that read 15,000 times a second and write 1,000, evenly over 300,000 files of Tallowmere's `state` sizes. Every read misses.

| 6 runs each | in memory | in the engine |
|---|---|---|
| read p50, ms | 2.6 (1.9 to 2.9) | 4.4 (3.4 to 5.4) |
| read p99, ms | 18.3 (11.3 to 22.4) | 25.0 (17.5 to 41.6) |
| `steady_p99_ms` | 18.8 (12.6 to 25.3) | 22.0 (15.1 to 36.8) |
| `server_cpu_s` | 81.5 (80.6 to 83.0) | 87.6 (86.5 to 88.5) |

With the page cache left alone, that read p99 was 22.2 ms against 28.0. A restart while it was being dropped had a gap of 4,484 ms against 3,043.

No run in the tables had a violation, a lost session, a failed operation or an unprovoked election. Nor did the other way in one run of
`bad-day.yaml` at scale 0.1, which wipes a replica. 5,000 simulated seeds found no violation in its records, but the simulator keeps all contents
in memory, so it never fetched.

## What it comes to

With the full 2 GB, the engine needs under a quarter of the memory, and a restarted cell is back in less than half the time. It costs
about 1 ms of steady p99 and 3% of the CPU, both within the spread of the runs, and when every read misses, 1.8 ms at the median and a third more at the p99.

What was left for memory is what these runs could not show:

- **A slow or stuck disk** delays no read of ours. These disks were virtual and fast, and their host may have cached what the guest dropped.
- **Damage** is found when a replica starts, since it reads everything, and audits hash the contents. The other way finds it when a master
  reads the file, and must then stop.
- **The simulator** runs all of our read path. It would have to learn to fetch.
- **Scale 1** was not run. There a cold start is bound by the master's loop, and a fetched read goes through it twice.

## A wrong guess

We expected the engine to show in the read p99 and in the cold start. It hardly does: 98.5% of reads never leave the client, and of
the rest, those for a version that the client or its proxy has need no bytes.

## What was built

`state/contents.go` has the design. Beyond the experiment:

| gap | what closes it |
|---|---|
| damage, at a start | Four goroutines hash all contents while the rest loads. They cannot look at a tree that is half built, so each side sums a mark of path and checksum, and the sums must agree. Snapshots and backups are checked by the same sums. |
| damage, later | Every fetch is held to the node's checksum, and every replica scrubs, by the same path, at most 256 KiB or one file more each 100 ms. Both read through the page cache, so rot under a cached page shows only once that page has gone. |
| a stuck disk | A master hands over when a fetch has taken ten election timeouts. |
| a file that keeps changing | A change resumes the reads that wait for its file, while its contents are sure to be in memory. |
| a slow store | Unsaved contents are bounded by the log. They have a queue of their own: in one queue they would keep fetched ones from leaving. |
| the simulator | It has room for 0 to 8 bytes. In seeds 340001 to 350000, reads waited for a fetch in over 4,000 seeds, and none broke a promise. |

The cache is 256 MiB (`--contents-cache`). We chose that and did not measure others: the experiment did well with 32. It has since [become 32](memory.md).

**An older store loads as it is,** and each file moves apart when it is next written. An older release refuses the new records by their keys,
so the format's number stayed the same, [which was wrong](bugs.md). Audits needed more care. They hash a file alike wherever it is, and move their replicated cursor
just as before, since a log may be replayed by a later release. The hash itself had to change, so digests have a new field: with the old one, the first
replica to be upgraded would have been outvoted, and set its data aside. No cell of mixed releases was run.

The files of one change at first left memory in a map's order. `TestSeedReplaysExactly` caught that, on its third run.

## At full size

`bastion-lab run lab/workloads/tallowmere.yaml`, alternately, on a 32-core virtual machine (AMD EPYC). In memory is `f0274c4`, and
in the engine is this change on top of it. **The host was busy, and less so with each run,** so here is every run, in order.

| | memory | engine | memory | engine | memory | engine |
|---|---|---|---|---|---|---|
| our CPUs' wait for the host's, s | 986 | 868 | 466 | 429 | 325 | 372 |
| `worst_second_p99_ms` | 6,592 | 8,597 | 2,066 | 355 | 306 | 298 |
| `steady_p99_ms` | 1,612 | 6,272 | 572 | 59 | 22 | 36 |
| read p99, ms | 26,491 | 27,817 | 8,682 | 10.3 | 5.7 | 6.5 |
| `server_cpu_s` | 678 | 877 | 610 | 654 | 521 | 634 |
| `server_rss_mib` | 20,866 | 10,124 | 20,819 | 10,249 | 20,818 | 10,631 |

No run had a violation, a lost session or an unprovoked election. Memory is halved. Of latency these runs say little: the engine's medians are
within the other's range, which was our test for keeping it, but in the calmest pair its steady p99 was 36 ms against 22.
**It used more CPU in every pair, by 7 to 29%,** and we have not found where. A smaller heap is collected more often at the same cost each time, which may be a part.
A restart was not timed again, now that it reads all contents.

# The release's figures

Every run that was made for [the manual](../../docs/performance.md) is here, in order. The workloads are unchanged, and the defaults are as shipped.
The machines were fresh and otherwise idle: virtual, with 32 cores (AMD EPYC), 128 GiB and one disk. The first section had one, and all the others shared a second.
Times are in ms unless marked. "Host wait" is how many seconds the processors waited for the host's, in all.

## The main job, alternately with `b30bd03c`

`bastion-lab run lab/workloads/tallowmere.yaml`. **Each commit ran under its own lab**, since today's cannot drive the old servers. So the drivers differ too,
and so does the rule for held changes, which the percentiles leave out: about 190 under the old lab, and 17 to 27 under the new.
No run had a violation, a lost session or leader, a failed operation or an unprovoked election.

| | `b30bd03c` | `fddf5a69` | ratio of medians | mark |
|---|---|---|---|---|
| worst second | 96.7, 86.3, 87.0 | 90.5, 82.8, 77.0 | 0.95 | 0.7: **missed** |
| steady p99 | 17.3, 17.9, 14.7 | 12.1, 12.0, 11.5 | 0.69 | 0.5: **missed** |
| servers' CPU, s | 586, 551, 542 | 594, 592, 582 | 1.07 | 0.7: **missed** |
| servers' memory, MiB | 8,187, 8,005, 8,081 | 16,491, 22,146, 19,566 | **2.42** | |
| write p50 | 5.57, 5.17, 4.94 | 4.71, 4.54, 4.49 | 0.88 | |
| read p99 | 4.91, 4.37, 3.86 | 2.89, 2.80, 2.76 | 0.64 | |
| the second of the kill | 84, 80, 74 | 71, 77, 67 | | |
| of the pause | 97, 82, 83 | 75, 70, 68 | | |
| of the isolation | 84, 86, 87 | 67, 70, 77 | | |
| drivers' lag, p99 | 4.0, 3.6, 3.1 | 1.7, 1.7, 1.6 | | |
| host wait, s | 20, 8, 4 | 10, 3, 4 | | |

- The worst seconds overlap, so that is no shown gain. In the first two new runs the worst second had no fault: it was second 73, and then 14.
- Every new run has a p99 of 42 to 48 in second 25, when the killed replica returns. The old ones have 16 to 20.
- Memory was 13,407 MiB in one run at `fa4dfec0`. Since then proxies collect garbage less often where there is room. We take that for part of the rise, and did not show it.

## At scale 0.15

The same, with `--scale 0.15` and `--system`, once each at `49e3c701`. [The baseline](../baseline.md), `34be5952`, ran under its own lab, which has no figure for the time before the first fault.

| | `bastion` | `zookeeper-tuned` | `bastion-zookeeper` | the baseline | `etcd-tuned` |
|---|---|---|---|---|---|
| worst second | 57.6 | 2,672 | 55.1 | 324 | 3,992 |
| write p50 | 2.52 | 2.70 | 2.92 | 2.04 | 4.75 |
| p99 before the first fault | 5.51 | 6.86 | 7.76 | | 12.8 |
| steady p99 | 5.8 | 1,067 | 7.6 | 5.4 | 3,011 |
| read p99 | 1.83 | 1.59 | 1.70 | 1.40 | 18.2 |
| servers' CPU, s | 221 | 425 | 265 | 344 | 634 |
| servers' memory, MiB | 7,524 | 17,506 | 8,072 | 5,694 | 6,572 |
| stale reads, which a cache fed by watches may have | 0 | 16,955 | 1,409 | | 24,499 |
| violations; sessions lost; failed operations | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 6,151; 9,603; 1 |
| drivers' lag, p99 | 1.3 | 1.3 | 1.3 | 1.1 | 10.9 |

The host wait was 10 s over the first three, and **1,429 s over the last two**. The baseline's seconds were even, so we take etcd's run to have been starved, and the manual keeps its earlier figures.

Over ZooKeeper, the write p50 is 0.93 (mark 0.8: **missed**), and the p99 before the first fault 0.803 (mark 0.8: **just over**, which one run cannot settle).
Through ZooKeeper's port the worst second is 0.02 and the CPU 0.62, which meet their marks, and the write p50 is 1.08, which **misses**.
The baseline's median write is quicker than today's, and `c15d743` took [only 140 s of CPU](comparison/comparison.md) on another host.

## `region` at scale 0.25

At `49e3c701`. No run had a violation, a lost session or leader, a failed operation or an unprovoked election.
The first does not count by the limit of 50 that `compare` sets on the drivers' lag. It is in the medians all the same.

| | runs | median | mark |
|---|---|---|---|
| worst second of changes | 708, 424, 483 | 483 | 250: **missed** |
| worst second of reads | 384, 279, 533 | 384 | 250: **missed** |
| steady p99 | 366, 97, 116 | 116 | 25: **missed** |
| p99 before the first fault | 150, 65, 57 | 65 | |
| p99 of `watch_ms` | 545, 210, 245 | 245 | 250: the median is within it, but **the worst is over twice it** |
| the coordinator is busy, or waits for a core | 0.63, 0.58, 0.58 | 0.58 | 0.5: **missed** |
| the second of the kill; the pause; the isolation | 160, 120, 122; 551, 183, 176; 233, 142, 171 | | |
| the first start of 250,000 sessions, s | 30, 27, 25 | 27 | |
| caches lapsed | 26,756, 16,788, 17,357 | | |
| servers' CPU, s; memory, MiB | 961, 979, 999; 22,004, 22,321, 22,080 | | |
| drivers' lag, p99 | 58, 15, 29 | | |
| host wait, s | 129, 34, 5 | | |

In the two runs that count, the only seconds clearly over 250 are the third and fourth after the kill.

## `fanout`, and peak writes

Once each, at `49e3c701`, with the peers untuned. The host wait was 6 s in all.

| `fanout` | Bastion | etcd | mark |
|---|---|---|---|
| the last watcher, in five healthy publishes | 266, 219, 251, 219, 237 | 209, 197, 235, 206, 204 | half of etcd's: 1.15, **missed** |
| with a frozen cacher | 1,011 | 234 | |
| read p99; in the worst second | 25.3; 86 | 3.4; 16 | 20: **missed** |
| worst second of changes | 41 | 237 | |
| servers' CPU, s | 242 | 584 | |
| violations; sessions lost | 0; 0 | 0; 3,027, [unexplained as before](../peers.md#the-comparison-twice) | |
| drivers' lag, p99 | 13.4 | 3.6 | |

These are single trials of the workload of `bastion-lab peak`, at chosen rates. One passes with a p99 under 100. None had a violation or a failed write.

| | passed: rate (p99) | failed |
|---|---|---|
| `bastion` | 100,000 (62) | 125,000 (2,657); 150,000 (4,127); 180,000 (6,560) |
| `zookeeper` | 35,000 (27); 45,000 (35) | 55,000 (1,762) |
| `bastion-zookeeper` | 80,000 (45) | none higher was tried |

So the peak is 1.8 to 2.8 times ZooKeeper's (mark 5: **missed**). Through ZooKeeper's port, twice was not shown.

## Not run

`sick-master`, `tallowmere-zone`, `region-cold-start`, `busy-names`, the untuned peers on the main job, and the main job at full size through ZooKeeper's port.

## What the manual had before

The main job is [at `eb2d71be`](main-job-with-shards.md), and the others [at `4a5f5d0`](busy-runs.md), beside the targets of that time.
The peers' table is [in the comparison](comparison/comparison.md), and the port's figures [with its marks](../zookeeper-marks.md).

| workload | figure | target | reached |
|---|---|---|---|
| main job | violations, lost sessions or leaders, unprovoked elections, failed operations | 0 | 0 (0) |
| | p99 of changes in the worst second, ms | 100 | 82 (85) |
| | away from faults | 5 | **14.3** (**14.5**) |
| | servers' CPU in 75 s, s | | 577 (589) |
| `busy-names` | p99 of changes away from faults, ms | 30 | 21 (24) |
| | in the worst second | 200 | 69 (146) |
| | p99 of reads; of lists, ms | 20; 20 | **42** (**52**); 5.5 (7.0) |
| | two writes of 24 KiB reach the last of 20,000 watchers, ms | 500 | **549** (**599**); 483 (**535**) |
| `fanout` | a write reaches the last of 30,000 watchers, ms | 100 | **270** (**285**) |
| | p99 of other writes in the worst second, ms | 15 | **43** (**46**) |
| | p99 of reads, with a frozen cacher, ms | 5 | **276** (**439**) |

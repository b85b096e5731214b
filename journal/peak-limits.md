# What holds the peak of writes

The mark is five times ZooKeeper's peak, which is about 228,000 writes a second by [its earlier figure](runs/comparison/comparison.md). Bastion [reaches about 100,000](peak-and-failover.md).
We looked for a small change that would close much of that gap, and **found none**. All figures are from 32 cores that also ran other work at low priority.

## Three limits

| | measured | allows, a second |
|---|---|---|
| the coordinator | 9 µs of CPU a write | 110,000 |
| one disk for five logs | [1.3 to 2.4 GB/s](change-cost.md#peak-writes), at 6 KB a write | 220,000 or more |
| the machine | At 100,000 the servers take 9.5 cores, and the drivers 8.5 | 180,000, if both grow in proportion |

So even a perfect coordinator would probably miss the mark on one machine. Its profile is flat. In percent of its time: applying 33, taking calls in 27, encoding and
checking the entry 14, finishing 9, consensus 5, sockets 4, saving 2. Copies and checksums of the contents are together about a fifth.

## What gained too little

`82192fd9` switched three things at random every 150 ms, while 150,000 writes a second were offered. It was also built with a profile of the peak and of `region`, by Go's `-pgo`.
These are medians of about 60 such periods, in µs of wall time for each write, from one run of each build.

| | usual build: without; with | `-pgo`: without; with |
|---|---|---|
| all periods | 12.3 | 12.1 |
| other goroutines write to every socket, as in a large cell | 12.0; 12.4 | 12.2; 12.0 |
| the loop keeps to one thread | 12.4; 12.1 | 12.7; 11.9 |
| the state is not prefetched | 11.4; 12.7 | 12.0; 12.4 |

- We expected 10% from `-pgo`. It gave 2% here and nothing at 100,000 a second, and its build took four minutes of CPU.
- We thought that 10,000 files would stay in the processor's caches, so that prefetching was waste. It gains even there.
- One thread gained 1 to 6% over the four runs, which is about the noise.

## What might work

Applying could run beside the rest, for at most half as much again. But admission drafts each change against the state, to learn which names to invalidate.
It would need either its own copy of the state, or a rule that a name in which nobody has an interest needs no invalidation. The same would raise [a region's limit](region-machines.md). We built neither.

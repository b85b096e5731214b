# The figures of 0.9, after the work on speed

**No mark of speed is met, but for the main job's worst second and memory, which are no worse.** Its median write fell by a tenth and its steady p99 by 8%, where the marks are a half, for 2% more CPU.
A quarter of a region is still behind release 0.7 in its steady p99. A change costs the master 114 µs, against a mark of 60, and a million packed sessions fall behind. So nothing was run on separate machines.

[The table from before](before-the-speed-of-0.9.md) chose the work. Each change's own gain is in [busy-log](../busy-log.md), [one-flow-control](../one-flow-control.md), [link-costs](../link-costs.md), [master-logic](../master-logic.md), [places](../places.md) and [held-answers](../held-answers.md).
Those were measured on a few crowded cores, and **most are smaller at full size or cannot be seen there.**

Each group of runs below had a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else. "Host wait" is how many seconds its processors waited for the host's. Times are in ms unless they say otherwise.
Every program ran under the newer lab and client, with the defaults, and one principal. No run that gave a result had a violation, a lost session or leader, a failed operation or an unprovoked election. "Now" is `0b6d6025`.

## The main job

Three runs each, in turn, of 42 million checked answers. The drivers kept up in all.

| `tallowmere` | `13a468f2` | now | ratio of medians; mark |
|---|---|---|---|
| host wait, s | 54, 2, 2 | 2, 7, 2 | |
| worst second | 81.0, 70.3, 67.6 | 67.8, **89.9**, 67.3 | 0.96; 1 |
| median write | 5.29, 4.86, 4.83 | 4.26, 4.62, 4.38 | **0.90; 0.5** |
| median swap | 8.30, 7.69, 7.67 | 6.29, 6.76, 6.43 | 0.84 |
| steady p99 | 14.3, 11.9, 11.5 | 10.6, 11.1, 11.0 | **0.92; 0.5** |
| p99 before the first fault | 13.9, 12.1, 11.6 | 9.7, 10.3, 10.3 | 0.85 |
| `watch_ms` p99 | 18.8, 16.1, 15.8 | 15.2, 15.7, 15.1 | 0.94 |
| first start, s | 17.3, 13.5, 13.2 | 12.9, 13.6, 12.7 | 0.96 |
| servers' CPU, s | 672, 604, 592 | 608, 638, 617 | **1.02; 1** |
| their memory, MiB | 10,056, 9,176, 8,912 | 8,569, 8,446, 9,304 | 0.93; 1 |

The first start was 11 s with 0.8's client. The newer one [greets three proxies](../roll-call.md), which is the likely cause.

### Where the time goes now

The last run of each, with the release's in brackets. The limits are counted [as before](before-the-speed-of-0.9.md).

| | half | 90% | last | one change: p50; p99 | the limit | up to the 90%, and why the last were last |
|---|---|---|---|---|---|---|
| loading, s | 13.6 (13.9) | 18.9 (19.8) | 21.1 (20.9) | | 7 | not recorded |
| first start, s | 9.1 (9.6) | 12.0 (12.5) | 12.7 (13.2) | | 10 | not recorded |
| steady state | 4.5 (5.2) | 6.9 (8.1) | 45 (51) | 4.5; 10.3 (5.2; 11.6) | 1 | Waiting, in hand-offs. The machine has 6.9 + 6.9 cores busy (7.1 + 6.8), and the master 1.4 + 1.1, with 1.2 threads waiting for one. The disk is waited for 2% of the time. |
| the master is killed | 41 (40) | 45 (45) | 46 (47) | 28; 44 (27; 48) | 1 | Waiting for the election, and then the backlog. |
| it is paused | 77 (75) | 82 (78) | 86 (81) | 42; 80 (41; 81) | 51 | the same |
| it is cut off | 78 (75) | 82 (79) | 85 (81) | 47; 83 (47; 81) | 51 | the same |
| widest fan-out | 11 (13) | 12 (15) | 13 (15) | 9.2 (10.1) | 2 | Waiting for the write. |

### On the way

With a warm-up of 12 s, 25 s and no faults. One run each, unless a cell has more. Compare within a machine.

| machine | program | median write | p99 | replicas' CPU, s | longest gap |
|---|---|---|---|---|---|
| 1 | `13a468f2` | 5.01 | 13.8 | 120 | 10 |
| 1 | no gap between entries; spare followers; reused batches | 4.54 | 12.6 | **140** | 8 |
| 2 | about the same, four times | 4.42, 5.08, 4.84, 4.38 | 13.3, 16.2, 14.7, 11.5 | 143, 152, 155, 145 | 6 to 9 |
| 3 | `13a468f2` | 5.03 | 14.1 | 121 | 9 |
| 3 | and one small entry in flight, and the rest up to `a62ba07c` | 4.52 | 11.8 | 123 | 8 |
| 3 | that, with shards on threads from a load of 1,000 | 4.67 | 12.1 | 118 | 13 |
| 3 | that, with five threads for each 3.3 cores in use | 4.24 | 12.5 | **110** | 16 |
| 3 | with both | 4.70 | 13.0 | 110 | 20 |

Machine 2's runs were meant to be those four variants, but the switches had not compiled. So they show the noise of one program: 15% in the median.
**Fewer threads were not taken.** They save a tenth of the replicas' CPU, and a sixth in the region below, but the longest gap doubled here and trebled there, and the loss of the master is the main job. Threads that rise at an election might have both, and were not tried.
Four more such runs had a host wait of 540 to 810 s, and medians of 11 to 16 whatever the program.

**At scale 0.15,** one such run each: Bastion's median write was 2.72 and its p99 6.2, and tuned ZooKeeper's 2.20 and 4.7. That is **1.24 and 1.32,** against a mark of 0.8. Release 0.8 was not run beside them.

## A quarter of a region

With a warm-up of 10 s and 62 s, which has the whole burst and all three faults. **The drivers kept up in no run.**

| machine | replicas | host wait, s | worst second | steady p99 | median write | replicas' CPU, s | drivers' | their delay at p99 |
|---|---|---|---|---|---|---|---|---|
| 4 | `1c4515cb` | 8, 4 | 715, 561 | 237, 203 | 27, 22 | 340, 331 | 757, 755 | 103, 84 |
| 4 | **now** | 3 | 521 | **290** | 22 | **362** | 737 | 194 |
| 5 | `1c4515cb` | 419 | 13,636 | 10,945 | 206 | 311 | 786 | 5,805 |
| 5 | `55c10cf1` | 218 | 3,957 | 2,735 | 322 | 386 | 768 | 2,802 |
| 5 | the same, behind proxies of 0.7 | 123 | 830 | 397 | 27 | 407 | 712 | 257 |
| 5 | the same with its own proxies, and four threads (a gap of 255) | 2 | 826 | 389 | 57 | 336 | 764 | 51 |
| 1 | as machine 1's second row above | 5 | 765 | 485 | 42 | 392 | 729 | 451 |
| 2 | as machine 2's row | 23, 3 | 544, 607 | 344, 413 | 35, 32 | 392, 388 | 719, 718 | 426, 253 |
| 3 | as machine 3's last row (a gap of 191) | 2 | 523 | 286 | 27 | 331 | 764 | 149 |

Beside 0.7 on machine 4, the worst second, the first start (32 s against 52 and 38) and memory (16.5 GiB against 22) are better. The steady p99, the servers' CPU (871 s against 845) and reads' worst second (1,133 against 726 and 747) are worse.
So is the widest fan-out, whose last watcher took 3.1 s against 1.0 and 1.8. Replicas of 0.7 behind the newer proxies, which is not supported, let almost no session in.

| now | half | 90% | last | one change: p50; p99 | the machine's cores | a proxy's threads that wait for one |
|---|---|---|---|---|---|---|
| loading, s | 16.6 | 28.8 | 31.8 | 55; 221 ms | | |
| first start, s | 27.2 | 31.1 | 32.2 | 79; 244 ms | | |
| steady state | 17 | 42 | 215 | 17; 82 | 13.5 + 11.8 | 1.2 |
| the burst | 31 | 130 | 1,718 | 31; 330 | 14.6 + 11.4 | 1.7 |

**The likely cause of 0.8's regression is the replicas' CPU on a full machine.** They took 75 to 95 s more than 0.7's, at a higher priority than the drivers, who are the cachers. In the burst all five took 8 to 11 cores against 5 to 7, and collected about twice as often.
The drivers' delay follows that CPU, and [little of a wait for cachers is the master's](../master-logic.md). The drivers use 46% of all the CPU, the proxies 32% and the replicas 23%.
**It was not bisected.** There are 419 commits, a run takes over three minutes, and the host's noise moved one program's p99 by forty times.

## The master's cost, and a million sessions

[The burst at a master of eight cores](../master-waits.md#what-remains), packed, with 72 links. One run each.

| | host wait, s | changes a second | µs a change | median write; p99 of changes | cores: shards; reading links; writing; coordinator; planner; history; collector |
|---|---|---|---|---|---|
| 0.8, from that entry | | 53,500 | 125 | 37 to 54; 160 to 197 | 1.5; 0.9; 0.5; 0.8; 0.4; 0.7; 0.4 |
| `8a48821f` | 3 | 55,400 | 116 | 26; 126 | 1.5; 1.0; 0.8; 0.8; 0.4; 0.4; 0.3 |
| now | 1 | 55,200 | **114** | 18; 87 | 1.5; 1.2; 0.6; 0.9; 0.4; 0.4; 0.3 |

The shards now also read contents, which took 0.4 elsewhere. With host waits of 421 and 213 s, both `13a468f2` and `256e981e` fell over 20 s behind.

`region --packed` at scale 1, with three replicas and a quarter of the bundles, ran once at `8a48821f`, with a host wait of 231 s. It made 12,000 to 24,000 changes a second, and **its worst second was 37 s.**
The drivers took 18 cores and were up to 1.3 s late. The master used 5.2 cores and its coordinator half of one, so changes were held by late cachers or by a window, and we did not learn which. Fan-out beside etcd was not timed again.

## What stands in the way

- **Savings turn into smaller batches.** The master's logic fell by a seventh and the background by up to a third in their own benchmarks. At full size the burst's median write halved, and its CPU hardly moved. Links alone take 32 µs a change.
- **Wakings and system calls are half of the main job's master.** Of 26.6 s in a profile of 10 s on machine 1, system calls took 7.4, and Go's scheduler 5.3. No stage of a write but the sync is over 0.3 ms, so halving it takes fewer trips.
- **The quarter region's machine is full of clients' frames.** By arithmetic 250,000 of the 350,000 in a second are KeepAlives and renewals. Fewer would take a new rule of leases.

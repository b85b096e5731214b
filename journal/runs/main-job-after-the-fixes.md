# The main job, before and after the fixes

`bin/bastion-lab run lab/workloads/tallowmere.yaml`, at full size, on a 32-core AMD EPYC virtual machine that ran nothing else, though its host had other tenants.
`a02c09d` and `010fcd5` ran alternately, three times each, each with its own lab. Nothing was tuned, and these are all the runs.
`010fcd5` has most of the fixes in [journal/bugs](../bugs), and also the work on [busy names](../busy-names.md) and [memory](../memory.md), so not every difference is due to a fix.

**No run had a violation, a lost session or leader, a failed operation or an unprovoked election.** Times are in ms unless marked.

| | `a02c09d` | `010fcd5` |
|---|---|---|
| p99 of changes in the worst second | 170, 142, 153 | 93, 90, 165 |
| steady p99 of changes | 21.3, 18.9, 16.6 | 20.9, 14.8, 20.9 |
| p50 of reads | 0.79, 0.68, 0.66 | 1.01, 0.77, 0.92 |
| p99 of reads | 5.3, 4.0, 3.7 | **1,765**, 4.0, 5.5 |
| p99 of the drivers' own lag | 4.4, 3.1, 2.9 | **1,641**, 3.2, 4.5 |
| longest wait for a silent cacher | 3,919, 4,534, 4,532 | 2,394, 2,212, 2,220 |
| servers' CPU, s | 597, 536, 533 | 594, 537, 572 |
| servers' memory, MiB | 13,452, 12,896, 12,637 | 8,329, 8,203, 8,206 |
| time that the virtual CPUs waited for the host, s | 14, 49, 16 | 77, 4, 14 |

Reads are slower at the median, which fits the system call that each cache hit now makes, though we did not isolate that.

In the first run of the new code the drivers fell over a second behind with their reads, away from any fault. That run also waited longest for its host.
We did not find the cause, and cannot rule out that dearer cache hits leave the drivers with less to spare.

## Again, at `20be25a`

The same comparison was made again after the later fixes, on a machine of the same kind. These are all the runs.
**None had a violation, a lost session or leader, a failed operation or an unprovoked election,** and the drivers kept up in all.

| | `a02c09d` | `20be25a` |
|---|---|---|
| p99 of changes in the worst second | 257, 178, 116 | 91, 98, 87 |
| steady p99 of changes | 23.5, 29.2, 15.3 | 18.2, 17.9, 17.1 |
| p50 of reads | 0.77, 0.63, 0.64 | 0.80, 0.86, 0.86 |
| p99 of reads | 4.8, 3.5, 3.6 | 4.1, 4.8, 4.7 |
| longest wait for a silent cacher | 4,531, 4,535, 4,540 | 2,389, 2,383, 2,383 |
| servers' CPU, s | 576, 524, 537 | 554, 575, 570 |
| servers' memory, MiB | 13,364, 12,907, 12,809 | 7,965, 8,118, 8,028 |
| time that the virtual CPUs waited for the host, s | 131, 32, 14 | 7, 20, 32 |

## Again, at `e6a3337`

This compares the fixes that followed `c540377`, among them budgets that follow the machine's memory, on a machine of the same kind. These are all the runs.
**None had a violation, a lost session or leader, an error or an unprovoked election.**

| | `c540377` | `e6a3337` |
|---|---|---|
| p99 of changes in the worst second | 97, 95, 168 | 83, 183, 90 |
| steady p99 of changes | 17.4, 16.7, 26.4 | 14.4, 20.6, 17.7 |
| p99 of the drivers' own lag | 100, 3.8, 4.2 | 3.1, 3.6, 3.7 |
| longest wait for a silent cacher | 2,218, 2,391, 2,231 | 2,204, 2,387, 2,389 |
| servers' CPU, s | 581, 558, 571 | 526, 557, 555 |
| servers' memory, MiB | 8,199, 8,216, 8,269 | 8,017, 8,214, 8,155 |
| time that the virtual CPUs waited for the host, s | 16, 23, 28 | 15, 12, 4 |

## Again, at `9ccdd68`

This compares `a02c09d` with `9ccdd68`, on a machine of the same kind but a far busier host: the virtual CPUs waited for it 173 to 4,138 s a run, against 4 to 131 s above. These are all the runs.
**None had a violation, a lost session or leader or an unprovoked election. In the first run of `9ccdd68`, 24.0 of 26.3 million reads failed.** The other five had no error.

| | `a02c09d` | `9ccdd68` |
|---|---|---|
| failed operations | 0, 0, 0 | **23,957,353**, 0, 0 |
| p99 of changes in the worst second | 203, 995, 266 | **23,156**, 140, 134 |
| steady p99 of changes | 44.9, 695, 89.0 | **19,407**, 48.1, 48.9 |
| p99 of the drivers' own lag | 11.6, 20,921, 9,227 | **193,945**, 8,447, 8,586 |
| longest wait for a silent cacher | 4,576, 4,472, 4,133 | **20,001**, 2,223, 2,236 |
| servers' CPU, s | 546, 475, 536 | 539, 572, 563 |
| servers' memory, MiB | 13,720, 12,648, 12,736 | 8,213, 8,029, 8,261 |
| time that the virtual CPUs waited for the host, s | 173, 1,997, 1,223 | **4,138**, 798, 877 |

The drivers fell seconds behind in every run but the first of `a02c09d`, so these times cannot be compared with those above, and say little about which commit is faster.

The run that failed waited longest for its host, for over a third of its 32 cores' time. Its changes were slow before the first fault (p99 888 ms), and from about 25 s on fell ever further behind.
Its errors were all `no answer from the cell: context canceled`, which fits the lab ending the calls that were still waiting 90 s after the end.
A starved machine is the likely cause, but we did not isolate it. No run of `a02c09d` was starved as badly, so we cannot rule out that the new code copes worse with that.

## One run at `bcd812b`

This one ran by itself, with no control, on a quiet machine. It had no violation, lost session or leader, failed operation or unprovoked election.
The p99 of changes was 86 ms in the worst second and 14.7 ms otherwise. But the drivers lagged here too, by 300 ms at p99, and so the p99 of reads was 435 ms.

## Again, at `0a145a4`

This compares `a02c09d` with `0a145a4`, alternately and each with its own lab, on a machine of the same kind. Nothing was tuned, and these are all the runs.
**None had a violation, a lost session or leader, a failed operation or an unprovoked election. Reads are slower in the new code, and in its second run some took over half a second.**

| | `a02c09d` | `0a145a4` |
|---|---|---|
| p99 of changes in the worst second | 132, 110, 251 | 95, 113, 102 |
| steady p99 of changes | 13.9, 15.5, 17.1 | 16.5, 17.3, 18.9 |
| p50 of writes | 4.71, 5.11, 5.10 | 5.34, 5.66, 5.98 |
| p50 of reads | 0.61, 0.68, 0.68 | 0.83, 0.91, 0.93 |
| p99 of reads | 3.5, 3.8, 3.8 | 4.5, 7.8, 5.4 |
| p99.9 of reads | 6.9, 7.5, 7.5 | 8.5, **520**, 11.1 |
| p99 of reads in the worst second | 5.7, 5.4, 6.6 | 8.2, **642**, 12.1 |
| p99 of the drivers' own lag | 2.7, 3.0, 2.9 | 3.6, 5.6, 4.4 |
| longest wait for a silent cacher | 4,534, 4,535, 4,539 | 2,223, 2,223, 2,384 |
| servers' CPU, s | 543, 548, 544 | 561, 571, 594 |
| servers' memory, MiB | 13,514, 12,401, 12,399 | 7,979, 8,026, 8,127 |
| time that the virtual CPUs waited for the host, s | 6, 16, 9 | 8, 25, 55 |

The servers use 35% less memory, and the longest wait for a silent cacher is halved. The ranges of the changes' p99 overlap, both steady and in the worst second, so neither shows a gain or a loss.

Every run of the new code was worse than every run of the old in the p50 of reads (by 34%, between the middle runs), their p99 (44%), the p50 of writes (11%) and the servers' CPU (5%).
The new code's runs waited longer for their host, and the two labs differ, so these runs cannot say how much of that is due to the fixes.
The host is unlikely to explain it all: the first run of the new code waited only 8 s, and was slower too.

In the second run of the new code the slowest read took 676 ms, against 84 to 92 ms in the other five. No write was slower for it at p99.9.
We did not find the cause, and did not keep the figures for each second, so we cannot say whether it fell at a fault, or whether it is the drivers' lag seen above.

In the third run of the new code, one read of 26.3 million neither completed nor failed. That is how the lab counts a call of a session that it silenced on purpose; we did not trace this one.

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

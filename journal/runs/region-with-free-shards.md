# The marks, measured on one machine with shards running

One fresh virtual machine of 32 cores and 128 GiB for each section, with the shipped defaults. Times are in ms unless marked.
"Host wait" is how many seconds its processors waited for the host's, in all. Runs with Bastion's own client had `--profiles`.

## A zone, and the variants of a region: `723cd82a`

No run that finished had a violation, a lost session or leader, a failed operation, an error or an unprovoked election.

| `tallowmere-zone`, unchanged, three runs | | median | mark |
|---|---|---|---|
| worst second from the loss until the return | 94, 90, 93 | 93 | 1 s: met |
| `held.max_ms` | 2,388, 2,395, 2,399 | 2,395 | 3 s: met |
| `starts[1]`, 30,000 sessions, s | 12.6, 11.4, 11.0 | 11.4 | 30 s: met |
| worst second from the return on | 404, 371, 414 | 404 | 250: missed |
| the second of the return; second 68 | 389, 371, 414; 404, 341, 407 | 389; 404 | |
| worst second of reads | 226, 190, 292 | 226 | |
| servers' CPU, s; memory, MiB | 657, 648, 654; 13,509, 13,971, 14,216 | 654; 13,971 | |
| drivers' lag, p99 | 5.2, 4.3, 4.2 | | all three count |
| host wait, s | 18, 7, 4 | | |

Only those two seconds are over 250 in each run. No event is at second 68, and its cause was not looked for.
The series is of all sessions, so it does not tell those that return from the others.

| scale 0.25, a warm-up of 10 s, one run each | result | mark | drivers' lag, p99 | host wait, s |
|---|---|---|---|---|
| `region-cold-start` | No result. About 48,000 of 250,000 sessions were open 33 s after the restart, and 144,000 after 93 s. The slowest change took 20 s. The run was ended at its limit of 390 s while it checked the answers, so they are unchecked. | 30 s: missed, and the run does not count | | 6 |
| `region-publish` | Acknowledged in 2.36, 2.09 and 1.68 s; the last watcher 2.41, 3.03 and 1.73 s later. Worst second 1,818, and 3,808 for reads. The coordinator was 0.66 busy, and each shard 0.12. | 3 s: within. 1.5 s: missed. The run does not count | 1,375 | 26 |
| `region-kill-cell` | Writes resumed in 5.8 s, and no session was lost. Worst second 9.2 s, and 12.4 s for reads, which were normal 22 s after the kill. | 10 s: within, but the run does not count | 11,920 | 2 |

## A quarter of a region, and the main job: `fa4dfec0`

The workloads are unchanged. No run had a violation, a lost session or leader, a failed operation, an error or an unprovoked election.

| `region` at scale 0.25, three runs | | median | mark |
|---|---|---|---|
| worst second of changes | 707, 484, 590 | 590 | 250: missed |
| worst second of reads | 541, 357, 667 | 541 | 250: missed |
| steady p99 of changes | 335, 151, 188 | 188 | 25: missed |
| calm p99 of changes | 98, 70, 70 | 70 | 25: missed |
| p99 of `watch_ms` | 513, 256, 288 | 288 | 250: missed |
| the coordinator is busy, or waits for a core | 0.62, 0.61, 0.60 | 0.61 | 0.5: missed |
| the busiest shard; writer | 0.10 in each; 0.14, 0.15, 0.15 | 0.10; 0.15 | 0.5: within |
| `held.max_ms` | 2,028, 2,134, 1,995 | 2,028 | |
| `longest_gap_ms` | 124, 82, 96 | 96 | |
| the first start of 250,000 sessions, s | 37, 28, 30 | 30 | |
| servers' CPU, s; memory, MiB | 1,012, 1,018, 1,005; 17,744, 17,809, 17,752 | 1,012; 17,752 | |
| drivers' CPU, s | 923, 901, 892 | 901 | |
| drivers' lag, p99 | 108, 48, 64 | 64 | |
| host wait, s | 25, 5, 10 | | |

By the limit of 50 that `compare` sets on the drivers' lag, only the second run counts. It misses the same marks.
The second of the kill had a p99 of 152, 127 and 129, that of the pause 334, 146 and 281, and that of the isolation 239, 196 and 237.
Every run had its worst reads, and changes of 548, 484 and 590, four or five seconds after the kill. The first run's 707 was early in the burst, with no fault.

| `tallowmere`, one run | | over the median of `b30bd03c` | mark |
|---|---|---|---|
| worst second | 91 | 1.04 | 0.7: missed |
| steady p99 | 14.6 | 1.20 | 0.5: missed |
| servers' CPU, s | 541 | 1.08 | 0.7: missed |
| servers' memory, MiB | 13,407 | 0.60 | |

The run counts: the drivers lagged by 1.7, and the host wait was 5 s. But the ratios are not from an alternating run: the old medians are those of
[an earlier machine](region-with-phases.md). The three failovers had 65, 72 and 77; the 91 was in second 71, with no fault. The coordinator was 0.46 busy.

| `tallowmere` at scale 0.15, one run | `bastion-zookeeper` |
|---|---|
| worst second; steady p99 | 61; 9.2 |
| write p50 | 3.06 |
| servers' CPU, s; memory, MiB | 259; 8,200 |
| drivers' lag, p99; host wait, s | 1.4; 1: the run counts |

There was no time for `zookeeper-tuned`, so ZooKeeper's marks, which are ratios to it, are not measured here.

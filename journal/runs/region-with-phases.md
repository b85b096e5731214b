# The marks, measured on one machine

One fresh virtual machine of 32 cores and 128 GiB for each section, with the shipped defaults. Times are in ms unless marked.
"Host wait" is how many seconds its processors waited for the host's, in all.
No run that finished had a violation, a lost session or leader, a failed operation or an unprovoked election.

## tallowmere: `eb2d71be` against `b30bd03c`

The workload unchanged, three alternating runs, both with the lab of `eb2d71be`.

| | `b30bd03c` | `eb2d71be` | ratio of medians | mark |
|---|---|---|---|---|
| worst second | 87, 111, 82 | 82, 85, 82 | 0.94 | 0.7: missed |
| steady p99 | 16.4, 12.2, 11.8 | 13.6, 14.5, 14.3 | 1.17 | 0.5: missed |
| servers' CPU, s | 534, 501, 492 | 544, 589, 577 | 1.15 | 0.7: missed |
| servers' memory, MiB | 21,065, 22,260, 25,062 | 31,227, 36,865, 33,281 | 1.50 | |
| drivers' CPU, s | 677, 649, 640 | 476, 519, 510 | 0.79 | |
| host wait, s | 92, 2, 2 | 14, 11, 3 | | |

The first two medians are within the old release's range. The servers' CPU and memory are above it.
The host waits of 14 and 11 s include the runs below.

| `tallowmere-zone`, unchanged, two runs | | mark |
|---|---|---|
| worst second from the loss until the return | 105, 109 | 1 s |
| `held.max_ms` | 2,374, 2,395 | 3 s |
| `starts[1]`, 30,000 sessions | 8.1 s, 9.4 s | 30 s |
| worst second from the return on | 3,127, 4,634 | 250: missed |

Neither run counts: the drivers lagged by 1.1 and 2.0 s at p99, and ran out of descriptors in 17,460 and 84,125 dials.
They predate `d668e559`, which spreads the zones over the drivers, and were not repeated after it. There was no time for a third.

`tallowmere-short-grace`, one run, cut to 40 s: the slowest of 49 silent handovers took 8.6 s (mark 10 s). The worst second was 129.

## region at scale 0.25: `2731221c`

With `--profiles`. `region` is unchanged; the others have a warm-up of 10 s instead of 30. None is a median of three.

| `region` | first run | second run | mark |
|---|---|---|---|
| worst second: changes; reads | 2,251; 25,099 | 507; 493 | 250: missed |
| p99 of changes: steady; calm | 1,468; 225 | 163; 88 | 25: missed |
| p99 of `watch_ms` | 9,370 | 317 | 250: missed |
| the coordinator is busy, or waits for a core | 0.91 | 0.87 | 0.5: missed |
| drivers' lag, p99 | 22,800: the run does not count | 37 | |
| host wait, s | 232 | 4 | |

| one run each | result | mark | drivers' lag, p99 | host wait, s |
|---|---|---|---|---|
| `region-publish` | Acknowledged in 2.28, 2.33 and 1.43 s; the last watcher 1.37, 2.40 and 1.18 s later. Worst second 1,579. | 3 s: within. 1.5 s: missed in the burst | 237 | 14 |
| `region-cold-start`, cut to 75 s | No result. About 44,000 of 250,000 sessions were open 62 s after the restart, and 159,000 after 112 s. Then the run ended with `driver 27: signal: killed`, before its time limit. The cause is not known. | 30 s: missed | | 2 |
| `region-kill-cell`, cut to 45 s | Writes resumed in 6.6 s, and no session was lost. Worst second 11.1 s, and 23 s for reads. The drivers ran out of descriptors in 1.9 million dials. | 10 s: within, but the run does not count | 22,381 | 2 |
| `region-starved`, cut to 65 s | No session was lost. Worst second 20.5 s. Ten seconds after the fault, the p99 was 7.9 s for changes and 12.3 s for reads. Nearly all reads were served in the end; the share served during the fault was not measured. | normal after 10 s: missed, and the run does not count | 18,455 | 1 |

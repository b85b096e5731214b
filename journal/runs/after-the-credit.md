# Runs on 32 cores, after the credit

Each section had its own virtual machine that ran nothing else, with 32 cores of the slower EPYC kind (family 25). These are all the runs made. Times are in ms unless they say otherwise.
[The runs before](after-the-stages.md) and [those on many machines](../where-the-time-goes.md) are other pages.

**A killed master now stops the main job for half as long as in the release, and the servers need 40% less memory. They take more CPU, and a whole region is not kept up with.**

## The main job

The release against `2eefa1f4`, three runs each in turn and the release first, both under the lab and client of `2eefa1f4`.

```sh
bastion-lab run lab/workloads/tallowmere.yaml --bastion PROGRAM --json FILE
```

**The host was very busy at first, and quieter in each run than in the one before.** That favours the new program in every pair, so we claim no gain in the waits but that at the kill. Only the last run had a quiet host.

| | `1c4515cb` | `2eefa1f4` | mark |
|---|---|---|---|
| the machine's wait for its host's CPUs, s | 3,151, 1,031, 115 | 1,753, 592, 18 | |
| the drivers' own delay at p99; over 10 they did not keep up | **19.0**, 4.8, 2.6 | **12.7**, 3.8, 2.4 | |
| violations, lost sessions, lost leaders, failed operations, unprovoked elections | all 0 | all 0 | |
| worst second | 440, 113, 79.4 | **399, 83.5, 70.8** | 60 |
| during the kill | 254, 105, 79.4 | 175, 41.3, 32.2 | |
| the pause | 297, 83.5, 76.5 | 353, 83.5, 70.8 | |
| the isolation | 309, 110, 70.6 | 201, 77.0, 68.7 | |
| worst second of reads | 77.6, 14.7, 5.7 | 33.8, 6.9, 4.6 | |
| steady p99 | 227, 35.7, 15.6 | **112, 21.0, 13.3** | half |
| calm p99 | 240, 29.4, 16.4 | 89.7, 18.9, 12.8 | |
| write p50 | 35.3, 10.5, 5.6 | 24.8, 6.8, 4.8 | |
| `watch_ms` p99 | 302, 41.8, 20.1 | 170, 29.1, 18.4 | |
| the gap at the kill | 141, 71, 71 | 41, 35, 33 | |
| longest gap | 209, 80.9, 71.4 | 199, 71.8, 70.2 | |
| servers' CPU, s | 540, 632, 685 | **639, 754, 736** | 0.65 of the release's |
| replicas' | 255, 331, 404 | 358, 459, 459 | |
| proxies' (the difference) | 285, 301, 281 | 281, 295, 277 | |
| servers' memory, MiB | 13,689, 14,867, 14,956 | 10,077, 8,893, 8,737 | 9,216 |
| replicas' | 10,446, 11,737, 11,707 | 8,036, 6,825, 6,642 | |
| sum of peaks, with the set-up | 22,168, 32,010, 29,810 | 10,951, 10,434, 9,991 | |
| caches lapsed; voided | 357, 0, 0; 381, 0, 0 | 981, 0, 0; none | |

Each run checked 42 million answers. The gap at the kill is shorter even in the new program's worst run than in the release's best. A pause or an isolation still stops changes for 70 ms, and sets the worst second.
**The servers took 18, 19 and 7% more CPU than the release, all of it in the replicas.** The last pair is the fairest, since a busy host lowered both programs' CPU. We took no profile.

### Where the time goes

This is the last run of `2eefa1f4`, with the release's last in brackets. Cores are the new program's up to the 90%, as "in the program + in the kernel". The machine's include the drivers.
We measured no bare round trip, link or disk here. So the first two limits are only the CPU that was spent, spread over 32 cores, and the faults' are the silence that is waited for.

| phase | half | 90% | last | one change: p50; p99 | the limit | up to the 90% | the driver with most of the last tenth: its share of that; of all |
|---|---|---|---|---|---|---|---|
| loading 512,000 files, s | 16.1 (14.1) | 19.8 (20.4) | 20.7 (21.8) | 91; 285 (172; 316) ms | 7.3 | **Waiting.** The machine: 7.9 + 3.9 cores. The busiest replica: 1.8 + 0.8, writing 236 MiB/s. | there is only one |
| first start of 90,000 sessions, s | 7.5 (10.8) | 10.8 (14.6) | 11.6 (15.4) | 49; 135 (46; 107) ms | 8.1 | **Computing.** The machine: 13.9 + 9.9. The busiest replica: 2.1 + 0.7, with 3.9 threads waiting for a core. | 11%; 8% |
| steady state, to the first fault | 5.2 (6.5) | 8.5 (10.7) | 54 (109) | 5.2; 12.8 (6.5; 16.4) | not measured | The machine: 8.5 + 7.9. The busiest replica: 1.8 + 1.4, writing 272 MiB/s, with 2.3 threads **waiting for a core** (0.8). | 86%; 86% |
| the master is killed | 43 (88) | 50 (106) | 53 (114) | 30; 53 (55; 104) | 0 | **Waiting** through a gap of 33 (71). The backlog takes 20 more (43). | 100%; 89% |
| it is paused | 80 (85) | 89 (95) | 93 (107) | 49; 93 (52; 97) | 50 | **Waiting** through a gap of 70 (71), and 23 more (36). | 100%; 90% |
| it is cut off | 78 (80) | 85 (92) | 87 (101) | 49; 87 (52; 91) | 50 | **Waiting** through a gap of 69 (67), and 18 more (34). | 74%; 88% |
| widest fan-out, to 650 watchers | 13.8 (12.7) | 14.7 (14.1) | 15.1 (16.6) | 11.6 (10.1) | not measured | **Waiting** for the write, which is three quarters of it. | 80%; 8% |

Half of the CPU in steady state is the kernel's. Threads of the busiest replica wait for a core though half of the machine is idle, nearly three times as much as the release's.

## `region` at scale 1, packed

One run of `a44698e2`, with five replicas and the workload's three faults. The machine waited 22 s for its host's CPUs.

```sh
bastion-lab run lab/workloads/region.yaml --packed --json FILE
```

| | | mark |
|---|---|---|
| violations in 125 million answers, lost sessions, lost leaders, unprovoked elections | all 0 | |
| failed operations | **5** | 0 |
| loading; first start, s | 130; **64** | 40 for the start |
| changes a second, over each 5 s | **8,000 to 16,000** | 22,000, and 52,000 in the burst |
| worst second; of reads, s | **132; 8.3** | 0.25 |
| steady p99; `watch_ms` p99, s | **99; 106** | 0.025; 0.25 |
| longest gap | 405 | |
| caches lapsed; voided | 4,127,758; 17,144 | |
| the drivers' own delay at p99 | **1,132** | 10 |
| CPU of the servers; of the drivers, s | 785; 1,444 | |
| memory of the servers; of the drivers, GiB | 35; 57 | |
| the machine's idle time, % | 3 to 12 | |

**It fell behind in the first seconds of the warm-up, before any fault, and the longest wait grew by a second each second.** The machine was full, and the drivers took two thirds of it and were late. So this run does not show the master's limit.
Caches lapsed by the hundred thousand once the drivers were a second late. We took no profile.

The five calls, two of `cas` and three writes, failed with "the cell has forgotten the results in this session's idle lanes", which is an unknown outcome. We did not trace them, but [a cause of that error](../lanes.md#giving-lanes-back) was later reproduced and cured.

## `region` at 0.25, packed, at three times its rates

`dd304136` against `46912af3`, in turn, with [the same command as before](after-the-stages.md). The drivers kept up in no run, and the host spoiled the first.

| | `dd304136` | `46912af3` |
|---|---|---|
| the machine's wait for its host's CPUs, s | 944, 82, 67 | 59, 45, 31 |
| p99 before the fault | 1,975, 90, 71 | 66, 51, 51 |
| worst second | 27,963, 6,546, 9,134 | 815, 480, 3,934 |
| of reads | 27,917, 2,768, 700 | 126, 111, 235 |
| most changes a second, of 40,000 | 19,200, 37,900, 36,200 | 39,200, 39,000, 38,600 |
| the coordinator, % busy | 95, 77, 82 | 85, 84, 82 |
| replicas' CPU, s | 420, 520, 501 | 526, 539, 526 |

The master takes 6.2 cores where it took 5.0, and **has four or five threads waiting for a core where it had 0.7,** with a third of the machine idle. That is not traced.

## Storms, packed at 0.25

One run each of `6ed5cab2`, on a quiet host. The drivers were 12 to 33 ms late, over the 10 allowed. None had a violation, and only the herd's own calls failed.

| | measured | mark |
|---|---|---|
| first start | 11.2 s | 10 |
| `region-cold-start` | 17.9 s, with a worst second of 2.5 s | 15 |
| `region-herd` | 50,000 a second were done; the others' p99 was 146 to 238 ms; normal within 6 s | 100 ms |
| `region-publish` | acknowledged within 1.8 s; the last watcher at most 212 ms later; the others' worst second 67 ms | 3 s; 1.5 s; 100 ms |

Two pairs of `region` at 0.25 with sockets were spoiled by their host, with drivers 2.6 to 30 s late. The servers took 18.0 and 19.1 GiB, and the release's 22.6 and 22.9. The release lost 200 sessions in one; `6ed5cab2` lost none.

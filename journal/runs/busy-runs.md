# On one machine, after the work on busy names

All are on 32-core AMD EPYC virtual machines, with servers and clients together. **No run of the new code had a violation, a lost session or leader, a needless election or a failed operation.**
Times are in ms unless marked, and misses are in bold.

## Against the last round

`bin/bastion-lab run lab/workloads/NAME.yaml`, on a machine that ran nothing else. `ea71ce9` ran three times with its own lab, alternately with the first three of the five runs of `4a5f5d0`.
Our script lost some of the old program's figures. Those marked \* are from an earlier trial on a quicker machine, and are only a rough guide.

| `tallowmere` | target | `ea71ce9` | `4a5f5d0`: median | every run |
|---|---|---|---|---|
| worst second | 100 | 271, 253, 260 | 96 | 87, 99, **123**, 80, 96 |
| the second of the kill | 50 | | **84** | 83, 84, 88, 80, 96 |
| steady p99 | no worse | 15, 14, 24 | 18 | 18, 24, 26, 14, 15 |
| read p99 | | | 3.8 | 4.4, 3.8, 5.7, 3.3, 3.6 |
| `held.max_ms` | 2,500 | 4,700\* | 2,231 | 2,218, 2,221, 2,231, 2,380, 2,390 |
| servers' CPU, s | no more | 517, 492, 473 | **548** | 565, 548, 566, 532, 547 |
| servers' memory, MiB | | 12,955, 12,226, 12,382 | 8,179 | 8,206, 7,969, 8,106, 8,217, 8,179 |
| hit ratio; the drivers' lag | | | 0.990; 3.1 | |

The CPU is 11% more than `ea71ce9`'s. [Before the work on busy names](../parts.md) it was 514 to 574 s, so most of that seems to be older, and we have not found how it divides.
The seconds of 120 to 320 ms that used to come away from any fault did not come in these five runs. One had such a second of 99, and one of 60. In another run we saw a driver's one garbage collection come just before the end, so that may be luck.

| `busy-names` | target | `ea71ce9` | `4a5f5d0`: median | every run |
|---|---|---|---|---|
| steady p99 | 30 | 472, 527, 526 | 21 | 24, 21, 22, 19, 21 |
| worst second | 200 | 1,941, 1,938, 1,938 | 69 | 146, 68, 67, 72, 69 |
| read p99 | 20 | 1,190\* | **42** | 51, 52, 42, 17, 28 |
| list p99 | 20 | 576\* | 5.5 | 5.8, 5.2, 7.0, 4.0, 5.5 |
| last watcher of the first publish | 500 | 2,000\* | **549** | 549, 599, 574, 510, 533 |
| of the second | 500 | 2,400\* | 483 | 492, 535, 483, 457, 481 |
| hit ratio; the drivers' lag | | | 0.737; 11 | |

| `fanout` | target | `ea71ce9` | `4a5f5d0`: median | every run |
|---|---|---|---|---|
| read p99, frozen cacher included | 5 | 185\* | **276** | 276, 439, 252, 196, 409 |
| last watcher, the median publish | 100 | 147\* | **270** | 269, 270, 275, 258, 285 |
| other writes' worst second | 15 | 38, 43, 41 | **43** | 43, 44, 42, 46, 42 |
| the write that the frozen cacher holds | | | 1,235 | 1,198, 1,688, 1,235, 1,156, 1,466 |

**`fanout` has not gained, and its reads may have lost.** On such a machine `a02c09d` took 242 to 291 ms to its last watcher in a short run, so much of the difference from 147 is the machine.
Nearly all of the read p99 is the drivers' lag. We take it to come from the second and more in which the frozen cacher keeps the file out of every cache, and 130,000 reads a second go to the master.

## The other failover workloads

At `4a5f5d0`, five runs each at their own size, which is 9,000 sessions. All five workloads ran at once, beside other work. Each figure is the worst second of the fault and the 5 s after it.

| | target | median | every run |
|---|---|---|---|
| `sick-proxy`: a proxy hangs | 600 | 351 | 363, 351, 357, 347, 330 |
| is cut off | 600 | 358 | 313, 358, 359, 289, 399 |
| `no-proxies`: the master is cut off from its clients | 500 | 334 | 334, 334, 330, 329, 335 |
| from one follower | 500 | 141 | 141, 102, 154, 37, 167 |
| is paused | 500 | 62 | 75, 103, 54, 62, 57 |
| `slow-cell`: slow links | serving | 2,220 | 2,188, 2,040, 2,220, 2,491, 2,411 |
| slow disks | serving | 2,254 | 2,493, 2,629, 2,212, 2,254, 2,200 |
| `restarts`: the longest gap, which includes 100 ms of being down | 1,000 | 702 | 813, 702, 849, 671, 636 |
| `proxies-cut-off`, where clients can go to the replicas | no session lost | 2,940 | 2,975, 2,940, 2,934, 2,921, 3,028 |

One run each at `845485f`: `sick-proxy --scale 10` had 351 and 298, and `no-proxies --scale 5` had 328, 100 and 116.

**Few writes in these workloads meet a file that an idle client caches.** The main job has more, and there a hung proxy [cost 1.4 s](busy-machines.md#cuts-and-restarts-with-a-cache-lease-of-23-s).

## A sick master

`sick-master`, at full size. The first three runs were of `4a5f5d0`, beside tests that held 12 of the cores, at load averages of up to 300. The fourth was of `3d3458c`, with the machine to itself.

| | target | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| cut from the proxies | 500 | 172 | 181 | 228 | 199 |
| 200 ms late | 500 | 91 | 83 | 223 | 83 |
| 40 ms late | 500 | 330 | 309 | 375 | 284 |
| 12 MiB a second | 500 | **617** | **541** | **678** | 493 |
| starved | 500 | 415 | 392 | **604** | 227 |
| syncs 100 ms slower | 500 | 171 | 354 | 316 | 200 |
| steady p99 | 20 | **32.6** | **46.8** | **89.9** | **21.5** |

In run 3 the caches were not full until 80 s into the timed part.

## After an outage

The main job with `--set 'duration: 60s' --set 'events: [{at: 3s, do: kill_cell, for: 27s}]'`, one run each on an idle machine. It was to see whether the shorter cache lease slows a recovery,
as [one run on separate machines](busy-machines.md#cuts-and-restarts-with-a-cache-lease-of-23-s) had suggested. It shows no such thing, but its clients stay at their proxies, and there they did not.

| seconds after the replicas were started | target | `a02c09d` | `3d3458c` |
|---|---|---|---|
| the cell serves | 5 | **6.5** | **5.3** |
| changes are normal | 5 more | **16** | **13** |
| the drivers have worked off the reads that fell due meanwhile | 5 more | **about 38** | **about 39** |

## A bystander

`cd lab && go test ./hostile -run '^$' -bench Bystander/all -benchtime 3x`, at `3d3458c`: a bystander kept **22%** of its writes and **13%** of its reads beside all the floods,
37% and 26% beside small changes, and 61% and 59% beside stalled streams. [Before](review-bounds.md) it kept 27% and 18%, 46% and 33%, and 81% and 69%.
That is one run of each, not on the same machine, but **every figure is lower**, and we have not run the two alternately.

## Checks after the last change to the servers

At `bb58a73`:

- `bastion-lab sim --seeds 8100001-8120000`: 20,000 fresh seeds, 696,603 faults, no violation.
- `bastion-lab torture --duration 4m`, beside that sweep: 284 faults, 369,595 operations checked, no violation.
- At `3d3458c`, which differs only in tests, `.ci/run` passed in 590 s. It has the outside check, the mutants and the models.

# The figures of cell version 8, on 32 cores

**The main job is a little quicker than in the release `1c4515cb`, in 40% of its memory. A quarter of a region on one machine is slower than in the release: its worst second is 1.7 times as long, and its steady p99 3.9 times.** We did not trace that.

These are all the runs made, but for trials of the scripts at scale 0.02. Times are in ms unless they say otherwise.
The main job with the upgrade, the region, and the peers each had a fresh virtual machine that ran nothing else, with 32 cores of the slower EPYC kind (family 25).
"Host wait" is how many seconds its processors waited for the host's. [The runs on many machines](many-machines-at-version-8.md) are another page.
No run of Bastion had a violation, a lost session or leader, a failed operation or an unprovoked election. That includes the trials of `peak` that were too slow.

## Against the marks

| | measured | mark | |
|---|---|---|---|
| `tallowmere`: worst second | 72; 0.78 of the release's | 60, or on this kind of machine 0.82 | **Missed** in ms. The ratio is met, but the release took 93 here and 72 when the mark was set. |
| its steady p99 | 0.89 of the release's | 0.5 | **missed** |
| its servers' CPU | 0.95 | 0.65 | **missed** |
| its servers' memory | 8.4 GiB | 9 | met |
| `region` at 0.25: worst second | 892; 1.70 of the release's | 100, or 0.38 | **missed, and worse** |
| its steady p99 | 482; 3.9 | 15, or 0.24 | **missed, and worse** |
| its servers' CPU | 1.07 | 0.7 | **missed, and worse** |
| its servers' memory | 17.3 GiB | 14 | **missed** |
| its first start | 22 s | 10 | **missed** |
| the upgrade: worst second; at the handover | 36; 16 | 250; 100 | met, for the replicas |
| at 0.15, over tuned ZooKeeper: write p50; p99 before the first fault | 1.36; 1.84 | 0.8; 0.8 | **missed**, in one run |
| `fanout`: the last watcher, over etcd's; reads' p99 | 1.17; 33 | 0.5; 10 | **missed**, in one run |
| `peak --reads`, over etcd's | 4.6 to 5.5 | 2 | met, in one run where the mark asks for three |

Not run: `region --packed`, `peak --hold`, `sick-master`, the queue's consumers, and ZooKeeper's port.

## The main job and a quarter of a region

The programs ran in turn, both under the lab and client of `508c152f`. The release went first in the main job, and second in the region.

```sh
bastion-lab run lab/workloads/tallowmere.yaml --bastion PROGRAM --json FILE
bastion-lab run lab/workloads/region.yaml --scale 0.25 --bastion PROGRAM --json FILE
```

| | main job: `1c4515cb` | `508c152f` | region: `1c4515cb` | `508c152f` |
|---|---|---|---|---|
| host wait, s | 105, 3, 2 | 25, 3, 3 | 3, 2, 2 | 100, 1, 1 |
| the drivers' own delay at p99; over 10 they did not keep up | 2.7, 2.2, 2.1 | 2.4, 2.0, 2.1 | **42, 29, 27** | **646, 237, 178** |
| worst second | 92.9, 121, 80.8 | 77.4, 72.2, 67.8 | 537, 465, 525 | 1,192, 791, 892 |
| which second that was | 15, 65, 15 | 55, 35, 55 | 19, 18, 18 | 39, 50, 31 |
| the second of the kill | 92.9, 68.2, 80.8 | 27.3, 36.5, 28.3 | 108, 150, 137 | 128, 89, 56 |
| of the pause | 73.7, 71.8, 71.1 | 72.3, 72.2, 67.5 | 133, 134, 174 | 323, 159, 266 |
| of the isolation | 71.2, 68.0, 67.2 | 77.4, 64.4, 67.8 | 172, 142, 156 | 346, 168, 127 |
| worst second of reads | 6.1, 4.6, 4.8 | 5.0, 4.3, 4.3 | 667, 252, 436 | 1,997, 1,166, 956 |
| steady p99 | 15.5, 13.3, 12.1 | 13.2, 11.8, 11.9 | 125, 123, 103 | 521, 482, 456 |
| calm p99 | 17.5, 12.8, 12.3 | 12.6, 11.9, 11.7 | 52, 59, 54 | 224, 71, 58 |
| write p50 | 5.38, 4.87, 4.65 | 5.28, 4.87, 4.94 | 16.1, 14.8, 15.9 | 40.0, 19.0, 14.5 |
| `watch_ms` p99 | 18.7, 19.0, 19.0 | 18.6, 16.6, 16.8 | 269, 218, 248 | 537, 348, 375 |
| longest gap | 86, 73, 70 | 72, 67, 69 | 78, 74, 87 | 128, 80, 78 |
| first start, s | 15.4, 17.6, 18.7 | 11.0, 10.3, 10.6 | 27.0, 25.8, 25.6 | 38.4, 22.3, 22.4 |
| servers' CPU, s | 661, 640, 609 | 659, 597, 609 | 1,006, 999, 1,003 | 1,072, 1,092, 1,071 |
| replicas' | 393, 384, 360 | 388, 348, 355 | 408, 403, 407 | 495, 512, 494 |
| servers' memory, MiB | 15,084, 22,358, 21,739 | 8,453, 8,780, 8,604 | 22,864, 22,811, 23,006 | 17,676, 17,650, 18,101 |
| replicas' | 11,801, 19,121, 18,549 | 6,399, 6,672, 6,554 | 13,045, 13,105, 13,235 | 11,752, 11,764, 12,145 |
| caches lapsed | 0 | 0 | 16,983, 11,437, 14,053 | 35,803, 8,973, 2,027 |
| caches voided | 0 | 0 | 0 | 65, 0, 0 |

Each run of the main job checked 42 million answers, and each of the region 72 million.

- **In the main job** the kill's second, the first start and the memory are gains. The steady p99 and the CPU overlap the release's. A pause or an isolation still sets the worst second.
- **In the region** the drivers kept up in no run, so none counts toward a mark. But they were the same drivers for both programs, and each new run was worse than each old one, on a quiet host too.
  The release's worst seconds follow the kill. The new program's are in the burst, from second 30 to 60, and its replicas take 22% more CPU.
  We guess that they take cores from the drivers and proxies, which run at nice 5. On separate machines the burst is carried. We took no profile.

### Where the time goes

These are the last runs of `508c152f`, with the release's last in brackets. Cores are up to the 90%, as "in the program + in the kernel". We measured no bare round trip or disk.

| main job | half | 90% | last | one change: p50; p99 | the machine's cores | the busiest replica's; its threads that wait for one |
|---|---|---|---|---|---|---|
| loading 512,000 files, s | 14.5 (11.7) | 19.8 (17.5) | 20.6 (18.9) | 78; 1,089 (132; 382) ms | 6.8 + 3.6 | 1.5 + 0.7; 0.9 |
| first start, s | 7.0 (14.8) | 9.9 (18.0) | 10.6 (18.7) | 46; 119 (42; 83) ms | 14.5 + 10.0 | 2.1 + 0.6; 2.2 |
| steady state, to the first fault | 5.2 (5.1) | 8.2 (8.1) | 50 (120) | 5.2; 11.7 (5.1; 12.3) | 7.2 + 6.9 | 1.4 + 1.0; 1.2 |
| the master is killed: a gap of 28 (67) | 38 (87) | 41 (112) | 51 (116) | 26; 48 (57; 112) | 7.5 + 6.9 | 1.5 + 0.6; 1.2 |
| it is paused: 66 (70) | 76 (80) | 81 (89) | 82 (116) | 45; 84 (49; 89) | 6.6 + 5.7 | 1.5 + 0.5; 1.1 |
| it is cut off: 69 (67) | 78 (76) | 82 (87) | 87 (92) | 46; 82 (49; 87) | 6.5 + 6.5 | 1.5 + 0.6; 1.1 |
| widest fan-out, to 659 watchers | 11.7 (11.7) | 12.5 (12.2) | 14.4 (13.0) | 8.8 (9.3) | 7.7 + 7.2 | 1.3 + 1.0; 1.2 |

| a quarter of a region | half | 90% | last | one change: p50; p99 | the machine's cores | the busiest replica's; its threads that wait for one |
|---|---|---|---|---|---|---|
| loading 2.25 million files, s | 16.8 | 28.9 | 31.9 | 53; 125 ms | 13.5 + 5.2 | 2.6 + 0.6; 0.8 |
| first start, s | 17.1 | 21.1 | 22.4 | 48; 144 ms | 17.3 + 10.0 | 2.6 + 0.5; 3.6 |
| steady state, to the first fault | 14 | 30 | 176 | 14; 58 | 13.2 + 11.7 | 2.1 + 0.9; 2.3 |
| the master is killed: a gap of 32 | 53 | 73 | 98 | 50; 91 | 13.2 + 11.5 | 1.2 + 0.2; 0.6 |
| widest fan-out, to 30,355 watchers | 454 | 559 | 713 | 366 | 16.1 + 11.0 | 3.0 + 0.2; 5.8 |
| the burst | 19 | 82 | 1,120 | 19; 541 | 14.8 + 10.9 | 2.2 + 0.7; 3.6 |
| it is paused: 54 | 197 | 235 | 414 | 223; 437 | 17.1 + 11.5 | 4.1 + 0.3; 2.1 |
| it is cut off: 78 | 121 | 169 | 205 | 95; 184 | 12.6 + 11.4 | 1.7 + 0.6; 1.8 |

## The upgrade under the main job

`--bastion` named a script that ran `508c152f` at each replica's second start, and `1c4515cb` at any other. In place of the faults, four `stop_replica` and a `stop_master` came 14 s apart, each for 2 s.
The proxies stayed old, the clients were new, and the cell's version did not rise.

| | checked | worst second | at a handover | |
|---|---|---|---|---|
| full size, on the main job's machine | 42 million | 36 | 16 | The longest gap was 14. |
| scale 0.1, and then all five back to `1c4515cb`, on three busy cores | 7 million | 295 | 45; 42 | The drivers were 36 late, and the calm p99 was 71. |

## Beside the peers

One run each, in this order, at `1bed99ac`, shortly before `508c152f`.

| `tallowmere --scale 0.15` | Bastion | tuned ZooKeeper | tuned etcd, run last |
|---|---|---|---|
| host wait, s; the drivers' delay | 5; 2.6 | 25; 1.4 | 60; 2.7 |
| worst second | 77.4 | 2,955 | 460 |
| the seconds of the three faults | 16, 77, 61 | 2,320, 1,854, 2,955 | 460, 324, 370 |
| steady p99; calm p99 | 17.1; 11.7 | 706; 6.37 | 79.9; 12.3 |
| write p50; read p99 | 3.51; 3.33 | 2.58; 1.54 | 3.44; 2.91 |
| servers' CPU, s; memory, MiB | 294; 4,865 | 407; 16,106 | 599; 5,833 |
| violations; stale reads; sessions lost; leaders lost; failed operations | all 0 | 0; 5,480; 0; 0; 0 | 6,442; 15,502; 496; 14; 1 |

**Bastion's waits are longer than [at `49e3c701`](release-figures.md#at-scale-015), whose calm p99 was 5.5, while ZooKeeper's are the same.** This was the first run after the build, which may have disturbed it, and we did not run the release beside it. We did not trace etcd's violations.

| `fanout` | Bastion | etcd |
|---|---|---|
| host wait, s; the drivers' delay | 9; 2.2 | 52; 5.8 |
| the last watcher, in five healthy publishes | 319, 248, 255, 261, 308 | 264, 205, 285, 224, 219 |
| with a frozen cacher | 673 | 193 |
| read p99; worst second of changes | 33.4; 40 | 4.2; 273 |
| servers' CPU, s; sessions lost | 295; 0 | 598; 3,510 |

| `peak --reads`, a second (p99) | passed | failed |
|---|---|---|
| Bastion, with 25 million answers checked | 300,000 (18); 357,000 (30); 389,000 (61) | 406,000 (405); 424,000 (190); 600,000 (4,991) |
| etcd | 60,000 (39); 71,000 (86) | 85,000 and 120,000: the backlog did not drain |

We stopped etcd's search after two minutes, so its peak lies between 71,000 and 85,000.

### Each call

Calls a second, for one caller / for 16, by [`call-bench -duration 500ms`](../calls.md). Files are of 100 bytes unless it says otherwise, and reads and listings bypass the cache. ZooKeeper's reads may be out of date.

| | read | write | write 250 KiB | list 10,000 | lock and release | 16 on one lock |
|---|---|---|---|---|---|---|
| Go | 1,698 / 15,556 | 653 / 5,782 | 234 / 968 | 490 / 2,282 | 345 / 3,152 | 545 |
| *etcd's Go client* | 924 / 8,201 | 585 / 4,433 | 196 / 631 | 102 / 793 | 308 / 2,199 | 140 |
| *ZooKeeper's Go client* | 1,559 / 14,185 | 529 / 5,301 | 169 / 619 | 318 / 2,978 | 237 / 2,071 | 398 |
| gRPC | 849 / 8,632 | 500 / 4,363 | 179 / 672 | 187 / 1,194 | 216 / 1,777 | 417 |
| JSON | 1,025 / 8,662 | 601 / 4,556 | 135 / 336 | 81 / 569 | 238 / 1,903 | 421 |
| *etcd's gateway* | 939 / 8,072 | 617 / 4,269 | 97 / 518 | 24 / 202 | 286 / 2,074 | 159 |
| command line | 62 / 676 | 61 / 636 | 32 / 313 | 32 / 335 | 24 / 203 | 40 |
| *etcdctl* | 33 / 427 | 31 / 388 | 24 / 271 | 14 / 103 | 24 / 330 | 115 |

Here `bastion lock` and Debian's `etcdctl lock` both ran 24 times a second.
We do not claim the mark of 1.5 by that: `etcdctl` made 33 reads a second where it had [made 56](../calls.md#the-table), and [other runs](../lock-start.md) give a ratio of 2.

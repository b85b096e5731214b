# Runs on 32 cores, before and after the master's stages

Each section had its own idle virtual machine, with 32 cores of the slower EPYC kind (family 25). The programs took turns, three times each, and these are all the runs made. Times are in ms unless they say otherwise.
No run of Bastion had a violation or a lost session. Those of `region` had no lost leader, failed call or unprovoked election. [On many machines](../where-the-time-goes.md) is another page.

## `region` at 0.25, packed, at three times its rates

Both under `6e988ea3`'s lab. That is 16,500 changes a second, and 40,000 from second 30.

```sh
bastion-lab run lab/workloads/region.yaml --scale 0.25 --packed --rate 3 --bastion PROGRAM --profiles DIR \
    --set 'warmup: 8s' --set 'duration: 45s' --set 'events: [{at: 15s, do: kill_master, for: 10s}]'
```

| | `4cb00e58` | `6e988ea3` |
|---|---|---|
| loading, s | 34.6, 33.9, 35.1 | 22.8, 26.8, 25.4 |
| first start, s | 16.9, 15.6, 16.5 | 12.2, 14.0, 13.5 |
| before the fault: p50 | 21, 20, 20 | 11, 12, 12 |
| and p99 | 82, 80, 81 | 55, 58, 51 |
| the second of the kill: p99 | 220, 209, 218 | 115, 101, 129 |
| the burst: p50 | 668, 379, 410 | 91, 342, 381 |
| and p99 | 2,634, 1,702, 1,797 | 1,320, 2,397, 2,783 |
| worst second | 3,331, 2,595, 2,563 | 2,060, 3,267, 3,739 |
| of reads | 1,132, 667, 633 | 2,055, 1,736, 1,913 |
| most changes a second, over 5 s | 37,200, 37,800, 37,500 | 38,800, 37,600, 37,200 |
| caches lapsed | 8,624, 4,823, 13,961 | 0, 9,499, 172 |
| the drivers' own delay at p99 | 137, 75, 74 | 960, 388, 671 |
| the coordinator before the fault, % busy | 93, 92, 92 | 81, 82, 81 |
| cores then: the master | 3.8, 3.8, 3.8 | 5.1, 5.1, 5.1 |
| a follower | 1.2, 1.1, 1.0 | 1.2, 1.3, 1.3 |
| replicas' CPU, s | 459, 396, 418 | 532, 522, 522 |
| their memory, MiB | 14,008, 13,478, 13,497 | 12,583, 12,627, 12,073 |

**Below the burst the new master takes about 40% less time, for a third more CPU. In the burst neither keeps up.** The drivers kept up in no run, and were far later beside the new master.
So these runs do not show its limit: the machine or the drivers may have given way first.

## `region` at 0.25, with sockets

Both under `f6dfc004`'s lab. That commit has the history, the horizon, the paced fan-outs and the smaller heaps, and is from before shards admitted changes.
The machine was full: it used 24 to 26 cores, and threads waited for a core longer than they ran.

| | `4cb00e58` | `f6dfc004` |
|---|---|---|
| worst second | 453, 619, 476 | 450, 372, 786 |
| of reads | 608, 688, 363 | 906, 434, 1,099 |
| steady p99 | 205, 128, 130 | **199, 200, 334** |
| p99 before the first fault | 87, 105, 102 | **227, 132, 155** |
| `watch_ms` p99 | 319, 277, 220 | 283, 260, 408 |
| the drivers' own delay at p99 | 77, 75, 51 | 230, 136, 296 |
| caches lapsed | 12,110, 24,460, 15,028 | 10,496, 1,016, 22,598 |
| caches voided | 0 | 0 |
| replicas' CPU, s | 406, 439, 439 | **514, 517, 520** |
| proxies' | 590, 591, 593 | 577, 576, 581 |
| servers' memory, MiB | 22,682, 22,724, 22,820 | 17,388, 17,080, 17,211 |
| loading, s | 48.8, 43.4, 46.0 | 36.5, 35.5, 38.9 |
| first start, s | 38.5, 28.9, 28.1 | 26.3, 26.3, 27.3 |

Memory fell by a quarter. **The replicas took 18% more CPU, and the waits grew. We did not find why.** Hardly a second had a p99 under 50 ms, with either commit.

## `fanout`

Eight publishes, a second apart, with no frozen cacher. The last watcher is the median of the eight.

First, each under its own lab. The prototype is that of "relay: pace a fan-out by the delay that it causes" and what followed it, built with three targets for the delay. The first runs of `4cb00e58` and etcd were disturbed by the host.

| | last watcher | reads' p99 | writes' p99 |
|---|---|---|---|
| `4cb00e58` | 386, 280, 280 | 173, 92, 132 | 75, 47, 59 |
| a target of 4 ms | 255, 242, 228 | 71, 27, 30 | 25, 20, 25 |
| 8 ms | 237, 260, 205 | 41, 47, 26 | 25, 29, 19 |
| 16 ms | 238, 228, 202 | 53, 42, 27 | 26, 26, 20 |
| etcd, which lost 1,195, 3,250 and 5,028 sessions | 324, 231, 227 | 20, 14, 14 | 440, 228, 215 |

Then both under `6e988ea3`'s lab, on the machine of the packed runs. Each row is one run.

| | each publish's last watcher | reads' p99 | writes' p99 |
|---|---|---|---|
| `4cb00e58` | 332, 282, 298, 277, 265, 249, 257, 259 | 120 | 49 |
| | 322, 258, 292, 268, 275, 248, 274, 263 | 122 | 54 |
| | 298, 260, 257, 262, 268, 265, 285, 276 | 115 | 55 |
| `6e988ea3` | 276, 212, 223, 229, **478, 485, 477, 513** | **217** | 24 |
| | 297, 251, 295, 252, 264, 236, 263, 219 | 38 | 22 |
| | 266, 203, 227, 224, **462, 445, 495, 433** | **206** | 24 |

**In two runs of three, every publish from the fifth on took twice as long.** None of the prototype's nine runs did that. We did not find why.

## The main job

`tallowmere` at scale 1, three runs each in turn, both under the lab and client of `6527494d`. The machine was otherwise idle: 32 cores of an AMD EPYC (family 25), the slower kind. These are all the runs made. Times are in ms.

| | `4cb00e58` | `6527494d` |
|---|---|---|
| violations, lost sessions, lost leaders, failed operations, unprovoked elections | all 0 | all 0 |
| worst second | 248.7 (*), 90.5, 104.0 | 76.1, 75.2, 78.1 |
| of reads | 23.6 (*), 4.8, 5.0 | 6.5, 5.0, 5.0 |
| steady p99 | 80.5 (*), 12.7, 13.8 | 13.9, 12.5, 12.7 |
| calm p99 | 12.7, 12.4, 12.4 | 13.2, 12.4, 12.8 |
| write p50 | 5.13, 4.77, 5.05 | 4.87, 4.67, 4.70 |
| longest gap | 75.9, 77.6, 82.7 | 71.2, 69.8, 77.5 |
| worst second during the kill | 80.7, 78.1, 104.0 | 76.1, 75.2, 78.1 |
| the pause | 75.2, 90.5, 71.8 | 70.1, 68.8, 71.5 |
| the isolation | 81.1, 71.9, 77.4 | 71.5, 68.7, 78.0 |
| servers' CPU, s | 646, 626, 635 | **718, 709, 712** |
| replicas' | 377, 370, 372 | **446, 440, 444** |
| proxies' (the difference) | 269, 256, 263 | 271, 268, 268 |
| servers' memory, MiB | 14,935, 17,235, 16,048 | 9,333, 9,197, 8,904 |
| replicas' | 11,699, 13,967, 12,825 | 7,147, 6,986, 6,701 |
| sum of peaks, with the set-up | 23,454, 31,439, 31,952 | 10,335, 10,287, 10,116 |
| caches lapsed, voided | all 0 | all 0 |
| drivers' own delay at p99 (all kept up) | 3.8, 2.1, 2.2 | 2.7, 2.4, 2.5 |
| the machine's wait for its host's CPUs, s | 116.3 (*), 6.3, 6.0 | 13.0, 5.9, 4.5 |

(*) That run waited far longer for its host's CPUs, and its worst second came away from any fault. No gain is claimed from it.

The worst second is better than the old program's best here, but no better than its 73 to 84 ms on [another day](../where-the-time-goes.md#the-main-job-on-one-machine-at-two-commits). Memory fell by 43%.
**The replicas take 19% more CPU,** which is 14 s each, or about 37 µs for each change. The [history](../history-and-undo.md)'s profile would explain half of that. No run has separated it from the smaller heaps and the new threads.

## `region` at 0.25 again, with the fan-out's lanes

`4cb00e58` against `ad4bbdf3`, in turn, with sockets, on the same kind of machine. Six runs were begun. The first of the old program outlasted its limit on a very busy host, and the last of the new was stopped before its answers were checked. The drivers kept up in none.

| | old, run 2 | old, run 3 | new, run 1 | new, run 2 |
|---|---|---|---|---|
| the machine's wait for its host's CPUs, s | 86 | 2 | **493** | 2 |
| violations, lost sessions, lost leaders, failed operations, unprovoked elections | 0 | 0 | 0 | 0 |
| worst second | 526 | 663 | 1,642 | 482 |
| of reads | 558 | 484 | 2,517 | **1,183** |
| steady p99 | 117 | 134 | 1,264 | **260** |
| calm p99 | 72 | 80 | 531 | 83 |
| write p50 | 17.5 | 16.8 | 139.1 | 19.4 |
| seconds with a p99 over 50 ms, of the 60 not within 5 s after a fault begins | 53 | 52 | 60 | 57 |
| longest gap | 69 | 88 | 150 | 77 |
| `watch_ms` p99 | 260 | 361 | 1,394 | 299 |
| servers' CPU, s | 993 | 1,043 | 1,012 | 1,103 |
| replicas' | 405 | 455 | 459 | **530** |
| proxies' | 588 | 588 | 554 | 573 |
| servers' memory, MiB | 22,783 | 22,929 | 17,739 | 17,592 |
| sum of peaks | 22,934 | 23,215 | 17,810 | 17,659 |
| caches lapsed | 17,915 | 28,557 | 161,235 | 5,485 |
| caches voided | 0 | 0 | 16 | 0 |
| drivers' own delay at p99 | 26 | 29 | 1,233 | **213** |

In the new program's one run on a quiet host, the steady p99 and the reads' worst second were twice the old one's, and the drivers were seven times later. That goes the same way as the runs of `f6dfc004`, and is not traced.

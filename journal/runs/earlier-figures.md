# Figures up to `b30bd03c`

Each section names its commit. All are with the shipped defaults and real syncs, and figures that miss their target are in bold.
[The manual](../../docs/performance.md) has the current ones.

## On one machine

A 32-core virtual machine (AMD EPYC, 128 GiB, one disk), with servers and clients together, at `4a5f5d0`. [The journal](busy-runs.md) has every run.

```sh parse
make build
bin/bastion-lab run lab/workloads/tallowmere.yaml
```

| median of five runs (worst) | target | reached |
|---|---|---|
| violations, lost sessions or leaders, unprovoked elections, failed operations | 0 | 0 (0) |
| `worst_second_p99_ms` | 100 | 96 (**123**) |
| the second in which the master is killed | 50 | **84** (**96**) |
| `longest_gap_ms` | | 81 (89) |
| `steady_p99_ms` | 5 | **18** (**26**) |
| `held.max_ms` | 2,500 | 2,231 (2,390) |
| read p99, ms | 5 | 3.8 (**5.7**) |
| `cache_hit_ratio`; the drivers' lag at p99, ms | | 0.990; 3.1 |
| `server_cpu_s`, in 75 s | | 548 (566) |
| `server_rss_mib`, five replicas and six proxies | | 8,179 (8,217) |

### Busy names

The same machine and commit. [caching](../../docs/concepts.md#caching) says what makes a name busy.

| median of five runs (worst), in ms | target | reached |
|---|---|---|
| `busy-names`: steady p99 | 30 | 21 (24) |
| its worst second, with two failovers and two publishes | 200 | 69 (146) |
| p99 of its reads; of its lists | 20; 20 | **42** (**52**); 5.5 (7.0) |
| its first and second publish of 24 KiB reach the last of 20,000 watchers | 500 | **549** (**599**); 483 (**535**) |
| `fanout`: the last of 30,000 watchers | 100 | **270** (**285**) |
| other writes' worst second | 15 | **43** (**46**) |
| read p99, with a frozen cacher | 5 | **276** (**439**) |

[On separate machines](busy-machines.md) `busy-names` had a steady p99 of 45 to 73 ms, and `fanout` reached its last watcher in 470 to 600. etcd, whose caches may be stale, is quicker in `fanout`.

### Older figures

These are from a 32-core Intel Xeon, before the work on failover and busy names, and with a cache lease of 4 s.

At `c15d743`:

| | target | reached |
|---|---|---|
| `fanout`, ten publishes in two runs, median (worst): acknowledged | 100 ms | 99 (**111**) |
| the last of 30,000 watchers is current | 150 ms | **154** (**173**) |
| other writes' p99 in that second | 25 ms | **27** (**32**) |
| the whole cell restarts under 90,000 clients, one run | 15 s, none lost | none lost; a gap of 6.0 s; changes normal by 9 s; reads flow by 12 s, and **their backlog is gone by 17** |
| `--tls`, with ACLs, one run | 1.25 times | a worst second of 242 ms and a steady p99 of 8.8, as in the best run without |

The rest is from the same machine, at `d048c27`:

| | target | reached |
|---|---|---|
| a cache hit (`go test -run - -bench CacheHit`), beside other work | 200 ns, no allocation | 150 ns, none |
| memory of a replica | 4 GiB | [1.2 to 1.4 GiB](../memory.md), measured later than the rest |
| memory of a proxy, all told, over its 15,000 connections | 16 KiB each | 12.5 to 14.9 KiB |
| a planned handover, three in one run | a gap of 50 ms | 26 ms at most |
| 90,000 clients start at once, five runs | serving all within 15 s | open, with their watches, within 10 s; reads keep up 7 to 12 s after they begin |
| `--tls`, with ACLs, three runs between the five: worst second | 1.25 times | 251, **412**, 239 ms: the median is 1.05 times |
| its steady p99 | 1.25 times | **9.9**, 6.8, 6.9 ms: the median is 1.0 times |
| its cost | no session lost | none lost; 7% more CPU, and 510 to 600 MiB for each proxy |

```sh parse
bin/bastion-lab run lab/workloads/fanout.yaml
bin/bastion-lab run lab/workloads/tallowmere.yaml --set 'duration: 45s' --set 'events: [{at: 10s, every: 15s, do: stop_master, for: 1s}]'
bin/bastion-lab run lab/workloads/tallowmere.yaml --set 'duration: 35s' --set 'events: [{at: 10s, do: kill_cell, for: 1s}]'
bin/bastion-lab run lab/workloads/tallowmere.yaml --tls
bin/bastion-lab run lab/workloads/tallowmere.yaml --set 'duration: 30m' --set 'events: []'
```

A write that a dead client holds up waits afresh after a restart of the whole cell: 10.8 s in all, in that run. In `fanout` the read p99 was 206 to 222 ms,
for a watcher's read then [waited for its watch](../crowds.md), and nobody can cache the file while a frozen client holds up its write.

### Half an hour without faults

At `c15d743`, with the machine to itself: no election, no lost session, no failed operation, and no violation in 753 million operations.
The steady p99 was 9.2 ms, and the worst second 139. What we saw, looking every 30 s, in MiB:

| minutes | 0 to 6 | 6 to 12 | 12 to 18 | 18 to 24 | 24 to 30 |
|---|---|---|---|---|---|
| a replica's memory, at most | 2,384 | 2,328 | 2,353 | 2,434 | 2,256 |
| a proxy's | 259 | 259 | 257 | 258 | 259 |
| a replica's disk, least and most | 2,446, 4,786 | 2,856, 5,255 | 2,820, 5,493 | 2,861, 5,741 | 2,995, 5,973 |
| and their mean | 3,216 | 3,376 | 3,547 | 3,617 | 3,634 |

A disk swells during each compaction, and falls back to about 3 GiB. The mean levels off, though the highest swelling that we caught rose in each period; in
[36 minutes of the same writes on one replica](../stalls.md#small-files-both-ways), looked at three times as often, it did not.

An earlier run, at `1ac7475`, did worse. Its disks kept growing, which [is mended](../stalls.md#small-files-both-ways). And **its master changed at least four times in five seconds**,
35 s after we began the project's whole test suite on the same cores and disk. We take that for the cause, and did not prove it.

[capacity](../../docs/deploying.md#what-to-provide) has larger fleets and heavier loads.

## Beside etcd and ZooKeeper

One run each at `c15d743`, on a 32-core AMD EPYC virtual machine, at scale 0.15: the largest at which we got all five to run.
[The whole table](comparison/comparison.md) has the command and the caveats, and [the journal](../peers.md) says how each is driven.

![Each second's p99 of changes, for five systems](comparison/over-time.svg)

| | Bastion | etcd | ZooKeeper | etcd, tuned | ZooKeeper, tuned | target, against the better untuned |
|---|---|---|---|---|---|---|
| `worst_second_p99_ms` | 233 | 1,627 | 13,796 | 429 | 1,931 | half: 0.14 |
| `steady_p99_ms` | 6.8 | 110 | 6,975 | 24.4 | 22.6 | half: 0.06 |
| p99 before the first fault, ms | 7.4 | 14.9 | 4.8 | 13.9 | 5.0 | |
| `server_cpu_s` | 140 | 590 | 275 | 603 | 382 | half: **0.51** |
| `last_watcher_ms`, `fanout` at scale 1 | 181 | 219 | 418 | | | no later: 0.83 |
| peak writes a second | 140,738 | 29,517 | 45,648 | | | three times: 3.08 |

CPU is on the line: it was 0.47 of ZooKeeper's at `d048c27`, and 0.51 now. So is the peak: ZooKeeper once reached 47,674 writes a second,
against which it is 2.95 times, and some of our gain in it is from the lab's cheaper drivers.

- The peers' `steady_p99_ms` is mostly the effects of faults that outlast the 5 s that it leaves out. **Without faults ZooKeeper is quicker**: at p99 in this
  run (it was level in the one before), in the median write (2.4 against 3.4 ms) and in the read p99 (1.1 against 1.8).
- etcd uses less memory (5,849 against 7,850 MiB). Untuned it lost 482 sessions, and its figures are from that run.
- `last_watcher_ms` is the median publish. With a frozen cacher, which only Bastion waits for, it was 1,763 ms against etcd's 303.
  **Bastion's read p99 in `fanout` was 530 ms**, mostly from the seconds in which that file cannot be cached, against etcd's 3.5.
  At `d048c27` it was 47 to 53 ms without the freeze, and `last_watcher_ms` was 187, **285** (on a busy host), 185 and 204.
- Bastion's groups of clients each have their own driver, and the peers' share theirs.

### With a sick master

Five runs each of `sick-master` at `7c29d52`, at scale 0.04 and without its slow disk, on 8-core virtual machines whose hosts were shared. Each figure is the median run's worst second, in ms.
[The journal](failover-peers.md) has the command and every run, one of each tuned peer's that failed included.

| the master is | Bastion (target: 500) | Bastion, with no proxies | etcd | ZooKeeper | etcd, tuned | ZooKeeper, tuned |
|---|---|---|---|---|---|---|
| cut off from proxies and clients | 161 | **2,238** | 1,275 | 19,524 | 337 | 224 |
| 200 ms late | 53 | 203 | 929 | 996 | 15,155 | 6,485 |
| 40 ms late | 239 | 270 | 193 | 238 | 301 | 368 |
| on a narrow link | **525** | **670** | 17,356 | 15,567 | 16,350 | 15,929 |
| short of CPU | 37 | 143 | 407 | 77 | 207 | 172 |
| `steady_p99_ms` (target: 20) | 7.1 | **94** | 9,418 | 10,251 | 7,280 | 8,189 |

Bastion replaces the master in the last four faults, and so is slow for about a second of each. The peers mostly keep theirs.

## Against the baseline

The main job, three times each and alternately, on a 32-core AMD EPYC virtual machine. Every run is here, in order.

| | `baseline` (`34be595`) | `c15d743` |
|---|---|---|
| `worst_second_p99_ms` | never finished; 39,425; 36,326 | 261; 253; 265 |
| `steady_p99_ms` | never finished; 29,665; 27,007 | **21.1; 13.0; 12.9** |
| `longest_gap_ms` | 2,720; 1,648; 1,692 | 229; 232; 236 |
| `held.max_ms` | never finished; 33,295; 26,981 | 4,692; 4,692; 4,698 |
| `sessions_lost` | 13,479; 0; 0 | 0; 0; 0 |
| failed operations | 1,266,249; 0; 0 | 0; 0; 0 |
| read p99, ms | never finished; 12,877; 13,816 | 3.5; 3.0; 3.0 |
| `cache_hit_ratio` | 0.384; 0.956; 0.954 | 0.989; 0.989; 0.989 |
| `server_cpu_s` | 1,099; 1,045; 1,043 | 497; 479; 474 |
| `server_rss_mib` | 28,798; 32,153; 30,239 | 12,434; 12,305; 12,103 |
| `driver_lag_p99_ms` | 94,489; 10,553; 10,729 | 2.8; 2.3; 2.3 |
| seconds that its cores, together, waited for the host | 323; 1; 1 | 21; 2; 3 |

No run had a violation or an unprovoked election. "Never finished" means that too many of the operations never succeeded for the figure to exist.

Each commit ran with its own lab, and **part of the gain is the lab's**: [its drivers are cheaper](../full-size.md), and leave more of the machine to the servers.
The baseline's were 11 to 94 s behind. It did not keep up, and a ratio of latencies would mean nothing.

**The steady p99 missed its 10 ms in all three runs**: on this machine an ordinary second has 10 to 15. At `d048c27` three such runs had 89.6, 15.6 and 12.5.

## On separate machines

At `7c29d52`, on AMD EPYC virtual machines whose hosts were shared: five replicas of 8 cores, eight proxies of 6, and 25 client machines, 1 to 3 ms apart.
Every run had the main job's load. None of the seven had a violation, a lost session or a failed operation. Without faults a second's p99 was about 50 ms.
The targets are those for one machine.

| the main job, in which the master loses power, is paused and is cut off | target | three runs |
|---|---|---|
| `worst_second_p99_ms` | 100 | **213, 149, 219** |
| the second in which it loses power | 50 | **149, 92, 91** |
| `steady_p99_ms` | | 56, 62, 77 |
| read p99, ms | | 12, 8.8, 10 |

Each of the other faults was run twice, the second time on better machines. The hosts of the worse withheld up to half of a server's time.

| | target | on the better machines | on the worse |
|---|---|---|---|
| the master is sick in [five ways](#what-each-failure-costs): worst second, ms | 500 | 69 to **838** | **1,219 to 4,840** |
| it is cut off from the proxies | 500 | 210 | 346 |
| a proxy is cut off from the replicas | 600 | 472 | no result |
| a proxy hangs; **1,394** in a later run, with today's cache lease | 600 | **2,309** | **2,461** |
| all proxies are cut off for 30 s: changes are normal again, and reads, s after the heal; **10, 23** in that later run | 5 | **7, 12** | **9, 15** |
| a majority's processes restart: the cell serves, s after their start | 5 | 3.2 | **6.3** |
| all five lose power, with 1.3 GB stored: the cell serves, s after their start | | 4.6 | 33, as one needed a snapshot |

[The journal](failover-machines.md) has every run, and what stands in the way of each target.
[Earlier runs](../separate-machines.md) have one with 1% packet loss on every link, in which the worst second was 546 ms, and what the master's link carries.

## What each failure costs

These are from separate machines under the main job's full load, where the p99 of changes is about 50 ms without faults. No session was lost.
Machines that are short of CPU do much worse: the section above has those figures too.

| the master | p99 of changes in the worst second, ms | the mastership moved by |
|---|---|---|
| loses power | 90 to 150 | election |
| is paused, or cut off from everything | 120 to 220 | election |
| is cut off from the proxies | 210 | it stayed |
| is 200 ms late | 200 | election |
| is 100 ms late | 520 | handover |
| has a link of 100 Mbit/s, a third of what it needs | 840 | handover |
| loses 5% of its packets | 280, and at least 140 for as long as that lasts | it stayed |
| has a disk of 100 operations a second | 70 | it stayed |

If the processes of a majority restart, the cell serves about 3 s after their start, which is what it takes to load 2 GB.
After an outage of 30 s, the backlog keeps changes slow for 7 to 10 s more, and reads for 12 to 23.

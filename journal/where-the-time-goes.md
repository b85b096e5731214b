# Where the time goes

## The question

On 32 cores the main job's clients, proxies and replicas wait for each other's cores, share one disk, and have a round trip of 50 µs. It has not been timed on separate machines for several releases.
**With a machine for each server, in TLS and three zones, how far is each phase from the hardware's limit, and is the rest computing, sending, disk or waiting?**
`tallowmere` has no burst, so `region` at 0.25 is run for that.

## The answer

**The machines mostly wait, and what they wait for is round trips and each other's hosts.** In no phase did a server's process average three cores. The disk is never the limit.
The main job's worst second was 444 ms in both runs, against a limit of about 65 and a mark of 150. Neither came at a fault: each came while one machine on the path was slow even for bare round trips.
No run had a violation, a lost session or leader, or a failed operation, in 42, 42 and 73 million answers.

At `4cb00e58`, with the defaults. Five replicas of 8 cores; 9 proxies and 12 drivers of 4 cores, and 18 of each for `region`. They are virtual machines on shared AMD EPYC hosts (family 26), which withheld 0.2 to 1.3 cores from each on average.
Traffic goes through tunnels that use the machines' own cores. The kernel counts each byte twice there, so the rates of sending here are half the lab's. We added no delay between zones. The master was killed, stopped by a signal, and cut off by a firewall.
The commands are [the usual ones, with `sample`](../lab/README.md#on-many-machines), and `run` prints the same table on one machine. These are all the runs made. Where a cell has two figures they are of runs 1 and 2. Only run 1 was profiled, and **its drivers were 11.9 ms late at p99, which is over the 10 allowed**.

What the hardware did alone:

| | |
|---|---|
| a bare UDP round trip, during steady state | p50 2.3 to 2.9 ms; p99 15 to 26 ms |
| a replica sending to four others | 561 MiB/s in all |
| writing 8 KiB and syncing; large writes | p50 0.09 to 0.19 ms; 350 to 1,170 MiB/s |

### The table

Times are in ms unless they say otherwise. Cores are run 2's, up to the 90%, as "in the program + in the kernel". A machine's kernel time is nearly all sending and receiving, tunnels included.

| phase | half | 90% | last | one change: p50; p99 | the limit, and how it was counted | up to the 90% | why the last were last |
|---|---|---|---|---|---|---|---|
| loading 512,000 files | 16.9, 17.3 s | 20.7, 21.9 s | 21.8, 23.1 s | 110, 125; 419, 334 | **14.2 s**: four copies of 1,993 MiB through the master's link | **Sending.** The master's machine: 1.4 + 1.8 cores of 8, 410 MiB/s, and a disk wait for 1% of the time. For the 11 s of large files its link is full. For the small ones its coordinator is 72 to 99% busy, at about 50,000 a second. | No tail: they were last in line. |
| first start of 90,000 sessions | 13.0, 13.6 s | 17.8, 17.9 s | 21.4, 22.9 s | 20, 24; 70, 110 | **2.4 s**: a proxy's 10,000 handshakes of 0.65 ms on four cores, and its 440 MiB | **Waiting.** Proxies: 0.7 + 1.1 of 4 cores, with 0.65 threads waiting for one and 0.6 withheld. Drivers: 0.7 + 1.0, with 1.1 waiting. The master's coordinator is 25 to 57% busy. Each driver starts 256 sessions at a time, and each makes some 16 calls in series. | A slower machine. One driver had 36 and 39% of the last tenth, and 9% of the sessions. In run 2 its host withheld 1.9 cores. |
| steady state, to the first fault | 16.9, 16.9 | 35, 29 | 253, 149 | 16.9, 16.9; 72, 47 | **p50 7.3 to 7.9; p99 16 to 26**: bare trips to the proxy, the master and a majority, drawn from the same second | **Waiting for the network.** The master's process: 1.0 + 0.5 cores, and its coordinator waits for input 59% of the time. Proxies: 0.2 + 0.2. A sync takes 0.3 ms. [Below](#one-change) is one change. | Waiting for others: cachers' acknowledgements, and bare trips that themselves have a p99 of 15 to 26. |
| the master is killed | 147, 109 | 199, 128 | 257, 168 | 112, 75; 232, 143 | **13**: five trips, to pre-vote, vote, commit, send again and answer | **Waiting** 52 and 53 ms for the election, and 36 and 23 more for the first answer. Then the backlog drains for 111 and 52, with the new master at 0.9 + 0.4 cores. | They were behind the backlog. No driver stands out. |
| it is paused | 213, 164 | 235, 183 | 2,448, 269 | 156, 116; 257, 229 | **63**: those, and 50 ms of silence | **Waiting** 117 and 82 ms for the election, and 24 and 31 for the first answer. No replica used 1.5 cores. | The same. Run 1's 2,448 is one cache lease, so we take it for a client that crashed with the fault. |
| it is cut off | 227, 146 | 275, 173 | 356, 209 | 179, 115; 310, 203 | **63** | **Waiting** 141 and 68 ms for the election, and 16 and 34 for the first answer. No replica used a core. | The same. |
| widest fan-out, to 2,580 watchers | 127, 78 | 145, 85 | 203, 105 | 97, 62 | **14**: a write, a round of invalidation, and half a trip | **Waiting** for the write, which is two thirds of it: it waits for the slowest cacher. Proxies: 0.2 + 0.2 cores. | One machine: a driver had 62 and 30% of the last tenth, and a tenth of the watchers. |
| `region` at 0.25: the burst, of 13,500 changes a second | 56 | 363 | 5,695 | 56; 788 | **p50 9.8; p99 45**: as for steady state | **Waiting for cachers,** for about 60% of a change's time at the master. Its coordinator is 54 to 83% busy, and its process takes 1.4 + 0.4 cores. | Slower machines. Three drivers lost 1.8 to 2.6 of their 4 cores to their hosts. One of them made 82% of the slowest tenth, and another's caches lapsed. |

| run | workload | worst second; of reads | at the three faults | steady p99 | p99 before the first fault | first start, s | caches lapsed |
|---|---|---|---|---|---|---|---|
| 1 | `tallowmere` | 444; 621 | 161, 221, 259 | 205 | 72 | 21.4 | 394 |
| 2 | `tallowmere` | 444; 20 | 107, 174, 155 | 123 | 47 | 22.9 | 1,209 |
| 3 | `region` at 0.25 | 1,902; 13,824 | 287, 677, 1,670 | 660 | 152 | 21.8 | 116,680 |

Run 3's drivers were 116 ms late at p99, so it counts toward no mark. In run 1 the third master's bare round trip rose to 10 ms, which made the worst second. It resigned as slow after 11 s, which no fault provoked, and was elected again at the next fault.
In run 2 the worst second came while the writers' driver had bare round trips of up to 291 ms, and the master took 6 to 10 ms for a change.

### One change

The median write in steady state, in ms. The last row is what is left.

| | | how it was measured |
|---|---|---|
| client to proxy, and proxy to master | 5 | bare trips |
| at the master, until it is applied | 5.0 | the master's mean: 1.0 for cachers, and 4.0 for the log, of which a sync is 0.3 and a trip 2.4 |
| the poll | 2.2 | bare trips to a majority |
| batching, credit, wake-ups and the driver's own lateness | 4.7 | |

### What the CPU is for

Cores, by the profiles of runs 1 and 3.

| | in all | the program's own code | Pebble and the log | socket calls | TLS | scheduler | collector |
|---|---|---|---|---|---|---|---|
| master, loading | 2.02 | 0.56 | 0.74 | 0.22 | 0.32 | 0.11 | 0.07 |
| master, steady | 1.53 | 0.52 | 0.49 | 0.17 | 0.08 | 0.22 | 0.05 |
| follower, steady | 0.91 | 0.26 | 0.40 | 0.11 | 0.03 | 0.10 | 0.02 |
| proxy, first start | 1.24 | 0.16 | | 0.24 | **0.74** | 0.02 | 0.07 |
| proxy, steady | 0.44 | 0.15 | | 0.20 | 0.04 | 0.06 | |
| master, `region`, steady | 1.98 | 1.11 | 0.27 | 0.20 | 0.09 | 0.23 | 0.08 |

By the execution trace of the main job's master, the coordinator runs for 38% of the time, in 3,750 stretches a second, and waits for a core for 4%. The log's writer is in system calls for 16%.

## What it says to speed up

1. **A killed master is replaced no sooner than a silent one could be:** after 52 to 59 ms, where two trips are 5. We guess that the kernel closes its sockets only once it has freed its gigabytes of memory.
2. **The backlog of a failover takes as long again as the gap.** Some 600 changes need 50 to 110 ms more, with no process near full. They come in windows, each of several round trips.
3. **A write takes seven round trips' time, where three are needed.** The poll is one, and nearly two more are waits for a batch or for credit.
4. **One starved client machine sets the whole cell's p99,** since a change waits for its slowest cacher, and a machine that is slow but alive is not left out as a dead one is.
5. **The first start is nine times its limit,** with half of every machine idle. Much of that is the lab's own 256 at a time. Handshakes are 58% of a proxy's CPU.
6. **The store does a third of a replica's work in steady state,** a minute after the load. It wrote 120 to 145 MiB/s for about 8 of changes, and its check of itself took 0.3 of a core.

## The main job on one machine, at two commits

`1c4515cb` against `3131316b`, alternately, on one machine of 32 cores of the slower EPYC kind, each under its own lab. The first run of `1c4515cb` was disturbed by its host.

| `tallowmere` | `1c4515cb` | `3131316b` |
|---|---|---|
| worst second, ms | 93, 75, 77 | 84, 73, 74 |
| steady p99, ms | 30.2, 12.9, 12.1 | 13.5, 13.8, 12.1 |
| servers' CPU, s | 645, 623, 617 | 650, 648, 608 |
| memory, GiB | 14.7, 14.7, 16.2 | 20.7, 19.0, 20.0 |
| on another machine, both under the newer lab: memory, GiB | 13.6, 14.8 | 13.6, 14.0 |
| and the worst second, ms | 84, 89 | 99, 82 |

So the rise in memory came with the lab, and not with the servers.

# After the master's stages

## The question

The master now admits changes in its shards and plans entries ahead, proxies pace fan-outs by their delay, and replicas keep a history. One full machine showed less memory but no shorter waits.
**On separate machines, which of the waits above have gone?** The two commits take turns on the same machines, since hosts differ more than commits do.

## The answer

**None that these runs can show. The servers' memory fell from 14 GiB to 9.7.** The machines still mostly wait for round trips and for slow hosts. The one whole run of `6e988ea3` is better than both of `4cb00e58` in some rows, and worse in others.
[On one machine](runs/after-the-stages.md), with the old coordinator nine tenths busy, the median change did fall from 20 ms to 12.

Six runs were made, `6e988ea3` first, both under that commit's lab, on new machines of the same sizes. **The first three have no result, and their answers were not checked:** our schedule gave each run a fixed time, and ended
the busiest driver while it was still closing its sessions or saving its history. The other three had no violation, lost session or leader, or failed operation, in 42 million answers each.

This table is run 5, of `6e988ea3`, and has runs 4 and 6, of `4cb00e58`, in brackets. Run 4's drivers were 15 ms late at p99. A bare round trip took 2.1 to 2.7 ms at the median in run 5, and 12 to 23 at p99. A replica could send 680 MiB/s.

| phase | half | 90% | last | one change: p50; p99 | the limit | up to the 90% | the last |
|---|---|---|---|---|---|---|---|
| loading, s | 19.7 (23.9, 19.7) | 24.8 (29.6, 25.3) | 26.0 (31.1, 26.7) | 129; 321 ms | 11.7 | Sending 357 MiB/s. The master's machine: 1.7 + 1.8 cores, and 1.4 withheld. | no tail |
| first start, s | 15.2 (15.8, 14.6) | 31.8 (28.7, 24.2) | 36.7 (35.2, 29.2) | 23; 177 ms | 2.4 | Waiting. Proxies' machines: 0.6 + 0.9 cores of 4. | One driver had 35% of the last tenth, and 9% of all. |
| steady state | 24.6 (47.2, 20.1) | 46 (98, 36) | 203 (305, 274) | 24.6; 84 (172, 78) | p50 7.6; p99 23 | Waiting. The master: 1.3 + 0.6 cores, with 0.8 threads waiting for one and 1.4 withheld. | slow hosts |
| the master is killed | 85 (164, 73) | 112 (194, 93) | 138 (210, 117) | 75; 138 | 13 | Waiting 46 ms (43, 42) for the election. | the backlog |
| it is paused | 187 (185, 288) | 212 (205, 322) | 222 (234, 409) | 133; 225 | 63 | Waiting 95 ms (82, 145) for the election. | the backlog |
| it is cut off | 170 (113, 94) | 196 (146, 167) | 210 (155, 242) | 129; 214 | 63 | Waiting 64 ms (69, 73) for the election. | the backlog |
| widest fan-out | 94 (99, 129) | 111 (125, 145) | 212 (191, 195) | 87 | 14 | Waiting for the write. | One driver had 99% of the last tenth. |

| run | 1, new | 2, old | 3, new | 4, old | 5, new | 6, old |
|---|---|---|---|---|---|---|
| worst second, ms | | | | 223 | 185 | 317 |
| steady p99, ms | | | | 129 | 87 | 82 |
| caches lapsed | | | | 38 | 0 | 757 |
| servers' memory before the first fault, GiB | 9.7 | 14.0 | 9.7 | 14.3 | 9.8 | 14.0 |
| a change at the master then, mean ms | 17.9 | 7.1 | 5.5 | 11.7 | 8.0 | 7.2 |
| its coordinator, % busy | 47 | 57 | 51 | 49 | 51 | 57 |
| elections in the logs, where the founding and the faults make four | 4 | 6 | 8 | 6 | 5 | 5 |

In runs 4 to 6 the further elections were of masters that resigned as slow, before the sessions were opened. We did not look into those of runs 2 and 3.

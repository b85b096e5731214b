# Many machines at cell version 8

## The question

On 32 cores a region's clients, proxies and replicas wait for each other's cores, and scale 1 fits only if it is packed, with no sockets or TLS.
The last runs on separate machines were [before the master's stages](../region-machines.md) for `region`, and [before its waits were mended](../where-the-time-goes.md) for the main job.

1. **With a machine for each server, in TLS and three zones, what makes the worst second, the steady p99 and the burst of `region` at 0.25?**
2. **Does the code that is to be released meet the marks there,** for that and for `tallowmere`?
3. **Does `region` at scale 1, with a connection for each session, now run with nothing failed?** What machines does it need?

## The answer

**Every mark of time is missed. No checked run had a violation, a lost session or leader, or a failed operation, and that includes scale 1,** where [2.4 million failed before](../region-machines.md#a-million-sessions-again).

| at `508c152f`, ms | runs | median | mark | a bare round trip: p50; p99 |
|---|---|---|---|---|
| `tallowmere`: worst second | 186, 269, 158 | **186** | 150 | 1.7 to 2.1; 14 to 24 |
| its steady p99 | 71, 54, 80 | **71** | 15 | |
| `region` at 0.25: worst second | 594, 496, 659 | **594** | 250 | 2.1 to 2.3; 20 to 26 |
| its steady p99 | 133, 175, 306 | **175** | 25 | |
| `region` at 1: worst second | 66,256 | | 1,000 | 3.1; 47 |

A run counts toward a mark only with no unprovoked election, and with drivers that are at most 10 ms late. **Only runs 5, 6 and 7 [below](#every-run) do.**

- **Up to a quarter of a region, a failover seldom makes the worst second.** In five of the six runs a machine that was starved by its host did: a proxy in four, and the master in one.
- **The steady p99 is mostly a wait for slow trips, above all to cachers.** These machines cannot show its marks: a change that made only the bare trips that it must would have a p99 of 19 to 67 ms, and with three cachers 32 to 138.
- **The burst of a quarter is carried,** with the coordinator 40 to 58% busy.
- **At scale 1 the steady load just fills a master of eight cores, and the burst is about twice what it can do.**

## The machines

They are virtual machines on shared AMD EPYC hosts, of family 25 in runs 1 and 2 and of family 26 after that. Traffic goes through tunnels that use the machines' own cores. We added no delay between zones.
Five replicas had 8 cores and 32 GiB each. Proxies and drivers had 4 cores, but run 3's drivers had 3, and from run 4 on those of the `masters` group had 8, since they make most of the changes.

The commands are [the usual ones, with `sample`](../../lab/README.md#on-many-machines), and the settings the defaults. The master was killed, stopped by a signal, and cut off by a firewall, at the workload's times.
Each machine timed 40 UDP round trips a second to those that it talks to. Clocks were set before each run and compared after it, which gave the merges an error of 9 to 24 ms.
Runs 4 to 6 were made at the same time as 7 to 9, on other machines. All the runs took 309 core-hours.

**We chose the machines.** Before each group of runs we borrowed more than we needed, loaded them for 5 or 10 s, and gave back those whose hosts withheld the most, which was up to 3 cores.
That helped less than we had hoped, since hosts change from minute to minute. One that withheld 0.01 of a core in the trial withheld 3.5 in run 1.

**At scale 1 the workload had 4,800 `bundles`, and not 8,000.** The disks had 24 GiB free, and by arithmetic the files would just have passed the cap. They took 95% of it.

## Every run

Times are in ms. The lab counts no elections on many machines, so those are from the replicas' logs. All the unprovoked ones were of masters that resigned as slow.

| run | workload | at | proxies; drivers | checked | worst second; of reads | the seconds of the three faults | steady p99 | p99 before the first fault | bare trip: p50; p99 | drivers' delay | unprovoked elections | caches voided | first start, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `region` at 0.25 | `fc794137` | 18; 18 | 72 M | 21,414; 9,664 | 814, 3,548, 9,044 | 15,973 | 1,456 | 4.8; 79 | **16** | 0 | 4,930 | 37 |
| 2 | the same | `fc794137` | 18; 18 | 73 M | 2,139; 2,835 | 174, 315, 2,139 | 256 | 209 | 3.1; 42 | **25** | 0 | 55 | 54 |
| 3 | `region` at 1, and rate 0.33 | `b798faf7` | 69; 62 | 141 M | 26,685; 11,945 | 1,181, 9,029, 13,060 | 20,370 | 1,484 | 3.0; 74 | **413** | **1** | 4,478 | 67 |
| 4 | `tallowmere` | `508c152f` | 9; 12 | 42 M | 186; 200 | 73, 95, 107 | 71 | 49 | 1.7; 24 | **13** | 0 | 0 | 17 |
| 5 | | | | 42 M | 269; 79 | 44, 108, 97 | 54 | 43 | 1.8; 14 | 4.7 | 0 | 14 | 17 |
| 6 | | | | 42 M | 158; 64 | 82, 148, 135 | 80 | 51 | 2.1; 18 | 4.4 | 0 | 0 | 17 |
| 7 | `region` at 0.25 | `508c152f` | 18; 18 | 72 M | 594; 93 | 118, 106, 165 | 133 | 258 | 2.3; 20 | 4.8 | 0 | 21 | 24 |
| 8 | | | | 72 M | 496; 221 | 192, 195, 225 | 175 | 81 | 2.3; 26 | 7.8 | **1** | 12 | 30 |
| 9 | | | | 72 M | 659; 259 | 97, 382, 260 | 306 | 96 | 2.1; 24 | 7.9 | **1** | 1,992 | 27 |
| 10 | `region` at 1 | `508c152f` | 72; 66 | 292 M | 66,256; 54,761 | 8,327, 64,081, 44,879 | 56,852 | 2,264 | 3.1; 47 | **29** | **1** | 123,054 | 55 |

Runs 1 to 3 were profiled. One more was begun on run 1's machines, and stopped while it loaded its files, once we had seen how slow two of its replicas were.
In runs 1, 3, 5 and 8 masters also resigned as slow outside the timed part. We did not trace which clients' caches were voided.

| run | what made the worst second |
|---|---|
| 1 | The third master's host withheld 3 to 4.7 of its 8 cores. It did about 10,000 of the burst's 13,500 changes a second for 20 s, and did not resign. |
| 2, 4, 5, 7, 9 | One proxy's machine was starved, so that bare trips to it took up to 2,362, 269, 259, 448 and 400 ms. In run 2 that came with the third fault, and in the others between faults. |
| 3 | The burst met a master whose host withheld 1.6 to 3.5 cores. Before that, the drivers of `masters` were slow cachers on their 3 cores, which was our mistake. |
| 6 | The pause. The election took 99 ms. |
| 8 | The master's host withheld 3.5 cores. |
| 10 | [The master was full](#scale-1). |

## Where the time goes

Times are in ms unless they say otherwise. Cores are up to the 90%, as "in the program + in the kernel". A machine's kernel time is nearly all sending and receiving, tunnels included.
The kernel counts each byte twice there, so the rates of sending are half the lab's. In runs 5, 7 and 10 no replica's machine waited for its disk for more than about 4% of any phase.
The limits of loading and of the first start are [those of like machines](../where-the-time-goes.md#the-table), and were not measured again. Those of a change are drawn from the same seconds' bare trips: to the proxy, the master and a majority.

### The main job, in run 5

| phase | half | 90% | last | one change: p50; p99 | the limit | up to the 90% | why the last were last |
|---|---|---|---|---|---|---|---|
| loading 512,000 files | 15.3 s | 18.3 s | 19.1 s | 85; 330 | **12 to 14 s**: four copies through the master's link | **Sending** 340 MiB/s. The master's machine: 1.3 + 2.0 cores of 8. | No tail: they were last in line. |
| first start of 90,000 sessions | 11.5 s | 15.7 s | 17.3 s | 18; 96 | **2.4 s**: a proxy's handshakes | **Waiting.** Proxies' machines: 0.8 + 1.1 cores of 4. Each driver starts 256 sessions at a time. | One driver had 21% of the last tenth, and 9% of all. |
| steady state, to the first fault | 12.2 | 22 | 145 | 12.2; 43 | **p50 5.9; p99 19** | **Waiting for the network.** A change is at the master for 4.7 on average, 0.8 of it for cachers. The master: 1.1 + 0.5 cores, with its coordinator 35% busy. | Bare trips, which had a p99 of 10. |
| the master is killed | 52 | 61 | 66 | 42; 69 | **9**: five trips | **Waiting** 10 for the election, and about 24 more for the first answer. The new master: 0.9 + 0.2 cores. | The backlog. |
| it is paused | 107 | 124 | 191 | 80; 144 | **59**: those, and 50 of silence | **Waiting** 67 for the election. | The backlog. |
| it is cut off | 89 | 97 | 123 | 69; 117 | **59** | **Waiting** 57 to 75 for the election: the firewall took 18 to set. | The backlog. |
| widest fan-out, to 661 watchers | 69 | 86 | 106 | 65 | **14**: a write, a round of invalidation, and half a trip | **Waiting** for the write, which waits for the slowest cacher. | One driver had 45% of the last tenth, and 11% of all. |

### A quarter of a region, in run 7

| phase | half | 90% | last | one change: p50; p99 | the limit | up to the 90% | why the last were last |
|---|---|---|---|---|---|---|---|
| loading 2.25 million files | 16.4 s | 29.0 s | 32.7 s | 94; 292 | **9 s**: four copies of 1,252 MiB | **Computing** for small files: 69,000 a second. The master: 2.2 + 0.8 cores, sending 196 MiB/s. | No tail. |
| first start of 250,000 sessions | 15.1 s | 20.6 s | 23.7 s | 25; 94 | **3.3 s** | **Waiting,** as above. The master: 2.5 + 0.6 cores. | One driver had 34% of the last tenth, and 7% of all. |
| steady state, to the first fault | 43 | 99 | 951 | 43; 258 | **p50 14; p99 67**, and with three cachers 28; 138 | **Waiting for cachers,** for 17 of a change's 27 at the master. The master: 1.8 + 0.6 cores, and 1.5 withheld. | A starved proxy. |
| the master is killed | 63 | 103 | 127 | 75; 166 | **12** | **Waiting** 12 for the election. Then the new master **computes**: 2.9 + 0.5 cores. | The backlog. |
| the burst, of 13,500 changes a second | 18 | 45 | 1,764 | 18; 99 | **p50 7.4; p99 22**, and with three cachers 15; 40 | **Waiting for the network.** A change is at the master for 9.6. The master: 2.5 cores, with its coordinator 40% busy. | The two faults, and a third master whose host withheld 2 cores. |
| it is paused | 107 | 127 | 159 | 82; 157 | **62** | **Waiting** 66 for the election. | The backlog. |
| it is cut off | 125 | 178 | 258 | 107; 261 | **62** | **Waiting** 60 to 75 for the election. | The backlog, on that slow host. |
| widest fan-out, to 30,379 watchers | 181 | 235 | 408 | 149 | **about 30**, if sending were free | **Waiting** for the write, and **sending**: proxies' machines have 0.4 + 1.1 cores. | One driver had 24% of the last tenth, and 7% of all. |

The burst was quicker than the steady state there, since its first masters had better hosts and that proxy had recovered.
A killed master was replaced within 7 to 22 ms, where it [took 42 to 59](../where-the-time-goes.md). A silent one took 58 to 149 ms in runs 4 to 9, and 199 to 282 at scale 1.

### Scale 1

This is run 10. But for one that resigned after 2 s, the masters' hosts withheld under 0.3 of a core on average, so **here the limit is the product's.**

| phase | half | 90% | last | one change: p50; p99 | up to the 90% | why the last were last |
|---|---|---|---|---|---|---|
| loading 9 million files | 60 s | 106 s | 117 s | 80; 374 | **Computing:** 77,000 a second. The master's machine: 2.1 + 1.7 cores. | No tail. |
| first start of a million sessions | 38 s | 49 s | 55 s | 138; 362 | **Computing** at the master, whose machine has 3.9 + 2.2 cores. | One driver had 7% of the last tenth, and 2% of all. |
| steady state, to the first fault | 299 | 867 | 87 s | 299; 2,264 | **Computing:** 23,000 changes and 148,000 reads a second. The coordinator is 94% busy. The process takes 4.6 cores, and the machine 6.2. The bare trips' limit is 15; 52. | The backlog had begun. |
| the burst, of 54,000 changes a second | 23 s | 48 s | 73 s | 23 s; 61 s | **Computing:** 23,000 changes and 121,000 reads a second, on the same cores. | The backlog, which was gone 26 s after the end. |

- **The steady load has no slack.** The cell carried it for 40 s, with seconds of 0.3 to 0.9 s in the timed part. It began to fall behind about 5 s before the first fault.
- **When it is behind, it does 22,000 to 35,000 changes a second,** beside 127,000 to 98,000 reads. The lower figure is that of the second and third masters, and the higher that of the first, when it was master again.
- **The collector costs a tenth of that.** It ran every 3 s. Seconds in which it ended had 22,000 changes and 81,000 reads, and the others 32,000 and 125,000.
- **The wait is not shared evenly.** Of the changes that were due in each second from the 31st on, over 1% were answered only when the whole backlog had gone. We did not find out why.
- **We found no rate that it keeps up with.** Run 3 had a third of the rates. Its steady load left the coordinator half idle, but its burst met a starved host. By arithmetic half the rates would just fit.

## What the servers take

These are runs 4 to 10. A server's cores are its process's. In brackets are its machine's, with the tunnel, which a real network would not need so much for.

| | `tallowmere` | `region` at 0.25 | `region` at 1 |
|---|---|---|---|
| the master's cores | 1.5 to 1.7 (2.6 to 2.9) | 2.4 to 2.8 (3.8 to 4.2) | 4.6 (6.2) |
| a follower's, before the first fault | 0.5 to 0.6 | 0.4 to 1.4 | 1.0 to 1.6 |
| a replica's memory, GiB | 1.2 to 1.8 | 2.1 to 2.7 | 6.4 to 7.7 |
| its disk in use, GiB | | 2.8 | 10.2 |
| the master sends, MiB/s: steady; loading | 46; 340 | 32; 196 | 121; 208 |
| a proxy's clients | 10,000 | 14,000 | 14,000 |
| its cores | 0.36 (1.1) | 0.43 (1.2) | 0.42 (1.5) |
| its memory, GiB: mean; most | 0.44; 0.61 | 0.58; 0.68 | 0.58; 0.77 |
| all servers' CPU in the 75 s, s | 540, 549, 580 | 1,022, 1,028, 998 | 3,098 |
| all servers' memory, GiB | 11.4, 11.9, 12.0 | 22.8, 23.2, 22.5 | 76.8 |

Outside the timed part one replica reached 5.4 GiB in run 7, and one 4.4 in run 8.

**A quarter of a region needs** five replicas of 8 cores, with 8 GiB, 16 GiB of disk and 2 Gbit/s, and 18 proxies of 2 cores and 1 GiB. Those sizes are reckoned from the table and the [caps](../../docs/limits.md#the-cells-cap), and were not run.
The cores must be the server's own: a host that withheld half of a master's eight stopped it from doing the burst, and one starved proxy sets the whole cell's p99.

**A region needs** 72 such proxies, and replicas with 32 GiB of memory and of disk for the caps. **No replica that we could borrow does its rates,** and we could not try more than eight cores.
Until one is shown to, divide a region that busy among four cells.

## What the profiles say

Cores at the master. Run 1's then had a fair host, and run 3's a starved one.

| | in all | shards | coordinator | fetches | collector | history |
|---|---|---|---|---|---|---|
| run 1, steady | 2.65 | 0.66 | 0.47 | 0.15 | 0.15 | |
| run 3, burst | 3.08 | 0.85 | 0.25 | 0.18 | 0.18 | 0.56 |

- Trimming the history was 0.40 of that 0.56. It was [made cheaper](../master-waits.md) before run 4.
- In run 2's burst the master collected every 2 s, and nearly all the changes that waited over 100 ms to be applied were in those seconds. One collection marked for 171 ms and took a core-second. Meanwhile each shard waited for a thread for longer than it ran. The heap's goal was 2 GB, on a machine of 32.
- A third of a proxy's time is in system calls, and no other function has over 5%.

## Wrong guesses

- **That a short trial would find the slow hosts.** It finds only those that are slow just then.
- **That the proxies' window holds fan-outs at their least rate on such a network.** The times fit that. But by arithmetic a proxy's tunnel could carry little more, so we changed nothing, and do not know.

## What to build next

1. **Let a busy master that has memory to spare collect less often.** That is a tenth of its capacity, and its longest stalls.
2. **Find why some changes wait for the whole backlog.** In order of arrival, by arithmetic, none would have waited much over 30 s.
3. **Let one starved proxy cost only its own clients.** They are slow cachers of everybody's names, for as long as they stay.
4. **Time a master of 16 cores or more** at scale 1.

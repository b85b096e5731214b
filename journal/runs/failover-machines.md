# Failover on separate machines, under full load

Does the work on sick masters, cut links and restarts hold on a real network, with the main job's 90,000 sessions, 5,000 writes and 400,000 reads a second?

**In seven runs there was no violation in 568 million answers, no lost session or leader, no needless election and no failed operation.** No fault that left a healthy
majority stopped the cell. The main job's worst second was 149 to 219 ms, where it had been 369. Three things still miss their targets by much:

- After a cut of 30 s, changes were normal in 7 s and reads in 12, against a target of 5.
- A proxy that hangs costs 2.3 s, against 0.6.
- One proxy on a starved machine can slow the whole cell's writes by seconds, again and again.

## How the runs were made

At `7c29d52`, with the defaults, in the clear, on AMD EPYC virtual machines: five replicas of 8 cores, eight proxies of 6, 24 client machines of 4, and one of 8 for the
set-up, shard 0 and the merge. Round trips were 1 to 3 ms, through tunnels that use the machines' own cores. The commands are in [lab](../../lab/README.md#on-many-machines), with 25 shards.
Each run had a fresh cell. Every machine compared its clock with one of them each second, and the runs were merged with the spread that this showed: 10 to 26 ms.

**The hosts were shared, and withheld time from the machines.** Runs 1 to 3 were on one set of machines, which grew steadily worse. We then started 60 others, kept the 38 from which
least was withheld in a test of 12 s, and made runs 4 to 7 there, with the same faults at the same times. These are all the runs, but for a rehearsal at scale 0.05.

| run | faults | answers checked | time withheld, %: replicas | proxies | clients | the median second's p99, ms |
|---|---|---|---|---|---|---|
| 1 | the main job's | 41.6 M | 0 to 29 | 0 to 23 | 0 to 44 | 46 |
| 2 | cuts and restarts | 107.8 M | 1 to 43 | 0 to 18 | 0 to 39 | 60 |
| 3 | sickness and power loss | 113.9 M | 9 to 46 | 0 to 56 | 0 to 39 | **523** |
| 4 | sickness and power loss | 114.0 M | 3 to 13 | 4 to 17 | 1 to 17 | 54 |
| 5 | cuts and restarts | 107.7 M | 1 to 5 | 2 to 21 | 1 to 23 | 45 |
| 6 | the main job's | 41.6 M | 0 to 5 | 1 to 26 | 0 to 26 | 53 |
| 7 | the main job's | 41.6 M | 3 to 13 | 1 to 19 | 1 to 17 | 52 |

- Runs 2 to 5 are `tallowmere.yaml` with other events and a longer duration. Each fault began within about half a second of its time.
- To be sure of the victim, we called `bastion handover` 5 to 7 s before each fault of the master. Those moves are not counted below, but their seconds are in the figures.
- A power loss closes no connection. We deleted the [witness](../../docs/deploying.md#restarts) after it, as a reboot would.
  In runs 3 and 4 it also dropped unsynced writes. The disk that can do that has only 8 GiB, so those two runs had half of the `bundles`, and stored 1.3 GB instead of 2.
- *Before* is one trial of `ea71ce9` on 254 machines, with the same load, servers of the same sizes, and clients of one core. Its faults came in one run, and in another order.
- *Normal* means that a second's p99 is under 300 ms.

## The main job

Figures are the p99 of changes in ms, and those that miss their target are in bold. The targets were set for one machine, where an ordinary second has about 10 ms and not 50.

| | target | before | run 1 | run 6 | run 7 |
|---|---|---|---|---|---|
| worst second | 100 | 369 | **213** | **149** | **219** |
| the master loses power | 50 | | **149** | **92** | **91** |
| is paused | 100 | | **208** | **120** | **219** |
| is cut off | 100 | | **213** | **124** | **126** |
| longest gap | | | 155 | 78 | 150 |
| steady p99 | | | 56 | 62 | 77 |
| read p99 | | | 12 | 8.8 | 10 |
| `held.max_ms` | | | 4,541 | 4,542 | 4,538 |
| hit ratio; the drivers' lag at p99 | | | 0.973; 3.8 | 0.973; 2.4 | 0.973; 1.9 |

Each run had three elections, one for each fault. The worst second of run 6 was no fault's.

## A sick master, and power loss

The worst second of each fault and of the 5 s after it, with how the mastership moved. Run 3 was seconds behind before its first fault, for [another reason](#what-stands-in-the-way).

| the master | at, s | for, s | target, ms | before | run 4 | run 3 |
|---|---|---|---|---|---|---|
| has 100 disk operations a second | 10 | 12 | 500 | 170; stayed | 69; stayed | **3,951**; handover after 9 s |
| is 100 ms late | 40 | 12 | 500 | 2,100; stayed | **517**; handover | **1,219**; handover |
| loses 5% of its packets | 70 | 12 | 500 | 2,100; stayed | 282; stayed | **2,629**; stayed |
| has 100 Mbit/s | 100 | 12 | 500 | 1,500; moved | **838**; handover | **2,350**; handover |
| is 200 ms late | 130 | 15 | 500 | 21,000; stayed | 204; election | **4,840**; election |
| loses power | 165 | 10 | 50 | | **133**; election | **441**; election |

In run 4 a master that was late cost one slow second, and one on a narrow link two. With loss every second had 140 to 282 ms, since [that is not noticed](../../internal/core/consensus/README.md#what-is-not-noticed).

Then all five lost power at 205 s, and were started 6 s later. All times are from that start.

| | target, s | before | run 4 | run 3 |
|---|---|---|---|---|
| the last replica has loaded its data | | | 4.3 | 9.6 |
| the cell serves | | | 4.6 | 33 |
| changes are normal; reads are | 5 after it serves | 22 in all | 9; **11** | **not by the end of the run**, at 39 |

**In run 3 the cell waited 23 s for a snapshot.** After a loss of power no replica is proven, so nothing commits until all five have caught up (P7). The replica that had lost power 40 s earlier had
not: it had been away for 18 s, and the log keeps 128 to 256 MiB, which is about 16 to 32 s of this load. So it needed a snapshot, which the second loss of power made it begin again.
[The runbook](../../docs/runbook.md) has this case, and `bastion vouch` ends the wait. The outage was 40 s in all, against the 57 s that a session can outlast.

## Cuts and restarts

No election came before the cuts, so no grace period could have hidden a lost session. The mastership did not move until the last row.

| | at, s | for, s | target | before | run 5 | run 2 |
|---|---|---|---|---|---|---|
| the master is cut off from proxies and clients: worst second, ms | 10 | 15 | 500 | 25,000, and 530 sessions lost | 210 | 346 |
| one proxy is cut off from the replicas | 40 | 20 | 600 | 1,900 | 472 | no result |
| one proxy hangs | 75 | 15 | 600 | | **2,309** | **2,461** |
| all proxies and clients are cut off from the replicas: sessions lost | 110 | 30 | 0 | | 0 | 0 |
| after the heal changes are normal, s | | | 5 | | **7** | **9** |
| and reads | | | 5 | | **12** | **15** |
| a follower's process is killed and started: it counts again, s | 175 | | 5 | | 3.2 | **7.1** |
| the worst of the next six seconds, ms | | | | | 52 | 67 |
| the master's and two followers' are: the cell serves, s | 205 | | 5 | | 3.2 | **6.3** |
| changes are normal; reads are | | | | | 6; 6 | 13; 15 |

Our scripts made two mistakes in run 2. Two proxies met the last run's replicas and rightly kept to that cell, so only six served, and the one that we cut off had no clients.
And the master's new process was started while the old one still held its port, so it exited, and the cell went on with four.

A start is mostly one goroutine's loading of the store's records: 1.7 of 2.3 s in a profile of an idle replica with 1.3 GB. So it is as slow as the machine is. In run 2 the host withheld 43% of that follower.

## What stands in the way

We changed nothing for these. All three are waits for caches, or a backlog.

**A hung proxy.** Its idle clients notice only at their next KeepAlive, and [a write to a file that they cache waits for them](../../internal/server/proxy/README.md#losing-one). In run 5 the time that changes spent
waiting for caches, summed over those that ended in a second, went from 4 s to 134 and 412. Their time in the log stayed at 14 or 15 s. The 220 names that waited are enough to set a p99.
A proxy that is cut off costs less because it can tell its clients to leave.

**The backlog after an outage.** The workload offers its changes whether or not the cell answers, so 150,000 are waiting after 30 s. To be normal in 5 s the master must make 35,000 a second from the start.
In run 5 it made 18,000, 24,000, 33,000, 33,000, 38,000 and 36,000 in the first six seconds, on about half of its cores. In the first two they also waited for caches, with up to 3,786 names being invalidated at once.
For five of those seconds it answered only 3,000 to 14,000 reads a second, and then 37,000, 100,000 and 55,000. So caches refill only once the changes are through. A driver has at most 256 misses at the cell,
and then took 3 s more to work off its own queue, so **part of the reads' 12 s is the lab's**. We did not find how much.

**A proxy that is slow but alive.** In run 3 the host withheld 56% of one proxy's machine. Changes then took up to 8 s in the first seconds of the run, and 2 to 5 s from 68 s and from 135 s, and reads fell as much as 23 s behind.
In those spells that machine sent 1,300 to 3,900 segments again each second, where no other sent over 200, and it kept most of its clients. Where we looked, it was the wait for caches that grew, and not the time in the log.
So we take that proxy for the cause, though the replicas were short of CPU too. The same machine did this for 8 s in run 2, exactly while its host took half of it, and it still took about 300 new connections a second.
Nothing judges a proxy by the service that it gives, as replicas judge their master.

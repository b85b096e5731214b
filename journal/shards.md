# A master on many cores

One goroutine did all of a master's work, and was 82% busy on `region` at scale 0.25. The mark is half, at scale 1.

**In short.** The shards first ran in phases, which gained little. They now [run beside the coordinator](#shards-that-run-beside-the-coordinator),
which at scale 0.25 on a machine of its own went from about 90% busy to 52%. What is left is the path of a change. The sections before that one are about the phases.

Their meetings and turns have since gone: see [stages](stages.md).

Unless they say otherwise, the figures are from seven virtual cores of a machine with a load average near 80. Runs of the same code differ by a fifth or more.

## What was built first

The coordinator deals each request to its session's shard. In a phase the shards write only to their own sessions' leases, and the coordinator then takes
the results in the order of arrival. So a phase needs no new rule, and the simulator has the same history with two shards in turn as with five at once.

Whatever has a budget stayed with the coordinator: parking a read, listings, and renewals that name much. So the pools did not have to be divided, and fairness is as it was.
So did listing a name's cachers, sending to them, the sweep, and applying interests.

From 50,000 sessions KeepAlives wait for the next tick, at most 10 ms, and the rest for at most 1 ms. A smaller cell has a phase after each batch.

## Phases against shards that run freely

`194f6d01` drives the same shards both ways on real time, with no sockets or consensus. For each session there are 0.5 KeepAlives, 0.1 reads and 0.022 writes a second.
The free shards take a read lock, and the coordinator the write lock to apply. Three runs each; times are in µs, and cores include the load's.

| sessions | driver | coordinator busy | cores | read p50 | read p99 | write p50 |
|---|---|---|---|---|---|---|
| 5,000 | serial | 0.03 to 0.04 | 0.38 to 0.41 | 97 to 112 | 2,000 to 2,800 | 125 to 139 |
| | phases | 0.04 | 0.37 to 0.41 | 89 to 108 | 1,500 to 2,800 | 116 to 129 |
| | free | 0.01 | 0.37 to 0.47 | 83 to 107 | 2,800 to 3,200 | 128 to 151 |
| 1,000,000 | serial | 0.54 to 0.68 | 1.0 to 1.3 | 211 to 378 | 1,400 to 38,000 | 118 to 244 |
| | phases | 0.55 to 0.64 | 1.4 to 1.6 | 941 to 1,386 | 4,500 to 42,000 | 161 to 353 |
| | free | **0.36 to 0.43** | 1.5 to 1.9 | 179 to 222 | 4,000 to 20,000 | 194 to 223 |

**The free shards won, and we kept the phases.** The experiment has no invalidations, no pending names and no check that the master still leads,
and those are what would make it hard (below). The phases were built first, and there was no time left to make the other safe.

## Why phases gain little

`BenchmarkRegion` gives the µs for which a millisecond of the full workload keeps the coordinator, without consensus, saves or sockets. Two runs each.

| | one shard | gathered, no other thread | a thread for each 256 units of work | for each 64 |
|---|---|---|---|---|
| 500 KeepAlives | 391, 196 | 160, 197 | 163, 155 | 148, 145 |
| with 50 first reads and 22 writes | 604, 507 | 469, 484 | 506, 543 | 569, 572 |
| with 200 first reads | 878, 724 | 747, 686 | 624, 689 | 641, 654 |

With four other threads the coordinator still did over half of a phase of 1.1 ms itself. That fits threads that Go wakes one after another, at 0.2 ms each.
Results must then be fetched from other cores' caches. Our wrong guess was that a millisecond's reads would be worth dividing.
The pool now measures what a unit of work takes, and wakes a thread for each 200 µs.

## The other changes

The costs are shares of a core, from profiles at scale 0.25 before the change. The gains were not measured apart.

| | what it had cost the coordinator |
|---|---|
| writes to sockets go to other goroutines | 0.08 |
| so does measuring each batch, in writers that make one write to a link of all that has gathered | 0.03 |
| a removal of interests waits for the next phase; our first version forced one | 0.12 was spent in those small phases |
| shards list an untracked session's interests | 0.04, while clients were moving |
| a name's cachers are prefetched | part of 0.03 |
| the sweep passes over pages whose leases are all running | 0.01; 0.03 at scale 1 in the benchmark |

With only the first of these, the coordinator was 89 to 96% busy at scale 0.25, on idle machines.

## A small cell

`tallowmere --scale 0.05` for 10 s without events, in alternating runs. The first of each pair was under much more load.

| | write p50, ms | steady p99 | servers' CPU, s |
|---|---|---|---|
| before the shards | 11.5, 3.9 | 34, 13 | 20.6, 22.1 |
| with them (`7d00a7ae`) | 9.8, 3.9 | 36, 13 | 21.3, 21.0 |
| before the writers (`2a0c1173`) | 5.8, 2.9 | 22, 12 | 23.3, 19.7 |
| with them (`dac06f32`) | 9.8, 4.1 | 30, 14 | 23.3, 18.5 |

In three more pairs the writers' p50 was 0.1 to 0.5 ms worse. A small cell now starts at most one goroutine for them. Three runs then gave
3.2 to 4.4 ms, against 3.0 to 6.7 before that, and 2.9 to 5.7 without writers: the noise is larger than any difference.

## Shards that run beside the coordinator

In a profile from [separate machines](region-machines.md), reads took 33% of a core on the coordinator and leases 10%, phases or not. It dealt each request, waited for the
phase, and fetched each result from another core's cache. We weighed four designs, and built one (`e2f0d55a`).

| | why not |
|---|---|
| Followers answer reads. | Leave to cache needs the pending names, so the master would still look each read up. |
| Each shard has its own pending names and cachers, fed by an ordered queue. | It needs new rules for C2 and C5, and still a lock on the state. It would free only 7 points more. |
| Each link's reader takes a read lock. | Go counts blocked readers as holders, so a busy writer waits for 80 goroutines to be scheduled. |
| **The coordinator stops the shards before it writes.** | Built. Every step equals a serial one, so no rule changed. |

A shard serves whole links, so a batch is never divided, and the coordinator touches none of its requests. Nearly every read is parked once: for its interest,
for a change, or for its contents. So parking had to leave the coordinator too. The budgets that it needs stayed whole, behind locks, and fairness is as it was.
New interests go to the log in groups. A change's invalidation waits for the next meeting, at most a millisecond.

| scale 0.25 on separate machines, one run each | coordinator before the burst | worst second, ms | steady p99, ms |
|---|---|---|---|
| phases (`2268b746`) | 0.95 | 2,580 | 1,154 |
| beside the coordinator (`9929e9c1`) | 0.52 | 660 | 367 |

The second run also had cheaper changes and proxies. By the profiles, the shards alone took about 33 points off the coordinator. They use 0.55 of a core in all.

- **Our first policy for a late shard was wrong.** The coordinator helped as soon as one round was left unfinished. On a full machine that was most rounds, and took 15% of a core. It now waits for 10 ms of that.
- **Go's check for a nil pointer read each page of leases,** which was a cache miss for every KeepAlive: 3.4% of a core.
- **A feed's reader filled a cache in the state,** which became a data race. We found it by reading. The test of the shards had no feeds, and now has.
- **The simulator found an older fault** (seed 216): a KeepAlive that waited for a roster was forgotten if its link closed, and its session lost a tenth of a second of grace.
- **Short time slices** for the replicas' threads (300 µs, by `sched_setattr`) cut their wait for a core by a quarter on a full machine, and did not move the p99. Real-time priority was tried only after that run had collapsed. Neither is kept.

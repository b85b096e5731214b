# A million sessions

First on separate machines, each session on its own connection; then the earlier work, [on shared connections](#on-shared-connections).

## On separate machines

The targets, for `million.yaml` at scale 1: no violation or lost session through the loss of the master and of a proxy, and a worst
second of 2 s or less.

**The last run, [H](#run-h-the-master-and-a-proxy), met them at scale 1: nothing lost, and a worst second of 1.2 s. It is the only one that has**, and scale 0.5 met them once.
The two before it, [F and G](#4-one-loop-fills-every-cache), also had no violation, lost session or failed operation. F came through both faults, but one write to a popular
file made its worst second 2.4 s. G, with a mend for that, had 1.3 s; but a needless election had moved the mastership, so the replica that lost power was a follower.
**That election's likely cause is [mended](muster.md), but we have not run this since.** In all three, caches were not full until 25 to 30 s into the timed part, and **reads were far behind**.

Virtual machines on AMD EPYC: five replicas of 8 cores, 60 proxies of 3, and 62 or 64 drivers of 4 (shard 0 had 8), one process on each.
Traffic goes through tunnels that use the machines' own cores. A round trip took 2 ms when quiet and up to 100 ms on a busy machine.
**Speeds differ between machines and from minute to minute**: the hosts withheld up to 2.3 of a driver's 4 cores, and 3.3 of a follower's 8.
The commands are [the usual three](../lab/README.md#on-many-machines), in the clear, with `GOGC=400` for drivers. The master lost power at
15 s and a proxy at 45 s, each for 10 s. Clocks, compared by UDP each second, had drifted up to 101 ms apart in run D and 114 ms in E;
they were merged with 100 and 130 ms.

| run | scale | code | what happened |
|---|---|---|---|
| A | 1 | `f0274c4` | Opened in 150 s, then 65,000 interests a second. Not played: we gave the start too late. A second try was stopped while opening. |
| B | 1 | after 1 | Collapsed in the first 5 s of the warm-up, and never recovered. Stopped, unchecked. |
| C | 1 | after 2 | Held, but changes took up to 27 s, and some 24,000 sessions expired. Two drivers had stalled, one with 2.3 cores withheld. Stopped, unchecked. Those two machines drove no more. |
| D | 1 | after 3, on `8c91e66`; replicas had `GOGC=100` | below |
| E | 0.5 | `cfe7ff9` | below |
| F | 1 | `a897260` | [under 4](#4-one-loop-fills-every-cache) |
| G | 1 | `16d338f`, with the mend of 5, which became `ee4ce60` | the same |
| H | 1 | `d048c27` | [below](#run-h-the-master-and-a-proxy) |

| | D: 1,000,000 | E: 500,000 |
|---|---|---|
| operations checked, violations | 556 M, 0 | 278 M, 0 |
| sessions lost | **9,494** | 0 |
| operations failed | **418,171** reads, given up 90 s after the end | 0 |
| worst second, ms | **3,076** | 1,712 |
| the same within 10 s of the master's loss, and of the proxy's | 1,979, 3,076 | 1,712, 1,371 |
| longest gap, ms | 129 | 186 |
| steady p99, ms | 1,712 | 452 |
| a write's median, ms | 91 | 33 |
| a read's median and p99, from when it was due | **102 s, 133 s** | 0.6 ms, **24 s** |
| hit ratio | 0.58 | 0.98 |
| caches full, after the warm-up began | over 180 s | about 70 s |
| the merge, on 8 cores | 715 MB in 36 s | 392 MB in 17 s |

Even in E the caches were not quite full when the timed part began, and that is its p99 of reads.

**The lost sessions** expired 105 to 120 s after the timed part; the master counted 9,500 expiries then, and until then only about as many as
clients crashed. At that time one driver was still working off its backlog, on a machine whose host withheld 1 to 1.8 of its 4 cores, and
it alone reported errors. We take them to be its sessions, but did not sort the histories by shard to prove it. They count as lost.

### CPU, memory and bytes

Cores are the process's, and in brackets its machine's, which adds the kernel, the tunnel and what the host withheld. Proxies are the median.

| | cores | resident, MiB | sent, MiB/s |
|---|---|---|---|
| D, master: a million sessions and KeepAlives alone | 0.67 (1.4) | 8,668 with `GOGC=100` | 8 |
| D, master: warm-up | 2.4 (3.7) | 8,733 | 102; busiest second 251 |
| D, master: timed, still filling | 2.5 (3.9 to 4.3) | 8,852 | 87; busiest second 115 |
| D, follower: timed | 1.1 to 1.5 | 8,349 | 1 |
| D, proxy of 16,700: KeepAlives alone | 0.22 (1.3) | 249 | 0.8 |
| D, proxy: timed | 0.29 (1.6); the most, 0.55 | 310 | 3.9 |
| E, master: warm-up | 2.7 (4.5) | 2,933 | 75; busiest second 180 |
| E, master: the last 20 s, caches full | 1.6 (2.9) | 2,782 | 26 |
| E, follower: the same | 0.5 to 1.2 | 2,719 | 1 |
| E, proxy of 8,300: the same | 0.19 (1.2) | 243 | 1.8 |

### 1. The loop waits for memory

In run A the master's loop was full at 830,000 sessions. A KeepAlive took 0.85 µs, nearly all of it in five misses of the processor's
caches, each waiting for the last. With no clients at all, the sweep for expired sessions took 9% of a core, for the same reason.

A batch's sessions and names are now touched first, a step at a time, so that the misses overlap (`state/warm.go`). Tokens have a flat
table, since Go's map hid only some of them. The sweep reads standings, which lie in order, and a large round visits its cachers in order
of slot. A KeepAlive takes about 0.3 µs. Watches went in at 65,000 a second in A, 160,000 in B, 150,000 in C and 200,000 in D; so
the table's own gain does not show there, and D also collected less often.

### 2. A slow master was sent more KeepAlives

In run B the first elections invalidated two million watchers, and renewals fell more than 0.4 s behind. A client that waits so long pings its
proxy, and each ping took a KeepAlive with it. Demand doubled, to 1.1 million a second; clients gave up on their proxies, and the storm of
connections filled the tunnels. A ping now goes alone, unless the proxy answers that it has no master.

The invalidations began it: 1,024 for each of 60 links could be out at once, and their acknowledgements share a queue with KeepAlives.
That is now bounded for the master as a whole. Renewals still dipped to 380,000 a second in C, since one batch of writes could outlast the
leases' turn; leases that are behind now get four turns to the others' one. In D they did not dip.

### 3. A swap waited for everybody's cache

A swap begins with a read. In run C that waited behind up to 17,000 others at a proxy, and 61,000 at the master, at 850 a second for each
proxy. A read that fills no cache now has its own queue at the proxy, and the more proxies there are, the smaller their batches of reads.
The median swap in D took 447 ms. **That helps changes, and does nothing for the caches.**

### 4. One loop fills every cache

Eleven million entries in 60 s is 183,000 a second. Beside 500,000 KeepAlives and 5,400 changes a second, the loop did about 60,000 in D's
warm-up, and 90,000 to 105,000 once the changes stopped. Of its time in D, reads and their interests took about half, KeepAlives and
acknowledgements a sixth, and writing to sockets a ninth. A new entry costs it some 6 µs, again mostly in misses: the name is looked up in two of Go's maps,
when the read comes and again when its interest is applied. Sockets, which we suspected, are not the limit; nor were the bytes.

We thought that interests would have to be applied off the loop. [fill.md](fill.md) has what we did instead. Then we ran it twice more,
on one set of new machines of the same sizes, with 63 drivers beside shard 0. Servers had their defaults. Clocks were merged with 24 and 29 ms.

| | F | G |
|---|---|---|
| lost power at 15 s | the master | **a follower** |
| operations checked, violations | 556 M, 0 | 557 M, 0 |
| sessions lost, operations failed | 0, 0 | 0, 0 |
| needless elections | 0 | **1**, in the warm-up |
| worst second, ms | **2,432** | 1,331 |
| the same within 5 s of the replica's loss, and of the proxy's | 1,007, 1,105 | 321, 1,331 |
| the same after the write of 5, below | **2,432** | 735 |
| longest gap, ms | 284 | 185 |
| steady p99, ms | 580 | 342 |
| a write's median, ms | 61 | 48 |
| longest hold by a silent cacher, ms | 4,685 | 3,978 |
| a read's median and p99, from when it was due | **30 s, 61 s** | **27 s, 63 s** |
| hit ratio | 0.98 | 0.98 |
| entries filled a second, in the warm-up | 129,000 | 134,000 |
| caches full (12.9 million interests), after the warm-up began | 90 s | 85 s |

Filling is twice as fast as in D, and **still short of 183,000**. Drivers work off the reads that fell due meanwhile, and that backlog is the reads' median.
So **start a fleet of a million over 90 s or more**.

G's cores, counted as above; F's were much the same. Followers are the range, and proxies and drivers the median.

| | cores | resident, MiB | sent, MiB/s |
|---|---|---|---|
| master: the warm-up's first 55 s | 3.1 (4.6) | 3,769 | 148; busiest second 319 |
| master: 32 to 44 s, caches full | 2.2 (3.9); in F, 2.6 (4.1) | 4,111 | 47 |
| master: the last 12 s, while a restarted replica catches up | 2.4 (3.9) | 4,163 | 91 |
| follower: the warm-up | 0.8 to 1.3 (1.4 to 2.1) | 3,427 to 3,610 | 7 |
| follower: caches full | 0.8 to 1.0 (1.5 to 1.8) | 3,696 to 3,825 | 7 |
| the restarted replica, at its largest | | 5,281 | |
| proxy of 16,700: the warm-up | 0.33 (1.8) | 219 | 8.4 |
| proxy: caches full | 0.33 (1.7); the most, 0.41 | 221; the largest ever, 289 | 6.0 |
| driver: the last 12 s | 1.4 (2.7) | 2,413 | 1.3 |

The restarted replica needed a snapshot, and was proven 48 s after it started, in both runs.

In profiles of 10 s from G, the master's loop was **96% busy while filling**: 3.9 s applying entries and answering their reads, and 3.8 s on what proxies
sent: KeepAlives, acknowledgements and calls. The collector took another 9.1 s on other cores. With caches full, and a popular write among
those seconds, the loop was **81% busy**. So a million is about all that one cell of these machines will carry.

### 5. A popular write filled two proxies' links, and TCP kept them full

F's worst seconds, 51 to 59, followed neither fault, but a write to a name that some 570,000 sessions cached. Each proxy sent 9,500 invalidations in about a second,
and their clients began to read the name. The hosts of two proxies were withholding half a core, and those two could send no more than about 45,000 packets a second.
We take it that their queues passed TCP's 200 ms, for they then repeated 10,000 to 15,000 segments a second, which kept the queues full. Drivers' bare UDP round trips rose to 3 s.
It ended after 8 s, when most of their clients had left. Two proxies have 3% of the writers, and so they were the p99.

The master's window on invalidations did not help: it is for all links together, and forgets the silent in a tenth of a second. We weighed, on paper:

| | |
|---|---|
| A window for each proxy, clocked by its clients' acknowledgements | It adapts to a slow link, but changes every publish of the main job, and we had one run in which to tune it. |
| More proxies | It would probably do, and mends nothing. |
| **Above 262,144 cachers, send no invalidations: renewals carry them anyway (C5)** | Chosen: `throng` in `master/crowd.go`. They then cost no packets of their own, and come evenly. Such a write waits for a round of KeepAlives, 2 s. |

In G the same write, at the same second, brought those two proxies to 30,000 packets a second and 100 repeats, and nobody left. **That does not prove the mend.** Their hosts
withheld only an eighth of a core that time, and G also had the rule that [a busy proxy says so](../docs/deploying.md#proxies). A proxy that was well in both runs peaked at 33,000 packets in F and 29,000 in G.

### What was left: a round began in one step

G's needless election came 56 s into the warm-up, as the master began a round for some 300,000 cachers. No replica's machine stalled then. We take it that the loop, already
full, missed its heartbeats for 200 ms: it visits every cacher before it does anything else, and that took 0.3 to 0.5 s for each million in the profiles. F met the same write
with no election, and both runs met larger ones later, so **the cause is likely, and not shown**. No session was lost by it.

The mend is to enrol a round's cachers a part at a time, and to let a renewal enrol its own session if the round has not reached it. That touches C2 and C5, and we had no run left
to try it in. [It was built later](muster.md), and measured only on the master's core. A cell of this size may still want a longer `--election-timeout`; we have not tried one.

### Run H: the master and a proxy

G had not tested a failover, so we made one more run, on new machines of the same sizes, with the defaults. The servers were all but the same as in G.
To be sure of the victim we called `bastion handover r0` before the warm-up, and about 9 and 4 s before the fault. Each time r0 was master already, and the logs
show r1 elected at 15.0 s: the only election once the sessions began to open. Clocks were merged with 37 ms.

| | H |
|---|---|
| lost power | the master at 15 s, and a proxy at 45 s |
| operations checked, violations | 556 M, 0 |
| sessions lost, operations failed | 0, 0 |
| needless elections | 0 |
| worst second, ms | 1,216 |
| the same within 5 s of the master's loss, and of the proxy's | 757, 1,216 |
| the same after the write of 5 | 896 |
| longest gap, ms | 294 |
| steady p99, ms | 488 |
| a write's median, ms | 92 |
| longest hold by a silent cacher, ms | 4,701 |
| a read's median and p99, from when it was due | **22 s, 59 s** |
| hit ratio | 0.97; a miss that waited in a driver now always counts as one |
| entries filled a second, in the warm-up | 150,000 |
| caches full, after the warm-up began | 85 s |

So the master was lost while caches were still filling, and the worst second is of changes: it does not show the reads' backlog.

| | cores | resident, MiB | sent, MiB/s |
|---|---|---|---|
| master: the warm-up's first 55 s | 2.9 (4.3) | 3,983 | 163; busiest second 330 |
| master: 32 to 44 s, caches full | 2.6 (4.5) | 3,794 | 47 |
| master: the last 12 s, while a restarted replica catches up | 2.8 (5.0) | 3,933; the largest ever, 4,387 | 77 |
| follower: the warm-up | 1.2 to 1.3 (2.0) | 3,503 to 3,605 | 7 |
| follower: caches full | 0.6 to 0.9 (1.2 to 1.6) | 3,651 to 3,833 | 7 |
| the restarted replica, at its largest | | 5,169 | |
| proxy of 16,700: the warm-up | 0.35 (1.8) | 240 | 9.4 |
| proxy: caches full | 0.32 (1.7); the most, 0.39 | 217; the largest ever, 258 | 6.3 |
| driver: the last 12 s | 1.4 (2.7) | 2,384 | 1.3 |

Hosts withheld up to a quarter of a proxy or a driver, and 6% of a replica. The restarted replica took 24 s to begin listening, and 62 s more to get a snapshot and be
proven: **the cell had four voters for the rest of the timed part**. One run does not show that G's needless election is rare: of these three runs, one had it.

## On shared connections

**Every figure in this part is from shared connections**: five real replicas, and 67 links of about 15,000 sessions each, as
[lab](../lab/README.md#a-million-sessions-on-one-machine) describes. The command is `bastion-lab fleet --sessions 1000000`,
on 16 cores of a virtual machine (Intel Xeon) that was busy with other work, and not equally so. Other changes to the servers landed
between runs. So sizes in bytes can be compared from run to run, and times only roughly.

| run | gap, ms | worst second, ms | steady p99, ms | needless elections: opening, timed | sessions lost | heap, bytes a session | KeepAlives alone, cores |
|---|---|---|---|---|---|---|---|
| 1. as it was | 1,977 | 3,580 | 2,058 | 32, 2 | 0 | 906 | 0.85 |
| 2. after 1 to 3 below | 1,090 | 6,478 | 5,124 | 0, 2 | 244,981 | 667 | 1.02 |
| 3. after 4 | 253 | 302 | 48 | 0, 0 | 0 | 667 | 0.92 |
| 4. the same, busier | 287 | 5,649 | 4,200 | 0, 0 | 58,339 | 671 | 0.81 |
| 5. after 5 | 266 | 316 | 162 | 2, 0 | 0 | 671 | 0.96 |
| 6. the same | 256 | 398 | 192 | 0, 0 | 0 | 668 | 1.14 |
| 7. the same; see "The measure" | 287 | 444 | 187 | 0, 0 | 0 | 665 | 0.78 |
| 7, with 10,000 sessions | 223 | 230 | 10 | 0, 0 | 0 | 657 | 0.16 |

No run had a violation. "Lost" is strict: it counts a session that went 12 s without a renewal, and so would have been in jeopardy.

### 1. Each new master was deposed by its own welcome

From about 800,000 sessions one election led to the next, about one a second. The proxies hand a new master every KeepAlive that is
unanswered, and those shared a queue with the other replicas' messages, which the loop emptied before it did anything else. It also made
two tables with a row for each session, some 100 MB, in one piece. We took these to be what kept it from its heartbeats.

KeepAlives and acknowledgements now have a queue and a turn of their own, and the tables grow by pages. That opened a hole. A master
knew that it was behind by the gap between its ticks (L5), and now it ticks on while KeepAlives wait. So the wait in the queue counts too.

### 2. The garbage collector followed 24 pointers for each session

Marking was 29% of the master's CPU while sessions opened, and over half of a follower's in a window with a collection. An interest and
its topic now refer to each other by slot: 16 bytes and 4, where they were 24 and 8. A session is also searched by that number, with no name
to fetch. The order of its interests now differs from replica to replica, so an audit sums their hashes.

Loading a session was quadratic, for its records come in order of name and it was kept in order of hash. Slots are given out as names
are first met, so loading now mostly appends. We did not time that, and it is still quadratic for names that others brought in
a different order.

### 3. A new master offers every cacher to every proxy

It does not know where anybody is until their next KeepAlive. In the second after a failover it sends 40 MB, against 15 MB otherwise. The
excess goes with cachers times proxies: it was 0.9 MB at 90,000 sessions, and 3.5 at 270,000. By arithmetic, one write to a file that half a million
cache would add 270 MB. Such a round is no longer broadcast: its cachers hear with their next renewals, so that name waits up to 2 s.

**The square is still there** for the many small rounds, and at ten million it would be 2.5 GB. The mend is for proxies to tell the
followers too where each session is. We did not build it: a follower may hear of a session before it has applied it, or restart
and forget, and 40 MB did not pay for that.

### 4. Operators' addresses came at the worst moment

Proxies tell a new master where each client connects from, which only operators ask. At first that was 390,000 a second, by
arithmetic: nearly as many as the KeepAlives. It is now a quarter of that. One more map stopped holding pointers at the same time.

### 5. A fixed turn was too short: our own mistake

Runs 2 and 4 renewed only half the sessions that asked. The turn for KeepAlives was 4 ms. Our guess is that on a machine short of cores the
rest of the loop, which writes to 67 sockets, takes many times that, so that they got a small share just when they needed most. It is now
25 ms. The three runs since were clean, but none was shown to be as starved as those two, so **the guess is not confirmed**.

### The measure

- The first try found that a session costs -12 bytes. The log in memory swings by more than 100 MB, and is now taken out.
- Resident memory against an empty cell's also came out negative. It is now against the smallest fleet's: 779 bytes a session in run 7.
- A third of "KeepAlives alone" in run 2 was the store, compacting twelve million new interests. From run 7 the lab waits for that.

### What was next to break

The master's one loop is 70 to 85% busy at a million. In run 3 it spent, of each second, 210 ms on KeepAlives and acknowledgements, as much
writing to sockets, 140 ms on the log and 140 ms on calls. That is why the steady p99 is many times that of a small fleet. Proxies send
KeepAlives every 10 ms, so 6,700 small batches a second each get their own write; fewer and larger is the thing to try.
A round was still begun in one step, however many cached the name ([no longer](muster.md)): the longest turn of calls in run 3 took 74 ms.

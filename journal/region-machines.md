# `region` on many machines

## The question

At scale 0.25 on an idle machine of 32 cores, `region` runs with no violation or lost session. But its steady p99 is 170 to 500 ms and a write's p50 is 30 to 50 ms,
against a mark of 25 ms at p99. Drivers take 13 cores, proxies 8 and replicas 4, and threads wait for a core twice as long as they run.
So one machine cannot tell **how much of that wait is the product's**, nor **what gives way at scale 1**, which does not fit it.

## The answer

**Much of the wait is the product's, and it is in one goroutine.** With a machine to itself, the master's coordinator is over 90% busy at scale 0.25 before any burst.
The rest of that machine is half idle, a proxy takes 0.6 of a core, and a driver 0.9. On a slower host the coordinator is full, and calls queue for seconds.
**Scale 0.25 misses its marks for latency here, and the timed part of scale 1 has not been run.**

Five replicas of 8 cores and 32 GiB, and 18 proxies and 18 drivers of 4 cores each, in three zones and in TLS. They are virtual machines on shared AMD EPYC hosts, whose speeds differ by up to a factor of two.
Traffic goes through tunnels that use the machines' own cores. A bare round trip mostly took 2 to 4 ms between any two, within a zone too, so we added no delay.
The commands are [the usual three](../lab/README.md#on-many-machines). The master was killed, stopped by a signal, and cut off by a firewall, at the workload's times. Times are in ms.

| run | at | checked | violations, lost, failed | p99 before the first fault | steady p99 | worst second; of reads | longest gap | `watch_ms` p99 | caches lapsed | first start, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 | `2268b746` | 72.9 M | 0 | 108 | 1,154 | 2,580; 8,657 | 115 | 4,439 | 357 | 30 |
| 6 | `4b6989ef` | 73.2 M | 0 | 378 | 3,090 | 6,401; 5,939 | 343 | 3,936 | 22,669 | 48 |

Both were merged with a clock error of 13 ms, and had no election but those of the faults. The drivers' lag at p99 was 682 and 1,353 ms, which includes misses that waited for a place at the cell.

**The later run was much the worse.** Its hosts withheld 1.3 cores from the first master, against 0.02 in run 2, and that master's bare round trip was 7 ms, against 3.
We take that for the cause, but **one run of each cannot rule out that the changes between them did harm**. No run has tried the longer turn for calls both ways in the burst.

The other four runs were stopped early, so **their answers were not checked**. Run 1 [collapsed](#proxies-that-are-short-of-cpu), run 4 was [scale 1](#scale-1), and run 5 [an experiment](#what-was-tried).
Runs 3 and 4 were spoiled by our own mistake: the drivers were given a start that had passed. Choose it on one of the machines, once all are ready.

## Where the coordinator's time goes

Percent of a core, before the burst: 6,000 changes, 36,000 reads, 17,000 invalidations and 124,000 KeepAlives a second. The two runs had different hosts.

| | run 2 | run 5 (`d0b055ae`) |
|---|---|---|
| shards' work that it does itself, or waits for | 21 | 23 |
| taking the shards' results | 10 | 12 |
| taking calls in | 18 | 18 |
| applying entries, and replying | 17 | 16 |
| sending | 6 | 3 |
| fetches | 5 | 3 |
| in all | 95 | 89 |

That is about 12 µs for a read and 40 for a change, several times what [the benchmarks](shards.md) say. The profile is flat, and we take most of it for cache misses.
The mends between the two runs moved little. Scale 1 needs several times less on this goroutine, so reads must not pass through it at all.

## What was tried

Run 5 had no faults or burst, and a sixth of the `state` files. It switched among four variants every 4 s, so that all met the same machines.
In its second half the master's host withheld half a core, and the first two variants differ mostly then.

| | median of each second's slowest change, ms | coordinator, % | |
|---|---|---|---|
| as it was | 203 | 95 | |
| calls have a turn of 4 ms, not 0.5 | 153 | 95 | kept, `a59460fb` |
| that, and the loop keeps its thread | 171 | 92 | dropped |
| that, and a proxy leaves 2.5 ms between batches | 157 | 94 | dropped |

Once reads were looked up in phases, their turn only dealt them out, and so took in far more work than that of calls.
The loop changed threads 370 times a second, and **our guess that this was why all was slow was wrong**. `164eb0fd` has the two that were dropped, and others that run 3 was to try.

To check reads and answer fetched ones in the shards (`d0b055ae`) took about two points off the coordinator, by the profiles above.
Sixteen sessions created 16,000 files a second, since each may have only 64 KiB in the log. The lab now uses 256, which create 34,000. **Scale 1's burst is 52,000 changes a second.**

## Proxies that are short of CPU

In run 1 (`160e4882`) two zones had proxies of two cores, of which tunnels and hosts took over half. One of those zones collapsed in the warm-up, and the other at the second fault.
In the zone with three cores, the driver that we looked at had lapses only at the faults. **The collapse fed itself.** Clients left slow proxies, whose time then went on handshakes, and their lapsed caches held
a quarter of all the cell's changes for over 256 ms. The first zone had not recovered a minute after the workload's end.

One cause: each handshake woke the next, and Go gave that the rest of its time slice, so a crowd kept both threads. They now yield (`b475c48e`).
On a busy machine, with the servers on two cores, 6,000 clients logged in beside 2,000 writes a second. Two runs each:

| | the writers' p99, median of the seconds, ms | the crowd was current in, s |
|---|---|---|
| before | 321, 351 | 16, 21 |
| after | 62, 159 | 22, 22 |

**Run 1 has not been repeated**, so we do not know that this is enough.

## Scale 1

Run 4 had 72 proxies and 66 drivers, at about `d0b055ae`. With 24 GB of disk free the cap was 7.5 GB, which the workload's files would just fill by calculation. So the median of `state` was 200 bytes, not 300.

| | |
|---|---|
| creating 9.4 million files | about 5 minutes |
| all five replicas killed, with no sessions, until each was ready | 8 to 10 s |
| logins | 5,000 a second in the first minute; a million sessions had their 11 million interests within 250 s |
| sessions that had expired by then | 363, most just after a handover. The cell still had as many as the drivers, so we take them for repeated opens |
| KeepAlives alone | 38% of the coordinator, and 1.5 cores |
| memory | 7.2 GiB at the master, and 4.8 at a follower |
| a replica's restart, beside a million idle sessions | 7 to 14 s |

Two things gave way.

- **Watchers of the groups take the master during a login.** The 5,000 joins a second brought 36,000 invalidations and 76,000 reads. A listing churns only after eight changes with no quiet second, and
  the slower the master, the fewer do. Nearly half of the joins still waited for an invalidation.
- **A master that is only loaded resigns**, for answering slowly: twice while files were created (once in run 3), and once in the login. It counts as busy only if it uses half of all its cores, and with its coordinator full it uses a third.
  To count a full coordinator too would keep a master whose network is slow, whenever it is loaded. We did not choose.

# With shards that run freely

## The question

Reads and KeepAlives have [left the coordinator](shards.md). On one machine its threads still wait for a core longer than they run, and scale 1 does not fit.
**Are the marks of latency met at scale 0.25 when each server has its own machine, and what gives way first at scale 1?**

## The answer

**No, though they are four times nearer. Scale 1 runs to its end, but the cell cannot do its load, and the run fails.** The machines and commands are as above.
Under load a bare round trip took 4 to 7 ms, and a change with cachers needs five of them. So these machines cannot show a p99 of 25 ms.

| run | scale | at | checked | violations; lost sessions; lost leaders; failed | steady p99, ms | worst second, ms | longest gap, ms | first start, s |
|---|---|---|---|---|---|---|---|---|
| 7 | 0.25 | `9929e9c1` | 73 M | 0; 0; 0; 0 | 367 | 660 | 174 | 33 |
| 8 | 1 | `6b951691` | 280 M | **39**; 0; **876**; **4.8 M** | 88,639 | 105,128 | 472 | 103 |

In run 7 the first master's coordinator was 52% busy, and a change spent 22 ms there. The last master's was full at the same load, on a slower host.

Run 8 had the smaller `state` files, which took 80% of the cap. Its backlog outlasted the 90 s after which the lab cancels every call, and all the failures are those cancellations.
All 39 violations are watchers that lacked the latest version 7 s later, while the backlog was still draining. We take them and the lost leaders for effects of the cancellation, and [looked into that later](#run-8s-leaders-and-watchers). No read was stale.

- **The coordinator is full at 24,000 changes a second** on a good host, which is 30 µs each, and at 12,000 to 15,000 on one that withholds CPU. The workload has 24,000, and 54,000 in its burst.
  Percent of a core: applying 24, taking calls in 17, invalidating 16, replying 6, proposing 4, saving 3. For a fifth of the time it did not run.
- **Reads starved.** A pass of the coordinator took 25 ms, and the shards had 4 of them, which KeepAlives used up. The master answered 40,000 reads a second at first, and under 1,000 at worst, of about 145,000.
  Shards that are behind now have up to half the time (`adc73c90`), and passes are shorter (`7801932f`).
- **The login** opened a million sessions in 50 s, and served only 2 million of their 12 million first reads meanwhile. The rest went at 180,000 a second.
- A saturated master resigned once, as slow, after the timed part.

**One raft group with one coordinator will not do the burst.** That needs 15 µs a change in all, on the slowest of five hosts, and applying alone takes 10.
Moving all of the intake to the shards would save a fifth. The next design must apply in parallel, or divide the tree among several groups.

## Half a region

Its burst is 27,000 changes a second, which is about what the coordinator can do. **With those two mends, does a full master now only slow, and answer reads?**

**Yes.** Run 9 (`ec0d4fd8`) had the unchanged workload at scale 0.5, with 36 proxies and 34 drivers. Of 145 million answers none was wrong, no call failed, and no session or leader was lost.
The first start took 61 s. Before the first fault the p99 of changes was 596 ms, and the kill's worst second 901.

The burst then filled the master: one host did 24,000 changes a second, and the next 9,000 to 17,000. Both went on answering about 75,000 reads a second.
Changes waited up to 42 s, the worst second was 36.9 s, and that of reads 10.1 s. Scale 1 was not run again.

# A million sessions again

## The question

Scale 1 has not run since reads stopped starving, and it does not fit one machine. The manual must say what to provide for it.
**What can one cell do at a million sessions, if changes are cut to a third? And at `region`'s own rates, does it now only slow?**

The first of those runs raised a third question, since each failover voided most caches. **Does `--cache-lease 4s`, which leaves 2 s of slack and not 0.3, carry such a fleet through a failover?**

## The answer

**With a third of the changes, one cell carries a million sessions and ten million names through all three faults, with nothing wrong, lost or failed. But it is full, and calls wait for tens of seconds.
At `region`'s own rates it still falls so far behind that the run fails.** The drivers lagged in all three runs, by 24 to 126 s at p99, so none counts toward a mark.

All were at `6ffe5f8f`, in TLS, with 72 proxies, 66 drivers and the smaller `state` files, and were merged with a clock error of 20 ms. A bare round trip took 2 to 8 ms under load, and we added none.
"A third" divides the rate of every write, swap, lock and churn by three: 8,000 changes a second, and 18,000 in the burst. Reads are unchanged. Run 11 had replicas of its own. They took 329 core-hours in all. Times are in s.

| run | changes | cache lease | checked | violations; lost sessions; lost leaders; failed | first start | p99 before the first fault | steady p99 | worst second; of reads | `watch_ms` p99 | longest gap |
|---|---|---|---|---|---|---|---|---|---|---|
| 10 | a third | 2.3 | 278 M | 0; 0; 0; 0 | 92.5 | 1.6 | 24.9 | 31.1; 58.8 | 39.3 | 0.5 |
| 11 | all | 2.3 | 287 M | 0; 0; **8,335**; **2.4 M** | 132 | failed | failed | failed | 113 | 1.5 |
| 12 | a third | 4 | 278 M | 0; 0; 0; 0 | 116 | 1.0 | 3.6 | 7.5; 31.4 | 4.5 | 1.0 |

- **Without faults,** run 10's coordinator was 66 to 96% busy, with 8,000 changes, 85,000 reads and 500,000 KeepAlives a second. Each second's p99 of changes was 166 to 461 ms, but for the last before the kill, which makes the table's 1.6 s.
- **A failover voids caches, and that costs more than the burst.** A client renews with 0.3 s of its cache lease left, and a new master needs longer to renew so many. Run 10 had 2.1 million lapses, and revalidation took 41% of
  the shards' time. The master answered about 30,000 reads a second from the first fault until after the last. **We had guessed that changes were the only limit, and that was wrong.**
- **A cache lease of 4 s removed revalidation from the profile,** and the master answered 55,000 to 75,000 reads in most of those seconds. KeepAlives are no rarer, since the session lease sets them. It costs a longer hold by a dead cacher: at most 4.4 s here.
  Misses still fell 31 s behind. It is one run, and its first master was slower than run 10's. The lab counts lapses by the default lease, so its count for run 12 means nothing. The default stays, since a publication must be acknowledged within 3 s.
- **Reads and changes share one budget,** because the shards stand still while entries are applied. Before any fault run 11 did 15,000 changes and 88,000 reads a second, where run 8 did 24,000 and 44,000 on another host.
  So the mend for starved reads moved the backlog: **27% of the writes were still waiting when the lab gave up, and almost none in run 8.** The master used under four of its eight cores.
- **The login** of run 10 opened a million sessions in 47 s, and then served their first reads at 220,000 a second. The coordinator was full throughout. Run 8's 103 s lies among these three, so we see no gain.
- A master had up to 7 GiB, and sent 50 to 76 MiB a second. A proxy with 14,000 clients had 0.85 GiB, and used half a core; its machine used 1.6, with the tunnel.
- Loaded masters resigned as slow: three times around the set-ups, and once as run 11 read its files back. No timed part had an election but those of its faults.

Next we would have a new master tell a late client what it missed, so that a failover voids nothing, and let shards read while entries are applied.

## Run 8's leaders and watchers

**The cell took no leader's lock.** The lab counts a leader as lost if its check or the write of its address fails for any reason, the lab's own cancellation included.
Run 8 had 874 cancelled checks and 2 cancelled writes, which are its 876. Run 11 had 8,088 and 247, which are its 8,335. Neither has another error for those calls. Such leaders did wait long for an answer.

**The watchers were very likely late, and not stuck.** The lab gives all watchers the same 15 s. Once those have passed it reads a name and judges the last event at once, though the watch's own read may be next in the queue.
Run 8's histories are gone, so its 39 cannot be examined. We made a lab that gives up as the timed part ends and grants no 15 s, and that then looks on without reading. The servers were stopped for nine tenths of the time, and the master was killed.

| scale | watchers behind; judged violations | caught up by themselves | the slowest, s | lost sessions |
|---|---|---|---|---|
| 0.01 | 46; 9 | all | 1.4 | 0 |
| 0.02 | 1; 1 | all | 0.01 | **10,327** |
| 0.02 | 6; 0 | all | 0.3 | **17,423** |

The first also had 100 lost leaders, and 100 such cancelled calls. In the other two, eight servers and the drivers had under one core in all, on a machine with a load of 170 to 330, and masters kept changing after the fault had ended.
We take their lost sessions for that. One like run at `f2efb034`, on four cores of its own, lost none and had no violation, though changes waited 37 s. In runs 10 to 12 the lab looked on likewise, with its usual limits. No watcher was behind, and none ended with an error.

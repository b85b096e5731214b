# What the master's own logic costs

**In short.** This is about the shards, the coordinator, and `Plan` and `Install`, which [had](master-waits.md#what-remains) 2.7 of a busy master's 6.7 cores. The aim was to halve them, and **it was missed.**
In one process they fell by about a seventh, from 24 µs a change to 20. At full size no gain could be seen: the other changes of the same day made batches smaller, and moved the reading of contents into the shards.
A collection of the state's heap takes about a fifth less. A tick no longer grows with the number of late cachers.
**A change's long wait for its cachers is not the master's doing:** it had 0.7 ms of a median of 16 to 25.

## How it was measured

`BenchmarkCalls` is new. It gives one master a region's burst through 80 links: in each millisecond 54 changes, about 90 reads and checks, and 500 KeepAlives, with 300,000 sessions and two million files.
Cachers acknowledge and read again. It has no consensus, sockets or listings, and it empties the nearest caches between stages, as if each had a core. It checks that no call is refused, but not the answers.
`BenchmarkChanges` and `BenchmarkRegion` had stopped working, since they began below the oldest cell version, and were mended.

The machine was crowded (family 26, a load of 30 to 70 on 32 cores). Two programs that ran at once on neighbouring cores differed by 10% for no reason, even when they swapped cores four times a second.
So each change got a switch, in a copy of the code, and **one process took turns with it on and off,** 12 ms of the workload at a time, about 60 times, by its thread's CPU time.
Each figure below is the mean of the middle half of those differences, in the stage that the change can reach. There is one figure for each process. Stages that it cannot reach moved by up to 0.2 µs, which is the noise.

Shares are from `perf` on a real master of three replicas, packed and checked, with 51,000 sessions, two shards on threads and 5,000 to 7,000 changes a second. Its drivers did not keep up.

The roofline is as before, at 0.06 µs for each line of memory that must be touched: about 1 µs for a call in a shard, and 2 for a change in the rest. With its reads and KeepAlives that is about 6 µs a change.
On this machine a miss that waits takes 130 to 250 ns, or up to 470 without huge pages, and one of 32 in a tight loop takes 13 to 23.

## What was kept

| what was done in vain, and the change | gain, µs a change |
|---|---|
| A read that asks for no leave to cache looked up its name's cachers, and locked the pending names. Now only one with an interest does. | 0.84, 0.88, 0.73 |
| A prefetch that misses the TLB holds up what follows it. A pass that hashed a name for each had few under way. `prefetch.List` gathers them, and asks in a tight loop. | 0.59, 0.36, 0.46 |
| Each wanted file had a flow of its own in a fair queue, though nothing waited there. Now the first Fetch of a turn is filled directly. | 0.52, 0.71, 0.16 |
| Each call asked for all of its session, where a KeepAlive or a read needs the first 152 bytes. | 0.11, 0.36, −0.06 |
| Each name asked for its parity in the index, which only an absence needs. | −0.01, 0.22, 0.47 |
| An overwrite that changed an item's size moved the slab's last item into its place, and mended that one's bucket, in the shards' stop. Now up to 32 holes of each size wait for the next. | 0.16, 0.13, 0.13, of an install's 1.9 |
| Each overwrite that shrank a file parsed it as a counter, whose error copied it. Now that is asked only near the cap. | 0.19, −0.01, 0.19 |
| **those seven, and two that gained nothing** | **2.7, 3.1, 2.8, of 22 to 25** |
| The heads of the feeds' index are prefetched. | 0.23, 0.09, 0.09, 0.14 |
| So are a recycled batch's spare replies. | 0.08, 0.06, 0.03, 0.08, in the coordinator |
| A link remembers that its proxy tracks. Each batch looked that up in a map. | 0.22, −0.08, 0.22, 0.40 |

These were seen in the real master's profiles, of 9.5 s. Each is one run before and one after, and the loads differed by up to two fifths.

| | before, ms | after |
|---|---|---|
| The busiest names. Each shard took a full sample of its own, and each sample compared up to 128 names under a shared lock. Now shards share one sample, and the search is by hash. | 88 | 24 |
| A tick visited every open invalidation, in the shards' stop. With late cachers those are thousands. Now each has the time at which it is next due. Prefetching them had gained nothing (84, and then 85). The later run's cachers were less late. | 85 | 15 |
| A turn's answers were in a map with a key of 56 bytes. Now the first eight are in a list. The benchmark showed no gain from this, since its maps stay warm. | 52 | about 15 |
| Audits, which stop everything five times a second. A walk of the tree now prefetches, and so do the sessions' interests. | 74, 67 | 53 |

**A shard now leaves its step at the next call when it is being stopped.** The coordinator spins meanwhile, and a step had up to 64 changes. In one real master that took turns with it, the p99 of that wait in three periods of 5 s
went from 45, 71 and 180 µs to 56, 35 and 32. Those shards were a tenth busy, so nine stops in ten found none running. At full size most will find one, but that was not measured.

**Fewer objects.** A session has its first lane and its first ephemeral file within it, and a topic's first cachers share an object with its name.
The benchmark's state went from 3.3 million objects to 2.3, and from 889 MiB to 885. A collection of it took 318 to 416 ms before and 253 to 293 after, eight times each.
An earlier pair of runs, beside a build, showed no gain: 362 to 412, and 321 to 393. It costs 32 bytes for a session that never makes a change, and saves as much for one with an ephemeral file.

A streak's `leasesUntil`, which its shard writes, now has a line of the cache to itself, since every shard searches the streaks for each batch. That is from reading, and was not measured.

## What gained nothing

All of these are in git, and were taken out again.

| | µs a change |
|---|---|
| to prefetch the contents that a read will send | 0.01, −0.24, −0.30 |
| to prefetch the fetched files that are next to be forgotten | −0.01, 0.00, −0.13 |
| to prefetch a change's places in admission's tables, under its lock | 0.04, −0.13, −0.08, 0.11 |
| to prefetch a batch's tokens as it is queued | −0.16, −0.03, 0.29, 0.16 |
| to ask for a KeepAlive's lease before its session is checked, and not after | −0.03, −0.13, −0.22, −0.26 |

**Wrong guesses.** We expected to find a name hashed and split in many stages. All hashing of names together is under 3%.
We took a shard's prefetch of its change's lease to be needless, and removed it with that of the cachers. Admission reads `Expiring`, so that cost 0.16 to 0.44 µs until it was put back.
A first test of the processor's prefetching showed no effect of the work between requests, because the C compiler had removed the prefetches.

## Why a change waits for its cachers

A copy of the master timed its own part with the real clock, at 5,300 changes and 1,000 invalidations a second. Its drivers, who are the cachers, were up to 390 ms late, as they are in a quarter of `region`.

| in two periods of 5 s, ms | median | p99 |
|---|---|---|
| an invalidation, from its start to its end | 25, 16 | 293, 280 |
| from its start until the coordinator flushes it | 0.04, 0.05 | 1.5, 1.5 |
| from an acknowledgement's arrival until the coordinator acts on it | 0.62, 0.66 | 9.6, 7.1 |
| a stop of the shards, with its install or tick | 0.02, 0.03 | 1.7, 1.4 |

So the master has a thirtieth of the wait, and the rest is in the links, the proxies and the clients. While the drivers were less late the median was 4.6 ms. The tails above are those of a master with two cores and eight threads.

## What stands in the way

- **The profile is flat.** In the benchmark no function has over 3%. Of 20 µs, reads have about 5, planning and settling 4.6, admission 2.5, KeepAlives 2, installing 1.7, and the rest of the coordinator 4.
- **The real master pays about twice what the benchmark does.** At full size, with the first of these changes, the shards had 1.53 cores, the coordinator 0.83 and the planner 0.36, for 55,400 changes a second: as much as before.
  A shard there takes about 30 calls from 14 links at each waking, so it has little to overlap and its caches are cold. That this is the cause is a guess. Fewer and fuller batches would test it.
- **A change is drafted twice,** once for admission and once in the plan. The first could be left out for a name that nobody caches, but the limits on refusals and on changes that alter nothing rest on it. It is about 1 µs.
- **A collection still follows a pointer for each topic, and four for each session,** at about 100 ns each. Topics could be packed in slabs, as nodes are. Their names are handed out as strings, so that needs care.

## A check of the simulator's that was wrong

Once its shards left their steps too, seed 78 took another course, and failed L5: a session expired though only replicas had faults. Three pauses of the only replica had followed one another, for 5.9 s in all,
and the session had a lease of 0.6 s and a grace period of 5. So the master was right. The check assumes that a grace period outlasts the faults, and used to be saved by the client's having given up by then.
Since [L6](../internal/core/RULES.md) a client may wait on. The check now excuses an expiry only if the master was paused for the cell's whole grace period after the lease had ended. The seed and its faults are unchanged.
An independent review found that this also excused [a real bug](bugs/held-keepalive-after-a-pause.md): on the program that had it, seed 196 now passed. So the pauses must be in that master's term, with no KeepAlive of the session in between. Seed 196 fails there again.

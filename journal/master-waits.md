# What a busy master waits for

**In short.** The [master in stages](stages.md) was not short of CPU. Its coordinator and its shards took turns where they were meant to overlap, all of them queued for eight threads,
and every fetch from the store went round through the coordinator. With those mended, `first-reads` is served at its full 300,000 a second, where it had 151,000.
**`region` at scale 1 still misses its marks.** On virtual machines of eight cores the master barely keeps up with the steady load, and never with the burst.
[With eight whole cores](#what-remains) it makes the burst's 53,500 changes a second in a smaller cell, at a p99 of 160 to 200 ms against the mark's 25. What remains is CPU, spread over a dozen parts.
[Four cures](#four-more-cures) were built and measured. Only a cheaper history was kept, and it moved no wait that we could measure.

## The question for several machines

On one machine a packed `region` at the rates of scale 1 fell seconds behind, and its drivers were late too. The master then used 2.6 cores, and its coordinator a third of one.
Was the master the limit, or the drivers beside it? It was the master. After each group of changes the question was open again, and had one more run.

Three replicas had a virtual machine of eight cores each, and the packed drivers had five more (`bastion-lab shard --packed-proxy`). There was no TLS and no fault.
The machines' network takes a core or more of the master's eight, and its round trip was 1 ms idle and 8 to 20 under load. So these runs show what fills, and say little of waits.
`region` had its million sessions and its rates, but 1.5 million files of `state` and not 6.1, and its answers were not checked. **Every figure is packed, and is one run.** The hosts and processors differed between runs.

## Where the time went

At `dd304136`, in the steady part, by an execution trace of one second:

| share of the time | running | ready, with no thread | waiting for the shards | idle or stopped |
|---|---|---|---|---|
| the coordinator, "95% busy" | 66% | 10% | 22% | 1% |
| each of five shards | 33% | 22% | | 43% |

| cores, by profiles of 6 s | steady | burst |
|---|---|---|
| shards | 1.46 | 1.17 |
| the coordinator | 0.66 | 0.45 |
| of that: installs; taking and invalidating changes; fetches; finishing | 0.12; 0.14; 0.10; 0.07 | 0.11; 0.06; 0.04; 0.04 |
| the store's reads, for fetches | 0.66 | 0.43 |
| reading and writing links | 0.71 | 0.5 |
| the collector | 0.24 | 0.47 |
| the planner | 0.20 | 0.2 |
| the history | 0.14 | 0.89 |

The coordinator's own work is about 12 µs a command, which would allow 80,000 a second. It did 24,000. `BenchmarkBurst` has none of the causes: no contents in the store, no wide invalidation, and no history to trim.

## What was changed

| cause, and how it showed | change |
|---|---|
| A fetched file went back into the state. So the shards stopped for it, the planner had to be idle, and 256 files went round in each pass. In the burst 66,000 reads were parked, and swaps waited 15 s for theirs. | Each shard keeps its own wanted and fetched files. The coordinator only carries a batch to the store and back. |
| A wide invalidation stopped the shards until the coordinator's next flush. So did each proxy's acknowledgement of one, and any that came behind an echo. | The link's shard sends it, ahead of its renewals. Acknowledgements are taken at once. |
| Only the coordinator woke a shard, between passes of 5 to 17 ms. | The batch that comes wakes it, at most once a millisecond. |
| A tick, and the metrics, took all the shards' results during their stop: 13 ms in one trace. The coordinator then slept as long for the shards to catch up, and so found more at the next stop. | Results are taken beside the shards. Metrics need no stop. |
| A shard that slept on a contended lock waited 2 ms or more to run again, and held up the install. | `share.Mutex` spins first. |
| A replica had eight threads on any machine, and one of them [dozes](../internal/server/tuning/monitor_linux.go). | Their number follows its load. Past 30 links it uses more shards, up to ten. |
| Settling was half of the planner's time in a login. | For a large entry it runs beside the plan. Shards admit Opens. |
| No plan overlapped the replies while a Save was being prepared. | Those steps come just before the plan. |
| The store's own check took 0.8 of a core for over 20 s, two thirds of it in searching for each interest in all sixteen passes. | A pass searches only for its own sessions'. |

[`shards.pml`](../model/shards.pml) has the new way of a wide invalidation. It finds three careless versions: to read the wait and queue the invalidation in two steps,
to flush renewals without looking at that queue, and to let the coordinator take from it.

## What they gained

**The changes were not timed singly,** and the store's reads and the proxies' windows were improved in between. More shards and threads than eight cores allow were not timed here at all.

| `region`, changes a second | steady, of 24,000 | burst, of 54,000 | processor's family |
|---|---|---|---|
| `dd304136` | 24,300; the slowest took 1.4 s | 24,800 | 25 |
| the first three changes, and threads. Only 11 of the 20 drivers had logged in. | | 17,700, of 30,000 | 25 |
| and results beside the shards, and spinning, with the proxies' window for logins left open | 24,400; 0.39 s | 42,400 | 26 |
| the same a little later, while the store's check ran | **22,900, falling behind** | 20,300 | 26 |
| all the changes | 19,600 to 25,200 in each 5 s; 2.3 s | 19,000 to 34,000 | 26 |

In the last run the threads went between 9 and 17 every 5 s. **That made no difference:** the burst's means were 28,200 and 27,300, and the process never had more than 5.5 cores.
So these machines are full, and the coordinator then gets half of a core. The steady load takes 4.5. In that run 60,000 sessions a second logged in at first, and the million had their 11 million watches after about 55 s.

| `first-reads`, on the same machines | reads a second | the master's cores | p50, p99 and worst second of reads, ms |
|---|---|---|---|
| `dd304136` | 151,000 | 4.7 | falls behind |
| now | 301,000 | 5.1 | 19, **112**, 187 |

The second had no violation in 14.7 million answers. The marks are 50 and 500 ms, with faults. Of its 17 µs a read, 6 are the store's and 5 the shard's.
Both had drivers that allowed 2,048 misses each. With the usual 256 the round trip held the newer program to 195,000, with its shards a third busy.

A lone caller, in two cells of three that ran at once on a crowded machine, three times. The programs are just before and after the first six changes.

| median, ms | before | after |
|---|---|---|
| a write | 3.9, 4.8, 4.9 | 3.8, 4.4, 4.9 |
| a read, mostly from the store | 2.1, 2.5, 2.6 | 2.1, 2.4, 2.6 |

## Wrong guesses

- We expected the unbuilt steps of the first design to be next: shards that invalidate, encode and reply. Together they are about 4 of the coordinator's 12 µs, and the coordinator ran for only two thirds of the time. None was built.
- We took the stop for a tick to be short, since its own work is. The second run showed what it did besides.
- Some drivers logged in 170 sessions a second while the others did 5,000. We looked for an unfair shard. It was the proxies' window for logins.
- The first version let fetched contents pile up at a shard that was behind, with no charge. A reading of the code found that.

## What remains

The question was whether the stages or the machine had set the limit above. So a master was given eight cores of a quiet machine of 32 (AMD EPYC, family 25), and its two followers five each.
Packed drivers on the other 14 offered the burst's changes through 72 links: 53,500 a second, with 110,000 reads. The cell had only 56,000 sessions and 1.5 million files, and a history of 256 MiB that was full.
There was no TLS and no fault, and every answer was checked. The drivers were 12 to 17 ms late at p99, over the 10 allowed.
The workload and script are in git, in "experiment: let answers gather when writes to links are very many".

**It kept up in all five runs on eight cores,** with 6.6 to 6.8 of them, a median write of 37 to 54 ms and a p99 of changes of 160 to 197. In a sixth a replica with five cores won the election, and made 41,000.
So the stages can carry the burst, with nothing to spare. A real region adds KeepAlives, TLS, a larger heap and a network that takes a core or more, which is why those machines fall short.

These are the two runs of `00541757` on eight cores, by profiles of 10 s. The rooflines are calculated, at 0.06 µs for each line of memory that must be touched, with the copying and hashing, and 5 µs for a system call on a socket.

| | cores | µs for each | roofline |
|---|---|---|---|
| shards | 1.42, 1.54 | 9 for a change or read | about 1 |
| reading and decoding links; encoding and writing | 0.90, 0.97; 0.52, 0.56 | 9 for a change or read | about 1.5, at 20,000 calls a second each way |
| the coordinator; the planner | 0.79, 0.80; 0.38, 0.38 | 15; 7 for a change | 2 for both |
| the history: trimming; recording | 0.50, 0.44; 0.26, 0.23 | 13 for a change | about 2, with one read of a file for every second change |
| the collector | 0.38, 0.41 | | none |
| fetches; compactions and flushes | 0.36, 0.40; 0.35, 0.34 | | |
| all of the master | 6.66, 6.77 | **125 for a change,** with its two reads | about 15 |

No part has over a quarter. The coordinator is the first single thread to fill, at about 67,000 changes a second on these processors.

## Four more cures

"A crowded machine" below is seven cores of a busy one (family 26), with that workload at 12,500 changes a second through 12 links. Its figures are the master's CPU in 10 s, of about 19 s in all.

**1. A cheaper trim of the history. Kept.** We expected the cost to be in copying the events that stay. It was in bookkeeping for those that go.

| each with those above it | `BenchmarkAFullHistory/region`, µs an event | the trimmer's CPU on a crowded machine, just after a load |
|---|---|---|
| before | 8.1, 8.6, 9.0 | 2.6 s |
| A path's accounts are found by hash, and prefetched. They were a tree of maps. | 6.9, 7.3, 7.7 | not run |
| A file is judged from four of its blocks. Each pass read all that it then left alone. | 6.7, 7.2, 7.4 | 2.7, 2.6 s |
| A crowded directory's trims are gathered at once. Each of 80,000 creations in a file had an entry, only to be joined. | 7.6, 7.7, 7.7, beside 7.0, 7.3, 7.4 without | **0.9, 1.2 s** |

The benchmark has only scattered overwrites, and so hid the largest cost: a region's first trims are of its ten million creations. A trace on many machines had shown the same function.
The last step costs scattered overwrites 0.4 µs. On the quiet machine, where the creations had gone before the profile, trimming fell from 0.50 and 0.44 cores to 0.35, 0.35 and 0.40.

**2. Fewer writes to links. Removed.** Past 20,000 writes a second the writers rested, for up to 3 ms. The quiet machine's newer build had this and the first cure, and ran in turn with `00541757`.

| | before | with both |
|---|---|---|
| the writers, cores | 0.52, 0.56 | 0.52, 0.47, 0.44 |
| all of the master | 6.66, 6.77 | 6.58, 6.61, 6.65 |
| median write; p99 of changes, ms | 52, 37; 197, 160 | 54, 46, 48; 191, 182, 192 |

A busy writer already gathers, so there was little to save. It may pay where each packet is dear, as on those virtual machines. That was not tried.

**3. Files of up to 512 bytes in memory. Not kept.** It changes two constants. On a crowded machine fetches took 0.2 and 0.3 s, where they had taken 0.9 to 1.3. The history's recording fell from 0.5 s to 0.3.
That is a twentieth of the master, for 125 MiB more in each replica with 1.5 million files. The mark for memory is already missed, and the 256 bytes are part of the replicated cap, so it needs a cell version.

**4. A larger cache of the store's blocks. Not kept.** `BenchmarkFollower -job region` took turns with 24 and 120 MiB in one process. A read by key took 26, 41, 29 and 78 µs with the first, and 25 and 48 with the second, with the background's CPU.
The store's depth, which went between 3 and 22, decided more than the cache. Each read asks about ten levels.

To tick within an install's stop was not built. A tick takes in requests, whose answers would then come after the entry's poll had begun (L1). That needs a model first.

The packed drivers' profile is as flat as [before](packed-drivers.md): in one of `region`, the collector and its barriers had a sixth, and listings under a tenth. Nothing there would halve them, so nothing was changed.

## What to build next

1. **Give a region's master 16 cores, and time that.** No run has had them with a million sessions. It is the only step that is likely to meet the mark of 1 s by itself.
2. **Take objects out of a request's way.** Allocation and the collector are about a sixth of the master, and each collection holds up the stages when cores are short. Decode an `Uplink` into memory that is used again, and encode answers straight into the link's buffer.
3. **Read contents without searching the store.** Fetches and the history's reads each search ten levels for a key whose place has not changed. Compactions that gather blob files also read a file's index again for most values, which was 6% of one follower's profile.
4. Tick in the stop of an install. On many machines the coordinator waited for the shards for 28% of a burst.
5. Then the coordinator fills. Shards that invalidate, encode and reply would take a third of its work. Beyond that entries must be installed in parts, side by side.

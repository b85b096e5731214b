# What a busy master waits for

**In short.** The [master in stages](stages.md) was not short of CPU. Its coordinator and its shards took turns where they were meant to overlap, all of them queued for eight threads,
and every fetch from the store went round through the coordinator. With those mended, `first-reads` is served at its full 300,000 a second, where it had 151,000.
**`region` at scale 1 still misses its marks:** on eight cores the master barely keeps up with the steady load, and never with the burst. It was not timed on more.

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

## What to build next

1. **Let the stages go before the background.** When cores are short, the history, compactions, fetches and the collector take about two of them, and each install waits for the last shard to get one.
   One busy core more was enough to make the fourth row above. Go has no priorities, so those jobs must pace themselves by the master's load.
2. Tick in the stop of an install. Under overload that would halve the stops.
3. Keep files of up to 512 bytes in memory. By the sizes in `first-reads` that spares two thirds of its fetches, and by those in `region` it costs each replica about 850 MB.
4. Then the chain of install, Save and plan, at about 13 µs a change, and the coordinator's 12 fill together, near 75,000 changes a second.

# Overload that feeds itself

## The problem

Beyond the traffic that it was tuned for, the cell collapsed where it should have slowed. We overloaded small cells on four cores of a busy
machine, and then reproduced each loop in a deterministic test. **Nothing here was run at the size of a region.** Two runs of one program differed by nearly twice, so only large differences mean anything.

## The loops

| loop | its test, before | after | the cost |
|---|---|---|---|
| A late renewal made a client renew sooner, and ping after each KeepAlive. | 90 frames a minute to a busy proxy, against 30 to a calm one | at most 40 | If a busy proxy is over 0.6 s late, caches lapse until each renewal. It is pinged 1.5 s later, and left no later. |
| A client whose call was queued pinged after each renewal. | 61 | at most 37 | A proxy that hangs between a renewal and a reply is noticed up to 2 s later. |
| A client went on sending as its callers timed out. Its changes piled up in its connection, ahead of its KeepAlives. | in jeopardy after 14 s | safe; 84% of what the proxy could read is made in time | After eight timeouts in a row, a burst may be refused that could have been made. |
| Changes piled up behind the master's throttle, where nothing is shed. | of 50,000, none shed and 11,696 made too late | half shed, and none too late | a field, `Downlink.throttled` |
| While principals shared the master, a proxy's batch grew with the time since its last. So a slower master was sent more at once. | a full batch after 200 ms | under 60 calls | Where the round trip has grown, but is under 100 ms, a principal has less than its 2 MiB a second. |
| Listings, inspections and revalidations over the budget were refused, and came back. | all but a turn's worth refused | none | They are held in the pool for fetches. |

## A herd beside the main job

`region-herd` with fewer files, three replicas and four proxies. The herd wrote for 10 s. "Before" is `5be5a0f8`, and later rows include others' work on the client and the proxy.
The worst second is the bystanders', in ms. In the first table all was normal within three seconds of the herd, and in the second within nine, but for its first row.

| 24,000 writes a second; the servers have two cores | worst second | the herd's writes made |
|---|---|---|
| before, two runs | 855, 470 | 99,874; 128,497 |
| the first four rows above | 665 | 128,450 |
| and a window that follows the log's speed (`f2e5d828`) | 425 | 121,691 |
| in its place, batches that do not grow; two runs | **187, 218** | 115,175; 115,231 |

| 64,000 a second; the servers and drivers share four cores | worst second | made | timed out | caches lapsed |
|---|---|---|---|---|
| before | 5,395 | 5,686 | 607,000 | 3,802 |
| fewer pings, and `throttled` | 1,423 | 35,479 | 451,000 | 3,291 |
| and a limit at the client that each shedding halves | 1,316 | 16,569 | 521,000 | 4,190 |
| and that late answers impose too | 1,235 | 94,594 | 312 | 1,017 |
| and batches that do not grow (other work had priority in this run) | 558 | 93,790 | 463 | 25 |

What we got wrong:

- **We took the log for the queue.** A window that followed its speed kept a round near its aim of 20 ms, and a bystander's `check`, which is never logged, still waited 170 ms.
  The window was full for a sixth of the time. We infer that calls wait where the proxies' credit does: for the master's loop, and for followers to confirm. It was removed in `01c2332f`.
- **Shedding was no signal.** A proxy that is short of CPU reads a change after its caller has gone, so the refusal found nobody, and halving the limit did nothing.
- **A client's clock cannot date its frames.** That would let a proxy shed what waited in a connection. But after a clock had stopped, every change would be shed. It was not built.

## Starved servers

With 8,000 sessions on four cores, `starve_servers` was already harmless: a worst second of 93 ms. With five replicas and two proxies on **one** core it is not.
That core is nearly full before the fault. Before, the cell did not recover. Now it was recovering after 8 s in one run, with one election, and in another it did not, and had
at least eight. Masters "fell silent", so their heartbeats were not getting the core. With 6,000 sessions it had no election and had caught up 10 s later, though reads waited up to 9 s meanwhile. No run that finished lost a session.

## One queue, one limiter

- `share.Queue` is fair by principal and then by flow. It replaced the queue of steps and the pacer of large changes, and holds the reads that were refused. At a proxy a flow is a kind of call.
- `share.Bucket` and `share.Limiter` replaced the buckets of rates, disks, time, large changes, fan-outs and HTTP callers.
- The sessions' windows and the principals' throttle are one type, used twice. It stays beside the queue, because [turns leave the log no idle time](shares.md).
  Its assured 16 MiB a second was less than a region writes, so a burst may now be a whole window.
  Fifty ordinary principals with 20 changes in flight each all went in bursts, so one with under a quarter of all, and under 256, no longer does. A tenant with five principals can use that to keep the log busy. This came after the runs below.
- `fair.CPUScheduler` and `fair.DutyCycle` remain. They block goroutines, and learn a cost only afterwards.

What a bystander keeps, in two runs each on four cores:

| flood | before | after |
|---|---|---|
| small writes | 0.33, 0.35 | 0.36, 0.34 |
| the same, bystander with 64 in flight | 0.66, 0.54 | 0.49, 0.45 |
| its writes a second then | 4,970; 2,610 | 7,560; 4,150 |
| large writes | 0.80, 0.85 | 0.58, 0.83 |
| over its share | 0.52, 0.97 | 0.79, 0.94 |
| long names | 0.63, 0.48 | 0.48, 0.57 |
| fetches | 0.30, 0.36 | 0.55, 0.40 |
| `hostile`, small changes: writes; reads (one run) | 0.31; 0.14 | 0.29; 0.14 |
| `hostile`, all floods (one run) | 0.004; 0.002 | 0.007; 0.003 |

The bystander with 64 keeps a smaller part of twice as much: alone, its window now slides. The flood of fetches itself gets 10,000 a second and not 20,000, since all kinds of read now share one batch's limit.

## Herds of each kind

`BenchmarkHerd` gives the µs of a master and its state for each session, saving included. Nothing was quadratic.

| | 25,000 | 150,000 |
|---|---|---|
| write, create or try to lock one name | 7 | 7 to 9 |
| queue for one lock, and give up | 11 | 15 |
| join one group | 15 | 17 |
| take a lock each | 22 | 32 |
| make three directories and a file each | 30 | 46 |
| close, or expire, with a file and 11 interests | | 17 |

Expiry is paced at 11,000 sessions a second, about a fifth of the loop. That spared the living, but 150,000 took 13 s in the order of their slots, leaders too. Holders now go within 0.6 s.
One `Inspect` of a lock with 10,000 waiters lists them all, so a herd of those is slow, though it no longer multiplies by being refused.

The five workloads `region-all-*` ran at scale 0.008, where their herds are small, with worst seconds of 40 to 101 ms and no violation.

# A change event carries the new value

## The problem

A watcher wants the new value, not only the news. Sending it unasked saves a round trip, but may put bulk in front of other traffic.

- **With the value (ours).** A watcher acknowledges an invalidation and reads in the same frame. The master parks the read, and
  [answers it with the new value](watches.md).
- **An event, then a read (Chubby's, and ZooKeeper's).** The acknowledgement has one more bit, which says "I watch this". Nothing is parked. Once the change
  is applied, one message to each proxy, behind the writer's reply, tells those sessions, and each reads. An event can be lost with a
  master, so a watcher that has waited a second reads at its next KeepAlive.

Either way the bytes cross to a proxy about once, since it keeps them by version.

## The runs

The other way is `a668e63`, which the next commit reverts. Ours is `544d56a`, whose tree is that of its parent. Each ran with its own
`bastion-lab`, on virtual machines (8 cores of an AMD EPYC, 32 GiB) that each held a whole cell and its clients. For each table
two machines ran both ways alternately. Figures are the median, and in brackets the range, which includes the difference between the machines.

```
bastion-lab run lab/workloads/fanout.yaml --scale 0.15 --json result.json
```

That is 4,500 watchers of 1 KiB. Each run gives the median of its five publishes to healthy cachers.

| 10 runs each | **value** | event, then read |
|---|---|---|
| acknowledged, ms | 51.6 (38.3 to 66.3) | 50.1 (36.4 to 64.5) |
| last watcher current, ms | 78.9 (61.0 to 86.3) | 120 (101 to 140) |
| the same, slowest of the five | 90.1 (62.5 to 120) | 143 (122 to 167) |
| other writes' p99 in that second, ms | 12.3 (7.8 to 14.1) | 14.4 (10.3 to 18.8) |
| read p99, ms | 2.2 (1.6 to 2.7) | 5.3 (2.6 to 9.8) |
| `server_cpu_s` | 89.0 (74.8 to 93.2) | 90.1 (76.0 to 96.6) |

**A file of 256 KiB,** at `--scale 0.05`: 1,500 watchers, and 375 MiB for each publish.

| 10 runs each | **value** | event, then read |
|---|---|---|
| acknowledged, ms | 25.8 (15.1 to 55.3) | 17.7 (10.6 to 22.4) |
| last watcher current, ms | 168 (129 to 221) | 174 (140 to 228) |
| the same, slowest of the five | 232 (197 to 618) | 284 (163 to 446) |
| other writes' p99 in that second, ms | 19.6 (12.5 to 24.2) | 15.4 (9.8 to 27.5) |
| read p99, ms | 28.8 (19.0 to 121) | 46.2 (14.5 to 79.3) |
| `server_cpu_s` | 46.9 (36.9 to 57.4) | 44.2 (38.3 to 59.6) |
| `server_rss_mib` | 1,050 (960 to 1,114) | 963 (938 to 1,000) |

**`tallowmere.yaml`** at `--scale 0.2`, where a file has far fewer watchers.

| 6 runs each | **value** | event, then read |
|---|---|---|
| handover after a resignation, p50, ms | 8.1 (8.0 to 9.0) | 8.4 (8.1 to 9.7) |
| `worst_second_p99_ms` | 217 (217 to 225) | 217 (212 to 230) |
| `steady_p99_ms` | 7.5 (7.4 to 8.7) | 7.7 (7.4 to 12.3) |
| read p99, ms | 2.5 (2.4 to 2.6) | 2.5 (2.4 to 3.7) |
| `server_cpu_s` | 123 (120 to 139) | 130 (120 to 156) |

No run had a violation, a lost session, a failed operation or an unprovoked election. Nor did the other way in one run of
`bad-day.yaml` at scale 0.1, and 5,000 simulated seeds found no violation in it.

## The choice: with the value

- **Small files,** which is what is watched: the last watcher is current a third sooner, in every pair of runs. The other way costs one more frame in each direction
  for each watcher, and a fan-out's time goes on frames.
- **The largest file:** the watchers wait the same, since copying the bytes is all the work. Here the other way is a little better for the
  rest: the writer hears 8 ms sooner, other writes' p99 is 4 ms lower, and the servers hold 90 MiB less.
- **Few watchers:** no difference that we could measure. On loopback a round trip is nearly free; on a real network it would count against the other way.

Ours also needs no timer: a parked read is sent again after a failover, where an event is lost.

## Wrong guesses

- Thousands of parked reads should have cost the master something. The CPU is the same, and so is the acknowledgement for a small file.
- The other way's first version sent its events ahead of the writer's reply. Three publishes were acknowledged in 96 to 154 ms, against 50 to 71 for ours
  on another machine. That looked like our mistake and not the design's, so we moved them before the runs above.

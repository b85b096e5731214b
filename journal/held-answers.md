# Fewer frames in a fan-out, and what else the edge could save

## The problem

A quarter of `region` keeps 26 of a machine's 32 cores busy, and its worst seconds are those in which a popular file is written.
In `fanout` the last of 30,000 watchers takes 1.17 times etcd's time, against a mark of 0.5.

**In short.** Held answers saved 5% of a proxy's writes in a fan-out, and shortened no wait. The worst second of a small `region` was worse in five pairs of five, late clients that sent no KeepAlive were told after 4.6 s,
and the protocol gained a field. **So they were taken out again,** and are in git as "relay: send a held answer with its client's renewal, or when it reads the name". "Now" and "as kept" below mean that commit.
Six other changes gained nothing that could be measured. No mark is met.

## Where the time goes

Profiles of 10 s of `region` at 0.25, at `55c10cf1`.

| per cent | a proxy, 0.43 cores | all drivers, 9.5 cores |
|---|---|---|
| sending, which on loopback also delivers the packet and wakes its reader | 43 | 20 |
| receiving and polling, in the kernel | 12 | 9 |
| Go's scheduler | 5 | 8 |
| the collector, or fresh pages | 6 | 2 |
| the lab's own work, with its hits | | about 25 |
| the rest, of which nothing is over 8 | 34 | about 36 |

By arithmetic 250,000 of the 350,000 frames in a second are KeepAlives and renewals. Each frame is one send, and we found none that nobody needs.

## A watcher's frames

| | before | now |
|---|---|---|
| the invalidation; its acknowledgement with the next poll; the answer | 3 | 3, or 2 if a renewal comes first |
| receipts | 0.06 | as before |
| each miss while the answer waits at the proxy | 2, and a trip to the master | 1, and none |
| any other miss | 2, and a trip | as before, but it ends once the watcher's answer is cached |

[Three are the least](notice.md#what-a-watcher-costs) while no client may read the new value before all have dropped the old.
A client that was sent the value with the invalidation would still have to be told of the commit.

## Held answers

`relay/heldanswer.go` gives each waiting answer to its client's record, so that it can leave before its turn.

- **With the client's renewal,** in the same write. Renewals already carry invalidations (C5), so all news now arrives within the time between two KeepAlives.
  That replaces the rule which sent up to six parts in a tick to be done in 1.8 s, just when the machine had least to spare.
- **When the client reads the name.** The proxy sends the answer and refuses the read, and the client ends the read as a cache hit.
  If its cache cannot answer, it sends the read again. So no rule of caches has changed, and there is no new model. Only a client that sets `reads_from_polls` is refused so.

A lane also earns room only while it has frames waiting. The last replies to an invalidation had left it a sixth more than the shared window, for the answers to overrun.

All runs were on five cores of a machine with a load average of 40 to 70, with three replicas. Whole runs of one program differed by a factor of two.
So the proxies changed their ways from one publish to the next. Waits are medians, in ms.

| `fanout` at 0.2: 6,000 watchers, 16 publishes each | acknowledged | last watcher | misses; ended by a held answer | the proxy's writes in that second | its CPU, ms |
|---|---|---|---|---|---|
| answers leave only in turn | 118 | 211 | 1,710; 0 | 17,260 | 376 |
| **as kept** | 120 | 211 | 1,739; 850 | **16,399** | 365 |
| and notice for all but the last 400, not 1,536 | 132 | 221 | 2,022; 887 | 16,660 | 374 |
| and no window | 120 | 204 | 1,591; 424 | 16,818 | 368 |
| and a window of at least 512 | 108 | 191 | 1,759; 818 | 16,448 | 351 |

In an earlier run a window of at least 1,024 gave 182 and 184 against 178 and 182. So we take the last row for noise: here the window is not the limit.

| `region` at 0.033 with four proxies, and four publishes to 32,000 each | last watcher | worst second of changes | a proxy's writes in 6 s |
|---|---|---|---|
| answers leave only in turn | 1,920 to 2,983 | 124 to 263 | 55,611 |
| **as kept** | 1,732 to 2,891 | 133 to 235 | **52,579** |
| and the least rate is a quarter | 1,908 to 2,463 | 104 to 255 | 53,488 |
| and the window grows a quarter as fast | 2,093 to 2,786 | 137 to 187 | 52,234 |

The 3,000 writes are a fifth of that proxy's 16,000 for the publish. Neither table has the rule of 1.8 s.

**Whole runs in turn do not agree with that for `region`,** where the newer program was mostly worse. The last three of each row are of the commit and its parent.

| ms | before | after |
|---|---|---|
| `fanout` at 0.2, last watcher | 203, 201; 335, 307, 279 | 335, 233; 368, 267, 247 |
| `region` at 0.033 or 0.03 with publishes, worst second | 156, 143; 131, 141, 175 | **247, 472; 149, 252, 270** |
| its last watcher | 2,742, 2,493; 1,824, 1,818, 2,735 | 2,513, 3,132; 2,029, 2,061, 2,367 |

So we switched all of the old ways in and out within one run, with twelve publishes each. Other work overloaded the cores in its second half, and 130,000 caches lapsed.

| medians, and the worst | last watcher | worst second of changes | a proxy's writes in 5 s |
|---|---|---|---|
| all as before | 3,739; 7,014 | 633; 1,996 | 54,253 |
| **as kept** | 3,538; 9,179 | 489; 5,490 | **47,549** |
| with the rule of 1.8 s and the old lanes | 3,801; 4,374 | 775; 4,191 | 48,096 |

Only the writes differ by more than the noise. We kept the change for those, and it has yet to be timed at full size on a quiet machine.

**The cost.** On a full machine the last news can come after the time between KeepAlives, which is 2 s, and not 1.8. With longer leases it is longer.
A read that is refused while its client's cache lease has lapsed waits up to 10 ms more. A proxy keeps about 40 bytes more for each client.

## What gained nothing

For CPU, half of one run's drivers and proxies had the change, and the others not. Like drivers then agree within 2%.

| | with; without | |
|---|---|---|
| One `wire.Poller` reads all of a process's clients. It saves the read that finds nothing, and a goroutine's waking for each frame | 57.9 and 57.8 µs of a driver's CPU for each frame; 59.5 and 58.9 | We had expected 13%. It would also need a way round an application's connection that blocks. |
| A client decodes renewals into pooled memory, and sets its alarm with one lock | 42.2 and 42.6 µs a second for each session; 42.1 and 42.8 | The profile had promised 3%. |
| A proxy encodes each renewal at once, from memory that it uses again | 29.2 µs a second for each client; 28.5 | |

For waits, proxies changed their ways every 100 or 150 ms, in `region` at 0.032 or 0.034. Each figure is one proxy's in one run, in per cent.

| | median time from an invalidation to its acknowledgement | median wait of a change, at the proxy | |
|---|---|---|---|
| A step writes invalidations first and by themselves, and renewals last | +1, -7, -6, -3 | +4, +2, +1, 0 | In git, as "proxy: write invalidations first, and renewals last". A third run was swamped by other work. |
| It writes its first 16 frames itself, before renewals | -13, -17, +7, +9, -9, -13 | +9, +5, +11, +8, -2, -2 | |
| Its first 128, and it never writes a renewal | -19, -17, -9, -6, -22, -26 | +7, +3, -1, +2, +3, -1 | |

So an invalidation can be made to pass a proxy 0.3 ms sooner, but the poller reads later for it, and changes gain nothing.
Fan-outs of up to 32 frames at a proxy, which is nearly all of them, never wait for the window.

## What stands in the way

- **Sends and wakings.** They are half of the proxy, and to cut allocations beside them did not show. Only fewer KeepAlives would free cores, and [each way to that](edge-cost.md#not-built) weakens a lease.
  To send a KeepAlive early, in a frame that is going anyway, would by arithmetic save under 3% of the frames, and would bring a fleet's into step at each fan-out.
- **Fan-out is bound by CPU,** at about 100 µs for each watcher on those cores. The kernel had over half of it. [Three frames in C take 43](fanout-collapse.md#a-watchers-cpu-beside-etcds), where half of etcd's is 50.
- **The window is still two windows,** a shared one and one for each principal. Tests of P11 need both.

One of these runs had four stale watchers. The machine's disk was full, and all four watches began in the seconds in which the cell was refusing changes for want of room.
A watch whose interest is refused ends with an error (F4), and the lab's follower ignores that error. We infer that this happened, but two attempts to repeat it on a small disk had no violation.

# Getting Tallowmere to run at full size

The [baseline](baseline.md) was right at scale 1, and a minute behind. These are the bottlenecks in the order that we met
them. Runs are `bastion-lab run lab/workloads/tallowmere.yaml`, or the same without its events, on one 32-core virtual
machine (Intel Xeon). Each figure is from one run, and the machine was not idle for 1 to 3. [docs/performance.md](../docs/performance.md) has the careful ones.

## 1. The fleet reconnected itself to death

We expected the master to be the limit. The profile had half of the *drivers'* time in `connect`: clients took slowness for
a dead proxy, and moving made it worse. That could lose sessions, so it is in [bugs.md](bugs.md).

## 2. The driver fed its own backlog

It ran up to 100,000 blocked reads in each process. From empty caches that is half a million in flight for 1.1 million
entries, so many asked for a name that was already on its way, and the rest queued for Go's scheduler. Reads now have their own
pool of 2,000; what waits for it is still timed from when it was due. At scale 0.5 the worst second went from 43,990 ms to 74.

**So much of the gain over the baseline is the lab's, not the cell's.** Another fleet that asks for the same name many times at
once would still meet this: the client does not merge identical reads in flight, and could.

## 3. Waking threads cost more than the work

At scale 0.5 about a third of the servers' CPU was Go's scheduler, and the state machine a few percent. Changed together:

- the loop writes to sockets itself, without blocking, instead of starting a goroutine for each (`wire.Outbox`);
- servers use at most 4 threads;
- raft's empty append after every commit is dropped while entries flow;
- fewer entries are in flight, so that each carries more;
- garbage may reach a quarter of the heap, not all of it, and 256 MiB of log is kept, so that a replica that is away for 10 s needs no snapshot.

| scale 0.5 | before | after |
|---|---|---|
| `steady_p99_ms` | 32.5 | 8.1 |
| `server_rss_mib` | 14,407 | 9,882 |
| `server_cpu_s` in 25 s | 141 | 177 |

The machine was much less busy for the second run, so these show no gain in CPU, and not how much of the gain in latency is
ours. It does seem that an idle machine costs *more* CPU, since every message then wakes a halted core: over a third of the
second profile is the kernel switching to and waking threads. We did not separate the five changes. One entry in flight, against two, made no difference at
scale 1 (21.2 and 20.8 ms); we kept two.

## 4. A cold start is bound by the master's cache misses

With empty caches the master's loop was saturated. Nearly a third of its time was the binary search of a session's interests, each step
of which followed two pointers into cold memory; an eighth was looking them up again to save them. Interests now carry a
hash, and their changes are logged as they happen. The fleet caught up with its warm-up in about 12 s instead of 19.

## 5. A failover is the election timeout, and little else

| election timeout | `longest_gap_ms` | `worst_second_p99_ms` |
|---|---|---|
| 300 ms | 363 | 422 |
| 200 ms | 236 | 282 |

See [failure-detection.md](failure-detection.md).

## What was left

The story goes on in [wakings](wakings.md), [cold-start](cold-start.md) and [overload](overload.md).

- **Steady p99** is 10 to 15 ms in most seconds, with spikes of 50 to 180 ms. Their period is that of the drivers' garbage
  collections, and reads that never leave the driver spike with them. We guessed that collecting less often (`GOGC=400` in
  drivers) would help: the spikes became rarer and taller, and the figure no better (21.9 before, 27.6 after, with the
  election timeout changed too).
- **CPU** follows wake-ups, not work. The next thing to try is a proxy that polls all its sockets from one thread, at most
  every half millisecond.
- **A mass expiry** of 50,000 loses no session, but delays changes by up to 6 s. Slowing it from 10,000 to 2,000 a second only
  made that last longer. We suspect the watchers' re-reads of whole listings; sending differences would avoid them.
- **After a restart of the whole cell** every cache is void, and was revalidated one read at a time. It is now done [in batches](lapse.md).

# Notice: caches serve until the last cacher has been told

`fanout`'s last watcher took 285 ms against a mark of about 115, and its read p99 was 111 ms against 20.

**In short.** The last watcher now takes about 250 ms, and reads beside a held write wait half as long. **The mark for the last watcher is missed, and so is Region's for `publish`.**
We ran only a shortened `fanout`, which cannot say whether the whole one meets its mark for reads.

## What a watcher costs

`perf stat` over a cell with 5,000 watchers that hardly read, with ten publishes and with none, at `fa4dfec0` on four busy cores. The difference, for each watcher and publish:

| frames | sends | receives | readings of the clock | all system calls | switches of thread | CPU: servers; drivers |
|---|---|---|---|---|---|---|
| 3 | 3.1 | 6.2 | 3.3 | 13.0 | 0.26 | 74; 88 µs |

Two of the receives find nothing. The connection's goroutine wakes twice, and the event starts two more, one of them the lab's.

**Three frames are the least.** Nobody may read the new value until every old copy is gone. A client can learn that only from a frame sent after the last acknowledgement,
or from the end of a lease, which would have to be renewed many times a second. etcd sends one frame, and its caches may be stale.

By [the cost of a frame](edge-cost.md#the-floor), three take the kernel 41 µs, or 51 ms for 30,000 on the 24 cores that the workload leaves idle.
The idle machine's busy time suggests about 115 µs in all, which is 145 ms. So the mark needs cheaper frames and nearly perfect use of the cores.

## Why reads waited

A name cannot be cached from its invalidation until its change (C3), so all 130,000 reads a second missed. Each of the four drivers keeps 256 misses at the cell, so reads queue there once one takes 8 ms.
During the fan-out they take longer than that, and a backlog formed. Beside a frozen cacher it did not drain.

## What we built

- **Notice (C12).** A proxy's invalidation says for how long the copy may still be read: until about when the last cacher will have been told. The client says in its acknowledgement that it will, and the proxy's own acknowledgement waits that long.
  To the master that is only a slow client. [An earlier notice](busy-names.md#3-reads-during-a-large-invalidation) was the master's, with a fixed time for each cacher. Here each proxy times its last large fan-out.
- **A shared read takes one round trip.** It used to wait for an answer that it could not use, and then for its own.

On an idle machine of 32 cores: `fanout` for 11 s, with three publishes and then one that three frozen cachers hold. One run each. **All had the pace of `c87ef667`, which was then removed.**

| ms | acknowledged | last watcher | read p99 in a publish's second | in the two seconds from the held write on | drivers' CPU, s |
|---|---|---|---|---|---|
| neither (disturbed: the host withheld 2 to 6 cores) | 246 to 329 | 394 to 574 | 185 to 315 | 302, 472 | 48 |
| neither, [earlier](edge-cost.md) | 189 to 198 | 283 to 288 | | 94, 110 | |
| one round trip | 195 to 207 | 286 to 307 | 100 to 121 | 94, 98 | 48 |
| **and notice** | 160 to 186 | 237 to 267 | 43 to 90 | 51, 1\* | 36\* |
| and a window of 2,048, with six writers | 183 to 219 | 281 to 327 | 124 to 153 | 133, 1\* | 38\* |
| both, with 9 drivers and 6 proxies | 123 to 145 | 226 to 241 | 68 to 69 | 47, 44 | 43 |
| both, under a profiler | 200 to 216 | 301 to 313 | 107 to 121 | 117, 1\* | 42\* |

\* By chance the write was held for 0.8 s, and not 1.9 as in the row for one round trip.

So notice gains about a sixth. **One round trip showed no gain by itself.** Twice the drivers and proxies gain 7%, so the lab's processes are not the limit.
While cachers were told, 10 to 14 cores were idle though the kernel counted 30 to 40 threads as runnable. We believe that it wakes a loopback's reader on the writer's core, and did not prove it.

## What it costs

- A write to a name with over 1,536 cachers at one proxy can wait up to 250 ms longer: if the proxy overestimates, or a cacher that was told early acknowledges late. It never waits past a cache lease.
- Eight bytes for each cache entry, and one more reading of the clock for each miss.
- The master is asked for an uncached popular file once in each of a proxy's turns, not once in each round trip.

## Region's publish: what failed

At scale 0.25 the machine has about five cores to spare. The answers alone to 242,000 watchers take about 11 core-seconds, by estimate, or over 2 s against a mark of 1.5. Meanwhile renewals queue, and caches lapse.

A proxy forgets an eighth of its unacknowledged invalidations at each tick, and sends a part anyway, so its window hardly holds it back from slow clients. We tried to mend that.

- **A window that follows the rate of acknowledgements, and answers spread over up to a second** (`c87ef667`). In one run with fewer files, two publishes were acknowledged in 1.6 and 2.1 s, and the last watcher came 3.8 and 2.5 s later.
  The worst second was 2,035 ms, and 3,456 for reads, and 283,000 caches lapsed. That is no better than before. Renewals carry the invalidation to everybody within 2 s, whatever the window.
- **A narrower window, and answers that share a renewal's write** (`dcfef9ca`), which would save up to a frame for each watcher. Its one run, on a shared machine, was behind before the first publish and never recovered. So it is untested.

Both were removed in `4cc77ae6`.

## Not built

**Brief leave from the master** while a write is held. Nobody knows whether a silent cacher is dead or only slow, so leave that is long enough to help would turn a wait of 0.2 s into one of a second or two.

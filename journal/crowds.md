# One change, 30,000 cachers

> [busy-names.md](busy-names.md) has since replaced the budget, the size of the window, and the wait of a read for its watch.

## The problem

In `fanout` the write was acknowledged in 115 to 173 ms, and in that second other writes' p99 was 115 to 152 ms, against targets of 100
and 25. A profile in slices of 20 ms showed the master and its followers nearly idle throughout: other writes were not reaching them.
They stood behind 10,000 acknowledgements in each proxy's list of ready sockets.

One publish costs the machine 3.5 to 4.3 core-seconds, two thirds of it in the clients: each is woken twice, and each frame is a system
call at both ends. Nothing in the protocol can spare those two frames, if a write is to wait for caches and watchers are to be told.

## What we did

Single short runs of `fanout` (three publishes) on a 32-core Xeon virtual machine that others were using, so only large differences count.

| | acknowledged, ms | last watcher, ms | worst second of other writes, ms |
|---|---|---|---|
| the [poller](wakings.md), on 16 cores | 175 to 233 | 269 to 365 | 195 |
| on 32, with half of a proxy's threads left to read, and writers in a driver of their own | 169 to 203 | 314 to 380 | 132 |
| a read waits for its own watch; watchers are answered in parts (`cfee533`), at a quieter moment | 131 to 146 | 226 to 277 | 94 |
| cachers are told no faster than they acknowledge (`master/crowd.go`) | 134 to 154 | 203 to 248 | 64 |

- **A read waits up to 250 ms for its own watch.** While a name is contested every read of it misses, and 130,000 of those a second were a
  quarter of the load. The price is that a watcher's reads are late by that much at the start of a write that a dead client holds up.
- **At most 1,024 invalidations for each proxy are unacknowledged.** The pipe stays full, and no queue along it is longer than some milliseconds.
  Silent cachers are forgotten by an eighth every tick, so they cannot keep the rest from being told.
- **Crowds have a budget**: a frame for each session every second, saved up for three. One publish goes at full speed. A client that rewrites such a
  file five times a second gets slower writes, and the p99 of the rest was 1.85 times what it was without it (`bastion-lab neighbours fanout --trial 8s`).

## A wrong guess

A fifth of the clients' CPU in a publish was the kernel zeroing fresh huge pages, so we have those made ready ahead of the heap (`hugepage.pave`).
That share fell to an eighth, and the publishes were no faster that we could tell.

## Left

[docs/performance.md](../docs/performance.md) has the present figures, which are now within a tenth of all three targets, and meet one. The clients and the cell share 32 cores here;
on separate machines the clients' two thirds would be elsewhere, and `fanout` has not been run there.

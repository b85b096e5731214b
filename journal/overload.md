# Past the limit

## The problem

Offered 100,000 writes a second on a machine too busy for that, the cell completed about 45,000. The master decoded changes only to
refuse them, clients sent them again, and garbage collection was 30% of its CPU. Nothing kept one client from filling the log either.

## What failed: refuse early, and let the library retry

Our first design had a proxy refuse any client whose queue had stood for 50 ms, with an option in the library to pass that on to
the caller. Without the option the library sent the call again, as it always had. Offered 70,000 a second (256 sessions,
1 KiB each, 16 cores of a busy machine), **it completed 14,000 to 18,000**: proxies and clients spent themselves on sending and
refusing the same bytes. It was never committed. To refuse a caller who will only come back costs more than to hold its call.

## What we kept (`9bb1a64`)

The same offer was then completed, at 74,000 to 76,000 a second while it caught up.

- **A session has 64 KiB in the log at a time**, or one larger change. The rest waits at the master, after its invalidations, so that a
  write held by a silent cacher takes none of the share. That is why the rule is not the proxy's.
- **A session that fills its share then rests**, four times as long as the log took, if others are writing. The share alone let one
  client use all of the disk: `bastion-lab neighbours --trial 8s` had the p99 of the rest 2.2 times as high beside a flood (35,000 writes a second), and 3.4
  beside 256 KiB files (377). With rests it was 1.2 (8,400) and 0.9 (104), in one run each. A session that is alone still has it all.
- **A proxy gets no more credit while entries wait for the log.** So the queue forms at the proxies, where clients take turns.
- **A call says how long its caller will wait**: the context's deadline. A proxy sheds it at once if that client's queue is an eighth as old, and
  in its turn if half the time has gone. The caller gets `ErrOverloaded`, which means for certain that nothing happened. A call with no
  deadline is never shed. There is no option to set.
- Garbage may pile up to what was lately made (in two seconds then, and ten now), and six full entries may be in flight, not two.

P8 needs care here. A refusal is certain only if the call was sent once and no master has had it. The proxy knows the one and the
library the other; in any other case the call is sent again, as before.

[docs/capacity.md](../docs/capacity.md) has the figures.

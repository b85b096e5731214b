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

## Twice the peak, really offered

The lab's one offering process had fallen 21 s behind, so none of this had been shown at twice the peak. It now has several, counts only the
writes that it began on time, and can hold the cell to cores of its own. These runs are on 8 cores of a Xeon that others were using, 3 of them for the cell:

    taskset -c 0-7 bin/bastion-lab overload --server-cores 3 --trial 10s --peak 70000

A search found a peak of only 20,312 there, for one stall fails a trial, and at twice that nearly everything was simply completed (39,770). That proves
nothing. So we offered about twice the **most that those cores complete at any wait**, which is 72,000 to 86,000.

| | wanted | begun on time | completed | refused | their p50, p99 ms | timed out |
|---|---:|---:|---:|---:|---|---:|
| only proxies shed | 80,000 | 79,978 | 53,812 | 26,172 | 9.6, 554 | 0 |
| | 160,000 | 13,357 | 53,011 | 31,858 | 532, 996 | 75,160 |
| the library does too | 80,000 | 79,170 | 72,257 | 7,782 | 0.9, 89 | 0 |
| | 160,000 | 159,967 | 76,128 | 83,872 | 0.9, 67 | 0 |
| | 140,000 | 139,970 | 86,145 | 53,825 | 0.7, 31 | 0 |
| | 140,000 | 139,967 | 77,279 | 62,700 | 0.7, 35 | 0 |

No run lost a session or had an election. Waits count from when a write was due, and the p99 of refusals is about that of the offerers' own lag.

**What broke was the cost of a refusal**, and at the clients more than at the proxies: each was encoded, sent, decoded and answered, and the offerers
had no CPU left to begin the next on time. So after one of its changes is shed, a session lets its queue grow no longer for 100 ms, and itself refuses those with as little
patience (`session/shed.go`). They were never sent, so P8 is easy. Callers with no deadline, or far more time, or few changes in flight, are not affected.

A modest bystander's p99 was 150 to 250 ms meanwhile. It has its turn at the proxy at once, but then stands in the master's queue and the log's.

## Neighbours again

Three runs in a row of `bastion-lab neighbours --trial 8s` at `a897260`, on 16 cores of that Xeon. The p99 of the rest in ms, alone and beside:

| | | | | ratios |
|---|---|---|---|---|
| flood | 9.5, 8.5 | 9.9, 10.3 | 3.1, 9.0 | 0.89, 1.04, **2.85** |
| bulk | 5.8, 8.3 | 13.5, 15.0 | 28.3, 4.7 | 1.44, 1.12, 0.17 |
| fanout | 15.0, 19.2 | 11.6, 37.8 | 8.1, 15.3 | 1.28, **3.25**, 1.90 |

The same load alone ranged from 3 to 28 ms, so a ratio says as much about the moment as about the neighbour. Beside a flood it was 8 to 10 ms each time,
and so **on a quiet machine a flood probably does double it**. When others' work had left no core idle, fanout's ratio was 7, and on 8 cores 11: the budget for
crowds assumes CPU to spare. Three runs at `--scale 0.25` on 8 cores gave 1.1 to 1.9 (flood), 1.9 to 9.6 (bulk) and 0.9 to 3.3 (fanout).

Two more runs at `d048c27`, on all 32 cores and nearly quiet: flood 4.3 and 8.9 ms (**2.05**), then 4.6 and 7.5 (1.63); bulk 1.08 and 1.15; fanout 1.72 and 1.87.
So a flood is at the limit, and not safely under it.

## Connections that serve no session

A holder of one certificate could keep a proxy full for good, and no quota counted that. A limit for each principal has no safe default, for a whole fleet may
be one principal. To make room at the cost of whoever has most would let an attacker put such a fleet out. So a proxy that is seven eighths full hangs up
on connections that are not a live session's one (`relay/squatter.go`), and the quota of sessions bounds the rest. With room to spare it does nothing new.

[capacity](../docs/deploying.md#what-to-provide) has the figures.

# The last milliseconds of the steady p99

## The problem

At `17ca9f0` an ordinary second's p99 was 7 to 9 ms, and a few seconds of 20 to 110 made the whole 10.5, against a target of 10. In TLS it was 25.8.
And a proxy took 20 KiB for each connection, against 16.

To see what a bad second waits for, we ran the main job with `GODEBUG=gctrace=1`, beside a probe that overwrote and synced 4 KiB on the same disk every 5 ms,
and noted each second's longest sync, longest oversleep and busy cores. All on a 32-core Xeon virtual machine, **mostly while other work shared it**.

## What we found

| suspect | what we saw | what we did |
|---|---|---|
| The master's collections | 100 ms each, 11 to 15 s apart. Their seconds had a p99 of 12, 10 and 15 ms, no worse than the rest of that run. | Nothing. **It was our first guess, and wrong.** |
| Deleting a file | This disk is told of freed blocks at once. With nothing else of ours on it, deleting files of 16 MiB took the probe's p95 from 0.8 to 2.5 ms. Compactions left files of 64 MiB. | Files are 16 MiB at every level, and are deleted at 16 MiB a second, not 64. |
| A sync of 20 to 35 ms, every five seconds | We took it for those deletions, but it came again after that change. It has the beat of the kernel's write-back, and builds had left dirty pages. | `sync` before a run. Not proved. |
| A proxy's collections | They scanned a parked goroutine for each client, and in TLS [came more often](tls.md#the-main-job). | `wire.Poller.Adopt` calls back when a connection ends, so an idle one has no goroutine. A proxy went from about 285 MiB for 13,000 clients to 200 for 15,000. |
| The collections of the driver that makes most writes | About 200 ms, once or twice in a run. We take it for the one second of 100 to 250 ms that most runs have away from any fault. | Nothing: it is the lab's, and it counts against us. |

We could also have cut a file down in steps before deleting it, which would work for any size. But that would ruin an operator's hard links to it.

## The result

Five runs at `d048c27`, with the machine otherwise idle: 6.9, 6.6, 6.6, 7.1 and 107 ms. That commit also has [cheaper cache entries](fill.md), [a cheaper loop](peak.md)
and [cheaper drivers](triple.md), and **none of these changes was measured alone**. We do not know what stalled the fifth run; the probe was not running.

**A likely price.** In [half an hour](../docs/performance.md#half-an-hour-without-faults) a replica's disk now reached 4.7 to 6.2 GiB, where it had been 2.9 to 5.1. Since the change to
files was never shown to help, the next step is to run both ways on an idle machine, and to take it out unless it does.

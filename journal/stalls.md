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
| Deleting a file | This disk is told of freed blocks at once. With nothing else of ours on it, deleting files of 16 MiB took the probe's p95 from 0.8 to 2.5 ms. Compactions left files of 64 MiB. | We made files 16 MiB at every level, and deleted them at 16 MiB a second, not 64. [That was a mistake](#small-files-both-ways). |
| A sync of 20 to 35 ms, every five seconds | We took it for those deletions, but it came again after that change. It has the beat of the kernel's write-back, and builds had left dirty pages. | `sync` before a run. Not proved. |
| A proxy's collections | They scanned a parked goroutine for each client, and in TLS [came more often](tls.md#the-main-job). | `wire.Poller.Adopt` calls back when a connection ends, so an idle one has no goroutine. A proxy went from about 285 MiB for 13,000 clients to 200 for 15,000. |
| The collections of the driver that makes most writes | About 200 ms, once or twice in a run. We take it for the one second of 100 to 250 ms that most runs have away from any fault. | Nothing: it is the lab's, and it counts against us. |

We could also have cut a file down in steps before deleting it, which would work for any size. But that would ruin an operator's hard links to it.

## The result

Five runs at `d048c27`, with the machine otherwise idle: 6.9, 6.6, 6.6, 7.1 and 107 ms. That commit also has [cheaper cache entries](fill.md), [a cheaper loop](peak.md)
and [cheaper drivers](triple.md), and **none of these changes was measured alone**. We do not know what stalled the fifth run; the probe was not running.

## Small files, both ways

We kept the change to files (`c561de8`) though it was never shown to help, and then half an hour's run left disks twice as full as before. So we ran both ways.

For the disk: one replica each, side by side, under the main job's files and its 5,000 writes a second, and nothing else. Its size in MiB, least and most, looked at every 10 s:

| minutes | 6 to 12 | 12 to 18 | 18 to 24 | 24 to 30 | 30 to 36 |
|---|---|---|---|---|---|
| files of 16 MiB, deleted at 16 MiB a second | 3,381, 4,217 | 3,816, 5,038 | 4,903, 5,555 | 5,157, 5,715 | 5,406, 6,500 |
| files that double at each level, deleted at 64 | 3,002, 5,662 | 3,001, 5,199 | 2,983, 4,872 | 2,789, 5,009 | 2,876, 5,324 |

With small files **it never levelled off**. Our guess is that a blob file is then shared by more tables, and it is freed only when the last of them has been rewritten.

For latency: the main job, alternately, on a 32-core EPYC virtual machine. The steady p99 was 19.7, 15.7 and 182 ms with small files (`43311a7`), and 17.1, 14.3 and 16.2 without.
So they bought nothing, and `c2fdd1c` takes them out. A probe had shown that deletions slow a sync; we had not shown that they were what slowed ours.

# A million sessions on one machine: `run --packed`

`region` at scale 1 took [over a hundred machines](region-machines.md), and a quarter of it [fills 32 cores](region-on-one-machine.md), mostly with clients and proxies.
Work on the master needs a run that can be repeated many times a day. The aim was to leave 16 cores to the replicas at `--rate 1`, and to keep up at `--rate 2`.

**In short.** Scale 1 runs on 32 cores and 128 GiB, in about 14 minutes. At 0.25 the master is sent the same calls as in an ordinary run, but for 15% more listings, and gets them in more batches.
**The aim is missed on the slower kind of machine:** at scale 1 the drivers take 18 cores while the master does four fifths of the changes, and fall seconds behind when most caches lapse.
Nothing was measured on the quicker kind, or at `--rate 2`. No master can yet do the whole load, so what that costs the drivers is not known.

Every figure is from one run, on an otherwise idle virtual machine with 32 cores of an AMD EPYC (family 25), which is the slower kind. The replicas are `1c4515cb`'s. **All are packed figures unless they say otherwise.**

## The budget

For 16 cores and 60 GB, at scale 1. The estimates were made first.

| | in a second | estimate | found |
|---|---|---|---|
| a KeepAlive and its renewal | 500,000 | 5 µs | about 6 µs, by the profile |
| a hit on a watched name | 1.86 million | 0.06 µs if it is left out, 2 µs if not | about 0.4 µs, to draw it and note it |
| a call, through session, relay and link | 220,000 | 20 µs | 40 to 50 µs at 0.25, with its system calls and wake-ups |
| a listing of 484 names to check | 30,000 and more | 50 µs | 18 µs, before it was mended |
| live heap | | 20 kB a session | 25 kB at the start, and 30 kB after 80 s |
| a collection | | 1.5 cores in all | 7 to 9 s of CPU in each driver, every 19 s: 4 cores, half of them idle ones |

The estimate for a call was the one most wrong. Its profile is flat: some thirty allocations and as many cache misses, in the shipped cores.

## The design

A driver has up to six of the shipped proxies, started by `proxy.Start`. Each has its own address and its own links, so scale 1 has 60 proxies in 10 drivers.
A session is `core/session` behind a mutex, and its frames reach the relay through `proxy.Locals`, which ZooKeeper's port already used. The workload's code is the ordinary driver's.

| option | why not |
|---|---|
| `bastion.Client` on pipes in memory | It keeps a goroutine, a dialer and 48 kB for each session, and a seam would have been in the client's hot path. |
| A process for each proxy | The sessions of a proxy that is killed would have to move to another process. |
| Sessions that only imitate the core, as in [`fleet`](million.md) | No answer is checked, and the imitation must be kept up by hand. |

**Faults of proxies** are the lab's ordinary ones. The firewall goes by address, and what would be a signal is a line on the driver's input. A pause holds the proxy's lock.

**Hits are put off, and not sampled.** The checker keeps only the first and the last of the reads that got one answer, since the others can tell nothing.
So while a session's lease is good and nothing in its cache is invalid, a read of a watched name only notes its time. The last is made just before the cache gives that answer up, as a call that began at that time.
That leaves the entry's time of last use as it would have been, which [notice](../internal/core/session/notice.go) depends on. A probe at every invalidation would have been stricter, but would have had every client take notice.
`TestDeferredHitsShowAStaleCache` has a master that forgets one invalidation. It is caught, and is missed if the deferred hits are not made.

**Frames gather as they would in the poller.** A real proxy reads its clients once in a turn, which decides the size of the master's batches. The packed one asks the same function.

## Is the traffic the same?

`region` at 0.25, all 75 s, in a second. These were counted where a proxy writes to its link, by a patch that was not kept. The two runs had different hosts.

| | ordinary | packed | |
|---|---|---|---|
| KeepAlives | 125,428 | 124,908 | 0% |
| changes | 9,068 | 9,069 | 0% |
| first reads | 15,223 | 15,255 | 0% |
| later reads of files | 9,761 | 9,248 | -5% |
| later reads of listings | 6,896 | 7,943 | **+15%** |
| reads past the cache | 2,001 | 2,004 | 0% |
| checks | 5,005 | 5,010 | 0% |
| acknowledgements | 14,792 | 14,391 | -3% |
| opens | 248 | 251 | +1% |
| forgets | 791 | 777 | -2% |
| sessions' locations | 9,682 | 10,302 | +6% |
| batches of KeepAlives | 1,333 | 1,459 | +9% |
| batches of acknowledgements | 5,657 | 6,734 | **+19%** |
| batches of calls | 5,252 | 7,986 | **+52%** |
| batches of reads | 5,704 | 11,268 | **+98%** |

- **Listings.** A member leaves and its successor joins the same directory. A packed successor needs no dial, so we believe that its join more often meets the watchers' reads of the departure. A small workload of only that had 8% more reads for each invalidation.
- **Batches.** The ordinary run's machine was full, and its drivers were 64 ms late at p99, which gathers larger batches. We did not show that this is the whole cause. The error is against the master: the replicas took 472 s of CPU, and 419 s in the ordinary run.
- **By the master's own counts,** which each result has as `master_traffic`, changes, reads, KeepAlives, opens and rounds of invalidation agree within 2%. Invalidations that were left to the proxies do not: 3,466 against 1,400 a second.
  The difference is 155,000 in all, or about the cachers of one popular file, and another number of drivers draws other writes. The other invalidations were 14,421 and 14,171.

## How `1c4515cb` does

| at 0.25; times in ms | ordinary | packed |
|---|---|---|
| worst second; of reads | 524; 476 | 144; 12 |
| steady p99; calm p99 | 165; 53 | 20; 19 |
| `watch_ms` p99 | 306 | 33 |
| caches lapsed | 22,279 | 0 |
| first start, s | 26.5 | 15.3 |
| answers checked | 72 million | 27 million |
| violations, lost, failed | 0 | 0 |
| cores of drivers and proxies | 20.1 | 6.8 |
| their memory; the replicas', GiB | 51; 13 | 20; 13 |
| the drivers' own delay at p99 | 64 | 1.8 |

So **a packed figure is no stand-in for an ordinary one**: most of the ordinary run's wait is for a core.

**At scale 1 it fails.** The last run was stopped at 70 s, so its answers were not checked. Creating the files took 3.5 minutes, and the login about two.

| seconds | changes a second, of 22,000 and then 52,000 | the slowest change | drivers' cores | their longest delay in each 5 s |
|---|---|---|---|---|
| warm-up to 15 | 15,000 to 20,000 | from 4 to 43 s | 18 | 0.07 to 0.6 s |
| 15 to 35, after the kill | 11,000 to 20,000 | to 61 s | 17 to 23 | 0.04 to 1 s |
| 35 to 70, after the pause | 5,000 to 13,000 | to 96 s | 19 to 23 | 0.2 to 9 s |

No call had failed by then, and there was no unprovoked election. The drivers had 67 to 71 GiB, which is their limit, and the replicas 27 to 32.
In the first row, most periods of 5 s had some lapses, up to 141,000. **Delays of over 300 ms are enough to cause those, so they may be the drivers'.** We take them for collections.

The master's profile is from the run before, for 10 s before any fault. Its coordinator was busy all the time, each of its five shards for 30% of it, and it did 13,000 to 15,000 changes a second. Parts overlap.

| | cores |
|---|---|
| the whole process | 3.2 |
| the coordinator's goroutine | 0.70 |
| of that: applying entries; proposing; taking its inputs | 0.27; 0.17; 0.16 |
| the shards' work: queries; leases | 0.72; 0.33 |
| prefetching, wherever it is | 0.34 |
| fetching contents from Pebble; its compactions; saving to it | 0.29; 0.15; 0.12 |
| reading proxies' links; writing to sockets | 0.25; 0.20 |
| the collector; allocation | 0.22; 0.26 |

## What went wrong on the way

| commit | what was seen | why, and the mend |
|---|---|---|
| `6feee8b6` | At 0.25 the drivers were 3.5 s late at p99, and 1.5 million caches lapsed. Scale 1 ran out of memory. | A driver had four threads and was busy on two, and we took the stalls for collections. It now has eight, a limit on memory and on calls under way, and its heap is touched beforehand. Drivers collect at different times. |
| | At scale 1 the master spent three quarters of its CPU on listing the interests of sessions that had moved. | A search for another proxy succeeded at once, where a real one loses to the late pong. A session now stays with a proxy that has not been struck, unless its renewal is overdue. |
| `d6c0279b` | With those, the delay at 0.25 was 8 ms, and the drivers took 7.4 cores. | The same commit has a timing wheel, and puts hits off before they are batched. **Their gains were not measured singly.** More threads raised the scheduler's part from 6% to 16%. |
| | Listings were 32% over the ordinary run's. | The read after an event is now made within it, if it is a hit. That left 15%. |
| the next | Scale 1 gave a result in 14 minutes: no violation in 95 million answers, but 802,000 sessions lost, with the drivers 30 s late. **That is not a figure for `1c4515cb`.** | Every lapse had a session record its eleven deferred hits before its renewal, so lapses caused lapses. Only a voided cache now gives them up, and they are recorded later. The drivers' share of the free memory also rose from 0.6 to 0.7. |

- **Creating 128 files in each change gained nothing for most of them.** Those of `state` go at 41,000 to 64,000 a second, and one at a time at 51,000. The coordinator is full; in a small run a third of its time was in inserting names in their directory. It is kept since the lab then cannot be what limits a quicker one.
- **`sync` hung for 18 minutes** on a shared machine, waiting for a file system that was not the run's. The lab now flushes only its own.
- **A replica takes 250 connections of servers.** In the first collapse at scale 1 it refused proxies for that, with only 60 of them. We believe that their tunnels through followers used the rest.

## What to do next

[Packed drivers that do not stall](packed-drivers.md) went on from here.

1. Lessen the live heap, which sets both the collector's cost and the length of its stalls. The driver's own records of watches and working sets are about a fifth of it.
2. Try 20 drivers of three proxies (`--shards 20`), so that each collection is half as long. It was not tried.
3. The checker took 90 s for scale 1. Why it once took five minutes for 14 million answers is still not traced; it does look at every name that a directory ever had, for each version of its listing.

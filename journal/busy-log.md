# Batching because the log is busy

## The problem

The main job's median write took 4.3 to 4.9 ms, where its trips and sync need about 1. Three timers on its path were set by the size of the fleet, and not by its load:
the gap of 2 ms between entries, the same gap between polls, and a proxy's turn of 0.56 ms. A fourth, of 1 ms between a shard's wakings, came on all at once at a certain load.

**In short.** The timers are gone, or follow the load. On a crowded machine that took about a fifth off the median write of a large cell, and at full size a tenth.
It doubles the entries. Some of their cost is won back by sending spare followers several at a time, and by sharing polls, but replicas still take about 7% more CPU.
**The marks are not met:** half of the median and p99 with no more CPU, and 0.8 of tuned ZooKeeper's at scale 0.15, which was not run here.

## The method

Every process logged the moments of each write, and all changed their variant together every 400 ms, in a shuffled order. [`busy-log.patch`](busy-log.patch) has that code with the first variants that lost.
A write is timed inside the client's call, so the driver's lateness of about 0.5 ms is left out. Each variant had 3 to 8 s of one run, with checked answers.
**All runs were on seven cores of a machine that others kept busy, and shared their disk.** The same variant differed by up to a factor of two between runs, so compare only within a table. Less than 0.1 ms, or 0.07 of a core, is noise.
Syncs stalled for 20 to 120 ms in most runs with the main job's rate, so **these runs say nothing of the p99.**

## Where a write's time goes

Medians in ms. The large cell is packed, with five replicas, nine proxies, 51,000 sessions and the main job's 5,000 changes a second.

| | scale 0.15, before | large cell, before | without the gap | floor |
|---|---|---|---|---|
| from the client to the master | 0.19 | 0.29 | 0.33; 0.09 without turns | 0.1 |
| admission and invalidation | 0.08 | 0.13 | 0.07 | |
| the wait for an entry | 0.03 | **0.93** | 0.16 | 0.15, or half a sync |
| to a follower, and to its log's writer | 0.13, 0.07 | 0.21, 0.14 | 0.21, 0.08 | 0.05 |
| the write and sync | 0.38 | 0.34 | 0.30 | 0.3 |
| until the master has committed it | 0.14 | 0.08 | 0.13 | 0.05 |
| applying it, beside the poll for sums | 0.35 | 0.32 | 0.42 | 0.1 |
| to the client | 0.24 | 0.20 | 0.22 | 0.1 |
| the whole write | 2.10 | 3.09 | 2.44 | 0.85 |

The floor allows 0.05 for each of eight trips. The sync's is from a loop in C, with five processes that each sync 6,000 bytes a millisecond.

## Each change

A large cell at half of that rate, with 8,000 sessions and the old rules forced on. Each row adds to the one above.

| | median write | entries; polls a second | master; four followers, cores |
|---|---|---|---|
| before | 3.60 | 432; 948 | 1.30; 1.49 |
| no gap | 2.86 | 1,396; 2,480 | 1.60; 2.13 |
| spare followers get entries every 2 ms | 2.69 | 1,361; 2,439 | 1.60; 1.90 |
| reads share entries' polls, and credit shares a frame (not kept) | 2.64 | 1,296; 1,594 | 1.58; 1.72 |

- **No gap.** Two entries may be in flight, and the next grows meanwhile. More are allowed by the followers' distance. It was by their round trip, which load lengthens too.
- **Spare followers** (`consensus/spare.go`). [An earlier trial](write-path.md#what-lost) lacked rules for a slow disk or a distant zone. Now each replica's acknowledgements are timed, and nothing is held back while a needed one is slower or overdue.
  The needed ones are the first to campaign, or a failover would wait for a candidate with a short log. As built, with 3 ms, it took scale 0.15 from 1.95 to 1.87 ms, and its replicas from 2.29 to 2.09 cores.
  **It costs** up to 3 ms when a needed follower is slow to apply, since the spares cannot confirm what they lack. An acknowledged write is then on just a majority of the disks for that long, which is all that was promised.
  It first acted in quiet cells too. Three tests relied on every replica having each entry at once, and a quiet cell saves nothing, so it now waits for a run of close entries.
- **Polls.** While an entry is in flight, reads have a poll of their own at most once a millisecond. Credit and renewals have one every 2 ms. That is no slower than it was from 10,000 sessions, and up to one commit slower in a smaller cell that is busy with writes.
- **Turns.** A proxy takes them only once it has sent 16 batches more than its share of 16,000 a second. With no turns at all the large cell's write took 2.62 ms, not 2.99, for the same CPU. Those proxies were packed, and slept on Go's timers. Real ones were not timed.
- **The cliff at `HasLightLoad`.** Work for the shards' threads gathers for 0.1 ms at that load, and for 1 ms at twice that, as do entries, whose installs stop the shards. Entries and polls reach their old 2 ms at three times that, since each poll's answers take a write to every link. The main job's load was 1,900 at the median and 5,400 at the p99, against a limit of 5,000. This was not timed by itself.
- **A follower that has an entry to plan yields to its log's writer first.** The way from the socket to the write took 0.09 ms, not 0.14, for no CPU.
- **The first segment after a start has no zeros ahead,** so each sync also saved the file's length. In C that took 0.46 ms against 0.25 with one process, and 0.68 against 0.32 with five. It now grows by 128 KiB at a time. That matters to a cell for its first 16 MiB.

## At full size

On a quiet machine, with real sockets, the first three of these took the main job's median write only from 5.01 to 4.54 ms, and its p99 from 12.3 to 11.3. Its replicas took 140 s of CPU, not 120. That is one run, with others' changes in it.
The coordinator was 69% busy, so each hand-off to it waited. **Our cell of 51,000 sessions had too few reads and KeepAlives to show that.**
So these are two runs of three packed replicas, with the main job's sessions and changes, and a tenth or less of its cached reads.

| | median write | p99 | entries a second | coordinator busy | replicas, cores |
|---|---|---|---|---|---|
| entries 2 ms apart again | -; 3.32 | -; 12.4 | 453 | -; 48% | -; 2.54 |
| two in flight | 3.02; 2.72 | 12.9; 11.8 | 1,486; 1,539 | 64%; 61% | 3.05; 2.83 |
| **one, while entries gather several changes and are small** | 2.87; 2.73 | 10.4; 11.2 | 1,103; 937 | 62%; 57% | 2.93; 2.73 |
| and batches wait for the commit's pass, not kept | 2.98; 2.99 | 11.3; 9.8 | 1,144; 840 | 49%; 47% | 2.71; 2.67 |
| two in flight, and shards always on threads, not kept | 3.20 | 14.2 | 1,384 | 53% | 3.29 |

The third row was kept, with a stricter rule in the second run. It is only for 50,000 sessions or more, since a small cell's few writers would wait for one another. So a count of sessions still chooses, but sets no timer.
A first version also applied whenever the shards had threads, which we had not timed in a small cell. **The simulator's seed 74 failed with it, and that is not mended:** a proxy that had been paused still followed a replaced master,
and told a client to try again, by a gap which that master had only planned. `relay.WentBack` means to do so, and the simulator's `checkPast` allows no refusal at all. Any change of timing may find that again.
The fourth halves the passes, but moves their work between a commit and its install, and makes reads miss that commit's poll. It is the next thing to try if CPU matters more than the median.

The kept rule was not timed at full size.

## A small cell

Fifty sessions with sockets made 350 changes and 300 checks a second, for 6 s. The newer program has others' changes too. They ran in turn, and **the noise is larger than any difference.**

| | write p50 | check p50 | replicas' CPU, s |
|---|---|---|---|
| `55c10cf1` | 2.26, 1.67, 2.78 | 1.00, 0.76, 1.14 | 9.2, 7.4, 9.7 |
| `1d460301` | 1.86, 2.22, 2.13 | 0.89, 1.11, 1.00 | 7.7, 9.2, 8.1 |

## What lost

| | result |
|---|---|
| One entry in flight | 877 entries a second for 1,684, and 0.3 of a core less. A write took 0.23 longer, on a cell of 51,000 sessions whose master wrote to its sockets itself. But see above. |
| An entry only when the master's own disk is idle | 1,145 entries for 1,296, no less CPU, and 0.15 longer |
| Early polls for near followers | -0.03 to +0.16 ms, for 0.1 to 0.2 of a core more |
| A large master writes to sockets itself | 0.18 of a core less, and 0.55 ms longer |
| The consensus stage and the coordinator write to sockets themselves, after giving up the lock | 0 to 0.14 of a core less, and 0.04 to 0.24 longer, in three runs |
| Three entries in flight | 0.1 less in the wait for an entry, and as much more elsewhere |
| The coordinator yields to the goroutine that writes to its peers, or hands it an entry before applying | nothing |
| A link's reader also runs the master's pass | nothing |
| Credit waits for another frame to its proxy | About a quarter fewer writes to links, and no CPU that could be measured. It would also delay the proxies' windows. |
| `O_DIRECT` for the log, in C | 0.22 ms against 0.25 alone, and 0.32 against 0.32 among five |
| Segments zeroed by pages, in C | nothing |

We expected the hand-offs between goroutines to be the next largest cost. But a goroutine that is woken usually runs on the same thread, as soon as its waker sleeps. Each stage is 0.05 to 0.2 ms of cold code and one system call, wherever it runs.
To poll all followers was not built: 1 to 3% of polls were repeated, and the spares could not answer sooner. Sums cannot ride on acknowledgements without waiting for the next sync.

## Three faults of the stages

| | mend | test |
|---|---|---|
| A batch that came as the shards started had its waking ignored. | They are looked at again after the start. | `TestBatchThatComesAsTheShardsStartWakesItsShard` |
| The loop's alarm ignored a deadline that had passed. | It rings at once, and then each millisecond. | `TestAlarmRingsForADeadlineThatHasPassed` |
| The consensus stage waited while a change of links stopped the shards. | The coordinator gives up the lock for that. Operators' acts, and a handover's note, still stop them under it. | `TestConsensusDoesNotWaitWhileAMastersLinksChange` |

With no gap at all between a shard's wakings the simulator never ended, since its probes fed on their own answers. The new timing also found [a session that expired wrongly](bugs/held-keepalive-after-a-pause.md).

## What stands in the way

- **A switch of threads costs about 50 µs of CPU here,** by the followers' rise from 17,000 to 30,000 a second for 0.64 of a core. An entry takes three or four at each follower that is sent it. So latency is bought with CPU, at about 0.5 of a core for the first millisecond.
  Go's scheduler is a quarter of a replica at scale 0.15, and the kernel's sending and syncing another quarter.
- **No stage is large any more.** Only the sync is over 0.3 ms. To halve the rest takes fewer trips: no proxy on a write's path, or followers that can undo an entry, and so give a sum with their acknowledgement.
- **The slowest hundredth** was mostly the wait behind a stalled sync. At scale 0.15, where there were few, it was spread over all stages, with a third in the sync and a sixth in the wait for an entry.
  With the main job's sessions and rates the master had about 35 parts of a pass each second that took over 0.5 ms. They were 3% of the time, and three quarters of that was in applying and collecting.

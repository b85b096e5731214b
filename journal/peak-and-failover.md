# Peak writes, and the milliseconds of a failover

Peak writes [seemed to have fallen](change-cost.md) from 140,000 a second to 80,000. The main job cost more CPU than at `b30bd03c`, and its worst second was 85 ms.

**In short.** On one idle host the peak is now level with `b30bd03c` or a little above it, and both are between 90,000 and 120,000. So much of the fall was the host.
The second of a kill is about 10 ms shorter. **The marks are all still missed**: nothing here lowers the main job's CPU or its steady p99.

## Peak writes

The coordinator was full, at 11 µs a write, with a flat profile. In `efd8b53c`:

- A link's own goroutine checks, weighs and allocates each change (`master.Screen`).
- The second check of a change (S4) reads the entry's bytes, and does not encode the request again. It thus covers the encoding too.
- An entry is verified once for all the followers that are sent it together.
- The feed's record is sealed before it is copied. Its memory, and a node's earlier change, are prefetched. A page of lanes is marked without making its key.

The coordinator then took about 6.6 µs of CPU a write in one run, and 9 in another. Both were beside other work, so part of either figure is noise. **No change was measured by itself.**

These are the p99s, in ms, of alternating trials on an idle machine of 32 cores. A trial passes below 100. The next rate followed each result.

| offered | `b30bd03c` | `58caae88` |
|---|---|---|
| 90,700 | 42, 39 | 38 |
| 104,300 | 273, 1,884, 68 | 107, 68, 58 |
| 120,000 | 4,062 | 2,475, 1,947 |
| servers' CPU at 104,300, s | 49.9, 49.5, 49.3 | 55.5, 54.5, 54.3 |

The host was busy during the trial of 1,884. ZooKeeper was not run. Five times its earlier figure is 228,000, or 4.4 µs a write, of which applying alone takes about 2 and taking calls in as much.
Those two would have to run side by side.

## A failover

`tallowmere` at scale 0.7 with fewer files, traced beside other work. Each column is one kill of the master, in ms.

| | before | `58caae88` |
|---|---|---|
| silence, until a campaign | 55 | 49 |
| the election | 2.1 | 1.8 |
| the term's first entry; the old lease is long over | 1.3 | 1.2 |
| the first poll, until the announcement | 1.3 | 0.8 |
| until the first proxy's calls are taken in; the last's | 5; 20 | 3; 6 |
| from the announcement until the changes that waited are applied | 38 | 11 |

Each proxy sent about 900 calls again, of which some 840 were waits for locks. Changes came first in each proxy's own batches, but stood behind the other proxies' waits.
Those now follow within eight ticks. **The cost:** where a proxy has more than 32 waiters, one may hear of its grant up to 80 ms later, once, after a failover.

At full scale on the idle machine, cut to 13 s and a quarter of its bundles, the second of the kill had a p99 of 84, 74 and 70 ms, and a gap of 70, 53 and 66.
[Earlier](edge-cost.md), on another host, they were 85 and 78. The steady p99 was 15.5, 14.3 and 17.5.
**All three runs of `b30bd03c` passed our limit of 68 s, so these have no pair.**

What is left is nearly all the silence. The killed master's sockets closed after 48 ms. We have no evidence that a shorter timeout is safe.

## What gained nothing

In the same two runs the master changed its ways every 370 ms. None of these was committed.

| first run | write p50; p90, ms | master, cores | its coordinator is busy |
|---|---|---|---|
| as it is | 4.8; 8.3 | 1.71 | 0.41 |
| the coordinator writes to sockets itself | 5.2; 8.8 | 1.56 | 0.68 |
| and runs the shards itself, as in a small cell | 5.3; 9.2 | 1.57 | 0.76 |
| **second run**, with a stall that spoils its tails | | | |
| as it is | 4.6 | 1.50 | 0.38 |
| batches do not gather until the next waking | 4.4 | 1.63 | 0.41 |
| a poll is repeated after 3 ms, not 1 | 4.7 | 1.56 | 0.38 |

So our guess that the main job is too small for shards was wrong.

## Not done

- Followers still decode entries in their loops, which were half idle at the peak.
- The index of children still descends its tree five times for a creation. The profile of a login puts the two that are easy to save at 4% of the coordinator.

# What a change costs the coordinator

Scale 1 of `region` has 24,000 changes a second, and 54,000 in its burst. So a change may take the coordinator 10 µs, and it [took 40](region-machines.md).

**In short.** It now takes a fifth to a third less in a benchmark, and about 26 µs in a real cell on a full machine. At scale 1, on many machines, it took 30. **That misses.**
The profile is flat, but for a login, in which the index of children takes a sixth: each insertion descends its tree five times. Unless they say otherwise, the figures are from a shared machine with a load average near 100.

## The floor

One random load from 2 GiB took 440 ns. Among 8, 32 and 128 that were asked for together, each took 100, 69 and 41. The processor's own instruction was no quicker than loads
in a tight loop. We took it (package `prefetch`) because it also works in a loop that hashes or branches.

## What was changed

| | why |
|---|---|
| Calls are prefetched across proxies' batches, and an entry by `State.Prepare`, which only reads (`8b1dca40`) | With 80 proxies a batch has about one change, so no misses overlapped. |
| A lane holds a plain reply itself, and the store's goroutine builds sessions' records (`7fa456dc`) | Admission, Apply and the save each fetched an object of 200 bytes. |
| Pending names, changes and writers are in a `flat.Map` | Go's maps never shrink, so after a login even a few entries missed. |
| A large batch is prefetched 64 changes at a time (`3d0bb516`) | **Our mistake:** we first asked for a whole entry at once. Under overload its start was gone again before Apply came to it. |
| Drafts, pending writes and writers use memory again (`02204588`) | New memory is cold too. |

`BenchmarkChanges` has that mix, with cold data, and without consensus, reads or sockets. These are µs for each change, and in brackets the part inside `Apply`, for which the shards stand still.
Each pair ran at the same time, once. Pairs differ by more than most changes gain, so only the first change was measured by itself.

| changes in a millisecond | before | the first change | before | all but the drafts' memory |
|---|---|---|---|---|
| 27 | 25.3 (10.4) | 19.4 (7.1) | 28.5 (11.8) | 19.8 (6.7) |
| 57 | 17.9 (6.5) | 12.8 (4.3) | 22.7 (8.5) | 17.9 (5.8) |
| 511 | | | 19.1 (6.1) | 12.5 (4.2) |

So the later changes show no gain above the noise at the usual sizes.

A real cell of 92,000 sessions was offered scale 1's changes and misses, on 32 cores that it filled. It did about 23,000 changes and 18,000 reads a second, on 0.58 of a core at the coordinator,
which had no more. Of that, applying was a third, taking calls in a fifth, and meetings, finishing, fetches, proposing and saving each 4 to 12%. It fell seconds behind in the burst.

## The gap between entries

Below 50,000 sessions a change no longer waits for it (`4096b340`). `tallowmere --scale 0.15` for 10 s without events, in three alternating runs on an idle machine. The two commits also differ in the next section's change.

| | write p50, ms | steady p99 | servers' CPU, s |
|---|---|---|---|
| with the gap | 4.41, 3.78, 3.70 | 10.1, 8.4, 8.3 | 29.4, 24.9, 24.7 |
| without | 3.52, 2.96, 2.81 | 8.1, 7.2, 6.9 | 34.0, 30.6, 29.7 |

That is 22% off a write for 23% more CPU. A large cell keeps the gap, since its coordinator has no time to spare.

## The replicas' memory

In the main job each replica reached 4.0 to 4.7 GB, and one that restarted 1.5. We take the cause to be the log, which runs far ahead of the store while files are created. Garbage was allowed
as much again, and that size was kept for ten minutes. Garbage now follows the objects that have pointers, and the size comes down at once (`5a5ca1a6`).
The servers took 13.5 GB in one short run, against 22.8 in one on another machine. The run that should have been its pair timed out.

## Peak writes

Five synced writers got 1.3 to 1.5 GB/s from the idle machine's disk into new files, and 1.9 to 2.4 over old ones. At 1.2 KB for each write and replica, that allows 220,000 a second or more.
But a search, cut off after 90 s, passed only 77,000 at `02204588`, and 84,000 without the last two changes. [Earlier](peak.md) it was 140,000, on another host.
**We did not find out how much of that fall is ours**, and did not run ZooKeeper.

## Not done

A new master still waits out the old lease, though polls have replaced it. That wait is 20 ms from the last entry, and a large master's sockets close, or its silence is noticed, only after 48 ms or more.
So it costs those failovers nothing. To drop it needs a rule for the moment at which a cell reaches version 4.

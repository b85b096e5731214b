# Idle threads, entries and polls

## The problem

The main job's servers took [7 to 19% more CPU](runs/after-the-credit.md) than the release's, where the mark is 0.65 of it. The master had threads waiting beside idle cores, and seemed to write 272 MiB/s.

**In short.** The rise was most likely the master's extra threads, and early polls that a busy machine set off. By their single effects at full size, five small changes should save about an eighth. Together, on a small and crowded machine, they saved only 2% and made calls slower. **The marks for CPU, steady p99 and the worst second are not met.**

## Where the CPU goes

By `perf record -e cpu-clock -g`, at scale 0.3 with no faults, on nine cores of a crowded machine. One run each, in thousandths of a core.

| | master | a follower | a proxy |
|---|---|---|---|
| `1c4515cb` | 1,169 | 406 | 341 |
| `fc794137` | 1,161 | 406 | 344 |
| of that, Go's scheduler | 226 | 63 | 23 |
| the kernel's sending | 170 | about 35 | 129 |
| its receiving | 64 | 16 | 15 |
| the log's write and sync | 69 | 67 | |
| applying | 41 | 44 | |
| the history, Saves, flushes and compactions | under 30 | 23 | |
| the collector | 11 | 7 | 10 |

So **on nine cores the two programs cost the same,** and there a replica cannot have more than ten threads. The rest of the profile is flat: no function of ours has 3%.
`share.Mutex` took 3 thousandths of a core in a master of 52,000 sessions, and the wait for shards to stop 4.

A follower pays 260 µs for each change here, and [its state's floor is 6](follower-cpu.md#the-roofline). A sync costs it 40 µs, and a frame that finds it idle wakes two threads, of which the second finds nothing.
A proxy's floor is its clients' frames, which are about 45% of it. Only fewer KeepAlives would lower that.

**The 272 MiB/s are not written.** Linux charges a process for a whole folio whenever it dirties one, and a segment that was zeroed 256 KiB at a time has folios of that size.
An overwrite of 12,000 bytes and its sync were charged 261,543 bytes there, and 16,063 in a file zeroed by pages. They took no longer: 216 µs against 251. We did not read the disk's own counters.

## Each variant by itself

All servers chose each variant at random every 500 ms, by the time of day, and the effects were fitted together. The code is in git as "experiment: variants of wakings, switched by the time of day".
The workload is `tallowmere` at full size with no faults, on 32 cores of the slower kind that ran nothing else. Each table is three runs, and the host was busy in the first of the first table's.

Figures are changes in per cent, of CPU and of the waits in a period. A `check` is an uncached read. The standard errors are 1 to 2.
But some variants "moved" processes that they cannot touch by 3 or 4, so **less than 5 is not sure.**

| 345 periods | master | followers | proxies | changes: p50 | p99 | `check` | |
|---|---|---|---|---|---|---|---|
| cores and ms, in the last run | 2.57 | 2.69 | 3.46 | 5.2 | 11.4 | 3.0 | |
| 6 threads in a replica and 4 in a proxy, not 16 in the master and 8 | **-13** | -1 | -3 | **-7** | **-7** | **-7** | see below |
| the whole gap between entries, however many changes wait | **-9** | **-12** | -2 | **+8** | +3 | -1 | kept |
| no early polls | -1 | **-6** | -1 | -3 | -2 | 0 | kept, for near followers |
| proxies read clients in turns of 0.2 ms | -1 | 0 | +3 | +3 | +2 | +5 | |
| of 0.5 ms, over that | -3 | +3 | -6 | +2 | +4 | +3 | |
| a link's reader runs the master's pass | +1 | +2 | +1 | +3 | +4 | +3 | |
| time slices of 0.2 ms for replicas | +3 | +5 | -1 | +3 | +2 | +4 | |
| for proxies | -1 | -1 | +3 | +2 | +2 | +2 | |

The second table has the whole gap and no early polls throughout.

| 285 periods | master | followers | proxies | changes: p50 | p99 | `check` | |
|---|---|---|---|---|---|---|---|
| cores and ms, in the last run | 2.36 | 2.41 | 3.37 | 5.4 | 12.2 | 3.1 | |
| the master has 8 threads, not 16 | -4 | +1 | +1 | -3 | +1 | -4 | kept |
| 5, not 8 | **-10** | +1 | 0 | -1 | -2 | +1 | not yet |
| followers have 4, not 8 | +2 | -2 | +4 | +2 | +2 | +2 | |
| reads share the poll of an entry in flight | **-6** | -4 | -3 | -1 | -2 | **+9** | kept |
| shards get threads from a load of 7,500, not 2,500 | -1 | +5 | 0 | -4 | -4 | **-12** | kept, at 5,000 |
| no goroutine dozes to slow Go's monitor | +5 | **+18** | +4 | +1 | -2 | +1 | it stays |
| a proxy's poller does not linger | 0 | 0 | +2 | 0 | +2 | +1 | |
| the consensus stage writes to sockets itself | -1 | +2 | -1 | -1 | -1 | 0 | |
| the coordinator does | -2 | -1 | +2 | +1 | +4 | +2 | |
| credit waits for a result to share its frame | 0 | -1 | -1 | -1 | 0 | -1 | |
| no planner's thread for under 64 items | +1 | +2 | +3 | +1 | 0 | 0 | |
| timers' slack is 1 µs, not 50 | +2 | +2 | +1 | -1 | -3 | 0 | |

The last five rows, and the two that were kept above the dozing, were in the first experiment too. There sharing a poll saved the master only 3, and the higher limit on the load showed nothing.

## What changed

- **Threads are added from four busy cores, over half a second, and go after 5 s.** It was from two, over a tenth of a second, for a minute. A collection fills all the threads that there are, so each could call for more.
  We did not record how many the main job's replicas came to have. The tables assume 16 and 8, which is the least that the old rule gave.
- **A cell of 50,000 sessions keeps its entries 2 ms apart,** unless they are full. It costs the median write 0.4 ms. A lone change already had that gap.
- **Early polls go by the followers' distance,** which falls with one quick ping and rises only over several slow ones. The variant had no early polls at all.
- **A read waits for the poll of an entry in flight,** but for no longer than that gap. With no entry in flight it has a poll at once.
- **The coordinator runs the shards up to a load of 5,000.** The variant's 7,500 would leave it too little time for anything else.

**The five were not timed together at full size, nor on `region`,** whose master takes over four cores and so has 16 threads.
They were at scale 0.57, with a fifth or less of the cached reads, on nine cores of a machine with a load average near 100. The change of threads can hardly show there. Three runs each, in turn:

| | before | after |
|---|---|---|
| servers' CPU, s | 113.6, 114.8, 110.1 | 110.1, 109.5, 112.3 |
| replicas' | 77.7, 78.1, 75.0 | 73.0, 72.5, 74.9 |
| write p50, ms | 4.5, 5.0, 4.1 | **6.1, 5.1, 5.4** |
| `check` p50 | 2.8, 2.9, 2.6 | **3.5, 3.1, 3.3** |
| steady p99 | 24, 78, 30 | 40, 36, 38 |

We did not trace that loss. Slow syncs keep an entry in flight for longer, so more reads wait, and early polls may pay where threads wake so late.
If a quiet machine shows it too, take out the shared poll first, and then the whole gap.

## The slowest hundredth

In the first experiment's two quiet runs these overlapped the first 13 ms of a change. Over half of the slow changes were swaps, which are a fifth of all.

| per cent | of the slowest hundredth | of all |
|---|---|---|
| a pass of the master of over 2 ms | 54, 54 | 13, 10 |
| a step of a proxy of over 2 ms | 38, 35 | 5, 4 |
| a follower's sync of over 3 ms | 40, 28 | 7, 6 |
| a collection in a proxy | 16, 17 | 3, 3 |
| in the master | 13, 7 | 1, 1 |

No one cause stands out, and they come together, as they would if the whole machine were briefly full. An uncached read takes 3 ms at the median there, and a swap is a read and a write. The mark is about 8.

## Left

- **Five threads in a master that uses two cores** is the largest gain not taken. The ports' shares of the CPU presume eight, and a failover or a storm would begin with too few. Neither was tried.
- Go's scheduler is a sixth of a replica. One thread that waits for all peers in the kernel would halve the wakings of a poll, but not of an entry, which must still wake the log's writer. It was not built.
- Nothing was done for the worst second, or for `region`'s memory.

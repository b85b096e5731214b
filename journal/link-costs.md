# What links, and memory, cost a busy master

**In short.** Reading and writing links, allocating and collecting were [a third of the master](master-waits.md#what-remains) in a region's burst. We aimed to halve that, and **missed.**
Using memory again takes about a fifth off the bytes that a change allocates, and little else. Letting a busy master's answers gather takes a third off its writers.
What remains is system calls, wakings, and lines of memory that pass from one core to another.

## The floor, and how we measured

A call and its answer are about 25 lines of memory if they are only copied, which is 1.5 µs with a system call for every eight. The master took 9.

Every figure is from four cores of a machine with a load average of 60 to 120 (AMD EPYC, virtual). Three replicas and packed drivers shared them, with the burst's mix at 5,000 to 7,500 changes a second,
36,000 sessions and 250,000 files. Every answer was checked, and none was wrong. The drivers were late.

**Runs in turn could show nothing there:** the same work took the master from 0.75 to 1.17 cores. So each variant was switched on or off at random every 100 ms within one process, and `perf` sampled that 3,000 times a second.
[The patch](link-costs.patch) has the switches. Figures are thousandths of a core, off and then on, with a standard error of about 1 for those under 50.
This cannot see what a variant saves the collector. It also understates reuse, since a pool goes cold while it is off, and other processes empty the caches.

| of about 980, before | |
|---|---|
| reading links: the kernel; decoding; screening | 25; 38; 10 |
| writing them: the kernel; measuring and encoding | 35; 21 |
| queueing answers | 19 |
| the allocator, wherever it is called; the collector | 80; 49 |
| Go's scheduler | 62 |

A decoding that takes 0.16 µs in a loop took 2 there. Each line of memory that another core had last written cost about as much as one from DRAM.

## Each variant by itself

The first run had nine links and eight threads, and the second three links and four threads.

| | what was timed | first run | second run | |
|---|---|---|---|---|
| An `Uplink`, its calls and their requests are used again | decoding and releasing | 46.9, 49.0 | 46.4, 47.2 | kept, for the collector |
| | the allocator | 75.3, 66.9 | 70.3, 64.1 | |
| A `Downlink` and its lists are used again | queueing and encoding | 42.2, 45.9 | 36.8, 40.8 | likewise |
| | the allocator | 75.0, 67.8 | 67.6, 66.5 | |
| Those are prefetched as they are taken | queueing; decoding | | 18.4, 16.7; 45.6, 44.6 | kept |
| The writer prefetches a batch, level by level | encoding | 25.8, 20.7 | 22.9, 19.7 | kept |
| A follower decodes entries into memory that is used again | its decoding | 15.4, 12.0 | 17.8, 13.9 | kept |
| | its allocator | 29.8, 24.9 | 31.7, 26.9 | |
| A frame is decoded where it was read ahead | the reader, without the kernel | 82.6, 79.1 | 81.1, 78.7 | kept |
| Frames that were read together share a reading of the clock | the clock | 10.1, 9.3 | 12.8, 9.8 | kept |
| A call's change, transaction and operation are one allocation | decoding | 46.9, 45.4 | 44.5, 45.6 | removed |
| One goroutine writes to all links, if they have 16 batches or fewer | the scheduler | 119.6, 120.0 | 91.8, 90.4 | not kept |

So the first two **move time from the allocator to cache misses, and save none directly.** They are kept because their objects were a quarter of the master's garbage, and the collector is 5 to 9% of a region's master.
An entry's commands were a seventh of a follower's.

Three things were only waste. To learn that a file was no counter, `ParseInt` copied all of it into an error, which was 8% of a follower's garbage. Each step of zeroing a segment allocated its zeros, which was 6%.
And the heap's profile took a stack for each 512 KiB, which was a twentieth of the allocator. It now takes one for each 4 MiB.

## Slabs gained nothing

We expected the cost to be in the number of allocations. In a loop beside a large heap, a call's three objects took 105 ns apart, 78 as one, 44 in slabs of 4 and 22 in slabs of 64.
So calls, commands and answers were put in slabs of 8 KiB, one set for each link, with a bound on what a kept object could pin.

| per cent of the master, one run each | before | slabs for decoding | and for answers |
|---|---|---|---|
| decoding | 3.8 | 4.0 | 4.3 |
| queueing answers | 1.9 | 1.7 | 1.9 |
| the allocator | 8.1 | 7.2 | 7.3 |

In a server the allocator's time goes by bytes, at about 1 ns each, and the collector adds half as much. A slab has as many bytes, and is cold again before it is used up. The commits are in git.

## Fewer system calls

In the burst's mix the master made 7,700 writes a second, of two batches each. A quarter carried only invalidations, and a sixth only credit. In the main job's mix a quarter had only credit or renewals.
Those could wait, but [that was tried](wakings-again.md) and did not show.

**Writers that rest. Kept.** Past 20,000 writes a second a large master's writers let answers gather, for 4 ms at most. This [had gained little](master-waits.md#four-more-cures) while entries were 2 ms apart.
With entries and polls closer together, the writers of 72 links had come to take 0.85 of a core. These runs had 12 links, and a sixth of that rate.

| three runs | off, on | | |
|---|---|---|---|
| writers rest: the writers | 129, 80 | 114, 76 | 130, 80 |
| all of the master, with a standard error of 17 | 1,087, 1,061 | 964, 964 | 1,109, 1,082 |
| readers rest: the readers | 129, 116 | 118, 105 | 143, 114 |
| all of the master | 1,049, 1,098 | 952, 977 | 1,098, 1,091 |

A rest adds up to 4 ms to an answer or an invalidation, and only above that rate. We did not time that, nor 72 links.

**Readers that rest. Not kept.** They made fewer calls, but each rest is a timer and a waking, and Go's poller is still told of every packet.

## What stands in the way

- **The proxies decide how often the master reads.** A proxy's turn is shorter in proportion if it has under 5,000 clients, so in a trial with 780 at each of 72 it is 0.39 ms, where a real region's is 2.5.
- **Wakings.** Switching threads and interrupting other cores were 14% of the master and 17% of a follower. The proxies' `Poller` could read links too. It was not tried: it keeps its thread,
  so each batch would need another woken, where now the reader's thread goes on to the pass. And one link's large frame would hold up the others' KeepAlives.
- **Objects still cross three cores.** If shards decoded their own batches and encoded their own answers, only bytes would. We put that at 4% of the master, and it lengthens the stage that every install stops.
- **Half of a read's time in the kernel is an acknowledgement** that TCP sends for two small segments. No option of a socket puts that off.
- The rest of the garbage is flat: no site has a tenth. The largest are a change's own record, messages between replicas, raft's copy of an entry, and answers.
- **Threads.** With five in place of eight, in the main job's mix, the master fell from 970 to 902 and its scheduler from 244 to 185. A follower stayed at 400. That agrees with [an earlier trial](wakings-again.md).
  But a storm would begin with too few, and four cores cannot show what that does to waits. So the number is unchanged.

## What reuse costs

Memory that is used again is zeroed first, so a late use finds nothing and fails at once. The simulator and the master's test cells release their batches as a replica does.
We removed each of the two copies that outlive a batch, recycled a batch before it was encoded, and gave a follower one memory for two entries. A test failed for each.
A fuzz test holds both decoders to the generated ones. Pools hold what was lately in flight, and a follower up to 2.7 MB.

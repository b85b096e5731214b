# A fan-out that takes only what is spare

## The problem

A write to a file with 113,000 watchers made seconds of 261 ms in `region` at scale 0.25, against a mark of 50. And `fanout`'s last watcher came no sooner than etcd's, against a mark of half.

A proxy kept 768 invalidations unacknowledged, and sent watchers' answers as fast as it could write. A window of frames is a queue whose length in time depends on the machine:
by arithmetic 2 ms with cores to spare, and 30 ms when fifteen proxies share thirteen cores. Every other call waits in that queue, at each hop.

**In short.** In small runs on full cores the publish's second is about a quarter of what it was, and the fan-out takes from as long to a third longer. With cores to spare it is about a fifth quicker.
**The marks for the last watcher and for reads are missed:** the last watcher comes when etcd's does. The gain has [yet to be shown](#the-least-rate) in `region` itself.

## What we built

- **A window that follows delay** (`relay/fanoutwindow.go`). An invalidation and its acknowledgement pass through the same queues as a call, so their time, less the kernel's least round trip, is what the fan-out costs others.
  The window grows while that is under the target, and shrinks while it is over. Nothing in it knows how many proxies or cores there are.
- **Receipts.** Answers had no reply to time. Now one in 16 asks for one, which adds 2% to a publish's frames. [An earlier attempt](notice.md#regions-publish-what-failed) spread them by the rate of acknowledgements, with no feedback.
- **One window for all.** Fifty principals' fan-outs no longer get fifty head starts, and watchers who share no read are paced too. Shared answers to callers who wait go first.
- **An inbox** (`proxy/inbox.go`). Readers took the proxy's lock and read the clock for each frame. Now one of them passes the relay a batch.
- **Workers with two priorities** (`wire/workers.go`). A goroutine that the poller started stayed in its thread's queue while the fan-out's goroutines had all the others, since Go steals work only when it has none.
  Now the same workers do both, and take a part only when they have no other job. The poller no longer waits for its helpers.
- **No question after the commit.** The read that all watchers share leaves with the proxy's acknowledgement, and not once the first watcher has been answered. That is a round trip and a poll less. We did not time it.

No rule of leases or caches changed, so there is no new model. Any pace is safe, and a late answer is checked against C10 as it leaves.

## Numbers

Six cores of a virtual machine (AMD EPYC, family 26) **that eight other jobs were compiling on**, with three replicas. Each cell has one figure for each run. Before is `4cb00e58`.

`region-publish` at 0.018 with two proxies: 17,400 watchers, and four publishes in 14 s. This fills the cores, as scale 0.25 fills 32. Ranges are of the four publishes.

| ms | p99 of changes in a publish's second | of reads | last watcher |
|---|---|---|---|
| before | 190 to 251 | 62 to 94 | 578 to 762 |
| all, with a target of 8 ms | 51 to 74; 77 to 98 | 21 to 23; 23 to 35 | 596 to 731; 600 to 884 |
| with 4 ms | 54 to 69; 45 to 63 | 17 to 23; 14 to 23 | 622 to 871; 580 to 952 |
| later, on busier cores: 8 ms | 61 to 109; 83 to 148 | 25 to 47; 30 to 43 | 865 to 1,217; 875 to 1,199 |
| 6 ms (a stall began before the 291) | 64 to 291; 50 to 101 | 29 to 90; 19 to 34 | 838 to 1,161; 697 to 1,019 |
| **4 ms, which is kept** | 48 to 68; 40 to 64 | 20 to 30; 16 to 23 | 872 to 1,237; 696 to 850 |

Other seconds mostly had 12 to 45 ms. For the changes one by one, `fanout` with one proxy, as medians of eight publishes. Rows that are together alternated.

| ms | last watcher | p99 of changes in that second | of reads |
|---|---|---|---|
| 3,000 watchers, before | 112, 106 | 26, 25 | 34, 24 |
| the window alone, at 4 ms, growing and shrinking at full speed | 172, 232 | 21, 44 | 22, 31 |
| in proportion to the delay, with the inbox and [fewer allocations](edge-frames.md) | 170, 165 | 20, 19 | 22, 19 |
| | | | |
| before | 98, 118 | 24, 26 | 25, 33 |
| as the last, at 4 ms | 109, 142 | 15, 17 | 16, 16 |
| at 8 ms | 92, 128 | 13, 20 | 15, 26 |
| at 16 ms | 104, 108 | 18, 21 | 22, 23 |
| | | | |
| 10,000 watchers and few writers, at 8 ms | 299, 283, 310 | 20, 19, 21 | 29, 24, 25 |
| and the workers | 290, 289, 261 | 22, 16, 21 | 27, 26, 26 |

So the window gives the shorter waits. The inbox was not timed alone, and the workers' gain is within the noise.

On an idle machine of 32 cores of the slower kind, before the workers: `fanout` for 10 s, with eight publishes and no frozen cacher. The host disturbed the first run of before and of etcd. etcd lost 1,195 to 5,028 sessions in each run.

| ms | acknowledged | last watcher | reads' p99 | writes' p99 |
|---|---|---|---|---|
| before | 220, 184, 186 | 386, 280, 280 | 173, 92, 132 | 75, 47, 59 |
| 4 ms | 140, 137, 135 | 255, 242, 228 | 71, 27, 30 | 25, 20, 25 |
| 8 ms | 140, 149, 114 | 237, 260, 205 | 41, 47, 26 | 25, 29, 19 |
| 16 ms | 135, 132, 112 | 238, 228, 202 | 53, 42, 27 | 26, 26, 20 |
| etcd | 216, 178, 163 | 324, 231, 227 | 20, 14, 14 | 440, 228, 215 |

### The least rate

Whatever the window, a proxy sends some frames at each tick of 10 ms, lest silent clients stop it. At first that was 128, and all the figures above are with that.
Then `region` at 0.25 on 32 cores of the slower kind, with that day's other work and a target of 8 ms, was no better than before: worst seconds of 450, 372 and 786 ms against 453, 619 and 476, and a steady p99 of 199, 200 and 334 against 205, 128 and 130.
The replicas had grown by a core in all, and the machine was full. But by arithmetic fifteen proxies' least rates also came to twice what it had to spare. So we ran the small `region-publish` with five proxies, not two:

| ms | p99 of changes in a publish's second | of reads | last watcher |
|---|---|---|---|
| 128 in each tick | 234 to 860; 299 to 690 | 96 to 566; 143 to 281 | 889 to 1,891; 1,031 to 1,494 |
| **32, which is kept** | 65 to 99; 45 to 70 | 27 to 41; 21 to 35 | 736 to 1,220; 713 to 1,209 |

To send less was also quicker. **`region` has not been run since.**

## Wrong guesses

- **That a queue of 4 ms would always be the fan-out's own.** This kernel ticks every 4 ms, and left woken threads waiting for 2 to 4 ms beside idle cores. The window took that for its own queue, and stayed at its least: the first two attempts on 3,000 watchers took half as long again as before, or more. We kept 4 ms all the same, since the worst second is what counts, and on an idle machine the target hardly matters.
- **That the proxy's lock was the limit on 32 cores.** By a profile on the shared cores it was held for about 8 µs for each watcher. But with that cut the answers still take 95 ms. By the CPU of those runs, less an estimate for the other traffic, a publish takes about 4 core-seconds, and keeps 18 cores busy beside 7 for the rest. So on that machine the limit is CPU.

## What is left

A profile of four publishes to 10,000 watchers, with the KeepAlives and misses of those 4 s, on the shared cores. Fresh pages are left out.

| core-seconds | proxy | driver |
|---|---|---|
| sending, receiving and polling, in the kernel | 2.0 | 1.6 |
| all the rest | 1.2 | 2.5 |

The rest is flat. Nothing of the client's is over a tenth of it, and most is waits for memory. A program in C that sends the three frames and nothing else took 43 µs for each watcher on those cores.

**A third frame cannot be saved.** An event that came sooner could be passed on to a client that still reads the old value (P4). **Misses added an eighth to a third to the frames:** from the end of its notice until its answer comes, each client's reads go to the master.
To be at half of etcd's time, a publish would have to take about two thirds of its present CPU, with every spare core in use.

Not built, with what arithmetic says of each:

- A watcher's answer that shares a write with the answer to its client's miss: 4%, for another case in C11.
- `TCP_QUICKACK` at the client, so that its acknowledgement carries the kernel's: 3%, for a system call with each renewal.
- No last `recvfrom` that finds nothing: 1%. Go's poller would then miss a close that came with the data.

## What it costs

- If most of a principal's clients are slow for their own reasons, and a few are not, its fan-outs take up to 1.8 s: see [below](#late-clients). Answers used not to wait at all.
- On cores that others keep busy, a fan-out now gives way to them too. With 3,000 watchers and a load average of 250, the last came after 157 and 135 ms, against 129 and 117 before. In a third pair, which was disturbed, it was 280 against 489.
- Clients of `1c4515cb` give no receipts, so their answers are not paced.

## Late clients

The window's author warned that slow or distant clients would hold it at its least, for every principal. An independent test of the relay's core (`lateclients_test.go`) showed that they did.
The times are simulated, until the last invalidation is sent, and nothing but the clients is slow.

| ms | `4cb00e58` | one window | with lanes |
|---|---|---|---|
| 15,000 clients behind a TCP relay, 10 ms away | 112 | 2,376 | 81 |
| 50 ms away | 301 | 4,650 | 301 |
| 150 ms away | 540 | 4,650 | 620 |
| 15,000, of which 49 in 50 are 80 ms late | 380 | 4,650 | **1,810** |
| 5,000 prompt ones, beside another principal's 10,000 such | 200 | 203 | 12 |
| the same, in 50 fan-outs each | 181 | 822 | 12 |

Three rules did that (`relay/lane.go`, and `tick` in `relay/pace.go`):

- **A lane for each principal.** Lanes take turns at the shared window. Prompt replies also earn a lane room of its own, which nobody else's lateness takes. A real queue makes all replies late, so then no lane earns any.
- **Distance is not a queue.** The least delay of all a principal's replies is discounted, once 32 have come for frames that were sent in the least window. Without that condition a principal that came late to a queue would take it for distance, and add to it.
- **News is due in 1.8 s.** A tick sends as many parts as that takes, from one up to six, which is the rate that `4cb00e58` was sure of. By arithmetic that does for 34,000 frames. With 7,500 it stays at one part for the first 1.2 s, so that a full machine is not swamped sooner than it must be.

With fifty principals at one bottleneck the times are as they were (400 ms for each half of a publish), and a frame's longest wait is 6.5 and 9.1 ms, against 5.3 and 9.1. **No real cell has been timed with lanes.**

We first gave the own window to each fan-out ("relay: give each fan-out a window of its own"). Each then needed a turn before it could earn anything, and so waited behind all of a tenant's new ones.

[Mended since](fanout-collapse.md), with other rules in place of the last two: the fourth row, and that answers are not paced when each watcher has its own principal, since each call is then the asker of a shared read. The second was so before lanes too.
A fan-out for several principals goes in its first client's lane, so late cachers of a shared file can slow that lane while it lasts. The 1.8 s does not follow a cache lease that is set shorter.

A watcher's deferred answer comes exactly once when the link to the same master is lost and made again, as after a failover; each has a test. A client's frames in the inbox all reach the relay, in order, before its disconnect (`proxy/inbox_test.go`; it does not go through the poller).

## Answers in their own lanes

A batch of watchers' answers at first went in its first client's lane. A watch of an old version is answered at once, so one principal can fill every batch.
An independent reading showed in a simulated relay that, beside 8,000 such watches and no receipts, another principal's one answer waited 1.8 s. Each answer now waits in its own principal's lane, and that one takes under 50 ms.
Turns by kind and then by principal, in one `share.Queue`, did as much, but the lanes had been built meanwhile.

# A write's way through the replicas

The main job's steady p99 was 1.2 times `b30bd03c`'s, and its servers' CPU 1.08 times. The marks are 0.5 and 0.7.

**In short.** At scale 0.15 an uncached read is about 0.7 ms quicker, and a write 0.1 ms. **None of this reaches a mark.** The changes were not run beside `b30bd03c` or ZooKeeper.

All processes of one run changed their variant together every 370 ms. The workload is `tallowmere` with a sixth of its bundles and no events. Times are inside the client's call, in ms, and so leave out
the drivers' lateness. A p99 is that of the median period. Each variant had only 4 to 6 s, so differences of 0.1 of a core, or 0.4 ms in a p99, are noise.

## Where the time goes

At `fa4dfec0`, on an idle machine of 32 cores:

| p50; p99 | scale 0.15 | scale 1 |
|---|---|---|
| invalidation, with any wait for a meeting | 0; 1.8 | 0.27; 5.1 |
| the wait for an entry | 0.04; 0.6 | 0; 1.8 |
| from the proposal until it is applied | 1.05; 1.9 | 1.42; 3.0 |
| of that, one replica's write and sync | 0.39; 1.0 | 0.45; 1.6 |
| the oldest answer or renewal that a poll lets out has waited | 1.23; 3.0 | 1.83; 4.0 |
| the whole write | 2.74; 5.3 | not kept; 10.6 |

So the gap between entries no longer costs the median write anything. It makes four round trips: to its proxy, to the master, to the followers' disks, and the poll (V4).
The one that we timed takes 0.65 ms beside the sync, where the floor assumed three of 0.13. Four such and a sync are about the whole write.
On a busy machine 58% of a follower's CPU was in system calls, with about eleven switches of thread for each entry. The rest of the profile is flat.

## What was kept

| scale 0.15, idle machine, each added to those above | write p50; p99 | uncached read | master, cores | followers |
|---|---|---|---|---|
| before | 2.73; 5.2 | 2.25; 4.3 | 1.01 | 1.60 |
| a quiet follower's pass runs in the goroutine that has the input (`fe119be9`) | 2.64; 5.5 | 2.15; 4.1 | 0.99 | 1.48 |
| a poll is repeated after 3 ms, not 1: within the noise, and **not kept** | 2.62; 5.8 | 2.22; 4.4 | 0.98 | 1.37 |
| a reply has a poll at once, if none is under way (`a4895791`) | 2.64; 5.5 | 1.51; 3.8 | 1.02 | 1.44 |

In an earlier run the first of these took the followers from 1.62 cores to 1.40. In a master it gained nothing, so a master does not do it.
The last row's prototype also let renewals wait twice as long, and had no limit on the load.

**A large master runs its shards itself while their load is light** (`44e95f3f`). In the main job they have about 0.15 of a core's work, for which an acknowledgement waited for two meetings, and a read of stored contents for four.
At scale 1 on a busy machine, an invalidation's p99 fell from 7.6 to 5.4, and a write's from 18.2 to 17.0. **It costs** the coordinator that work, and the median write rose from 7.35 to 7.62.
The limit is 2,500 units in a tick. The main job has 1,400, and 2,300 at the p99. We did not run `region` with it.

**Our script lost the variants' own figures from the idle run at scale 1.** Eight of its nine variants had this change, and four a quicker poll. Over that whole run a check's p50 was 3.5 and the steady p99 13.9.
In an earlier mixed run on another host, with neither change, they were 4.3 and 16.7. That is a hint, and no comparison.

## What lost

| | gain | cost |
|---|---|---|
| Two followers are sent entries only at each tick (`c1369c01`). | 0.42 of a core at scale 0.15 | A commit's p99 rose from 1.9 to 2.3, and with the followers' change from 3.0 to 3.9 at scale 1. It would also need rules for a slow disk or a distant zone among the three. |
| Only one is. | 0.2 to 0.3 of a core | A write took 0.2 longer, on the busy machine. |
| A large master's coordinator writes to its peers itself. | 0.1 to 0.4 of a core | Nothing on the idle machine. On the busy one the median write rose from 7.9 to 9.8. |
| No gap between entries at scale 1 | none | 987 entries a second for 643, 0.5 of a core more at the replicas, and a write 0.26 slower. |
| The whole gap, however many changes wait | 0.25 of a core at the replicas | A write took 0.3 longer, on the busy machine. |
| One entry in flight, not two | 0.06 to 0.2 of a core | A write took 0.07 to 0.17 longer at scale 0.15. |
| Contents are fetched while an interest commits (`e511b973`). | not measured | We had guessed that the lab's compare-and-swap reads through the cache. It does not. |

## What stands in the way

- **CPU.** At scale 1, with the followers' change and the first losing design too, the master took 2.0 cores, the followers 1.9 and the proxies 3.3. The mark allows about 4.7 in all.
- **A write's time.** The one round trip that could go is the poll. Followers would have to apply an entry before it commits, which needs a way to undo it, or tell one another what they have synced. We built neither.
- **The steady p99.** The mark is about 6 ms. In these runs the lab's p99 for reads, nearly all of them cache hits, was itself 3 to 5.

## A master with a narrow link

[We had guessed](one-verdict.md) that TCP's retries are why this misses its mark of 250 ms. We traced four such faults in a small cell on a busy machine, with worst seconds of 414 to 544 ms.
Each time the master knew of its symptom about 100 ms after its first late ping. In three, the replies to its heartbeats then stopped for 280 to 520 ms, so it never heard that a majority suspected it.
In the fourth it resigned, but its successor was elected 190 ms later without having heard that.

A shortest retry of 20 ms on the replicas' connections (`TCP_RTO_MIN_US`) gave 341 to 695 ms, so no gain. The followers would have to depose such a master without any message from it. That is not built.

# Confirming a master's state, and that it still leads

## The problem

At `b30bd03c` a master with a wrong state served it until an audit came round, for up to ten minutes, and snapshots could copy it over
every right state. A release that applied old entries differently could undo acknowledged writes. Three tests showed those. And a master
whose clock stopped, as in a live migration, answered under a lease of 20 ms that had ended: `TestMasterAtVersionThreeGoesByItsClock` shows it.

## The design

One exchange closes both. The master polls a quorum, with no sync. Each answer shows that the master had no successor, and carries the follower's sum.

| question | chosen | not chosen, and why |
|---|---|---|
| What may be copied? | A Save waits for its confirmation, so a store only ever holds confirmed states. | Asking when a snapshot begins. A restarted master of three, with one follower dead and the other in need of a snapshot, could never confirm anything. |
| What about a wrong master's entries? It may skip an invalidation, or expire a live session. | An entry carries its proposer's sum, and has no effect on another state. That costs no time. | Proposing only from a confirmed state, which would add up to a second round trip. |
| Who is polled? | As few as make a quorum, and everyone after two round trips or 1 ms. | Everyone: see below. |
| Who decides that a replica is wrong? | The audit, which a mismatch now hurries. | The master's word. One flipped bit in it would have every follower discard its data. |
| What does not wait? | Invalidations, which are never wrong. In a large cell reads and renewals share the next commit's poll, within the gap between entries. | Reads of records that no recent entry named. A bug can change any record, and the model fails (`OldRecordsDoNotWait`). Renewals: a stale one extends a cache past its successor's wait. |
| How do followers learn of a commit? | By the poll, which leaves before the master applies the entry. | By one another's acknowledgements. It saves half a round trip, and was [built later](early-polls.md), for far followers. Nor do sums ride on acknowledgements, which wait for a sync. |

## What it costs

[In the main job at full size](runs/main-job-at-version-4.md), polls add about 1.4 ms to the median write and 2.2 ms to a check, and no CPU that could be measured. A smaller trial came first.

Five replicas, two proxies and the drivers on four cores: 10,000 sessions, 1,000 writes and 500 checks a second, for 15 s. Four rounds ran the four programs in turn.
**The machine's load was 78 to 179 on 32 cores, so only the CPU figures mean much.** The first round was the calmest. CPU is the median of the four.

| | write p50 by round, ms | write p99 | check p50 | master, cores | four followers |
|---|---|---|---|---|---|
| before | 4.6, 5.5, 14.4, 8.7 | 16, 19, 59, 40 | 1.8, 2.1, 6.7, 4.0 | 0.51 | 1.03 |
| polls (`d0790feb`) | 5.5, 13.2, 16.5, 11.5 | 21, 47, 53, 56 | 3.5, 7.9, 10.5, 7.7 | 0.56 | 1.13 |
| polls of everyone | 6.5, 17.5, 13.1, 10.8 | 29, 58, 52, 47 | 3.8, 11.0, 8.2, 6.4 | 0.58 | 1.17 |
| polls only for sums, reads under the lease (`a0c927aa`) | 8.3, 20.4, 11.8, 11.0 | 29, 65, 52, 38 | 3.6, 10.7, 5.8, 5.4 | 0.54 | 1.12 |

So confirmation costs about 10% of the replicas' CPU, and the median write was 1 to 8 ms slower. To free reads from the clock as well adds about 3% at the master, which is within the noise, and was kept.
So is the gain from polling only a quorum. Reads and renewals no longer need the disks, since no entry renews a lease for them.

## What failed

- The first timer for slow followers started again at any progress. A quick follower with a wrong sum then kept the others from being asked. It now waits for the oldest poll and sum, and such an answer is not counted.
- A held Save can hold up the flush that a full log waits for, while its confirmation is in entries that the log refuses. A follower now takes those: `TestFollowerWithASmallLogCatchesUp`.
- The simulator's probe in every step made polls feed on themselves, and seeds eight times slower. Under polls it now probes only after a batch from a proxy, or a pause.
- A stopped clock hides an outage from the master, so the simulator found sessions that were owed a grace period for it. No rule can help; the guarantees say so.
- Of 9,100 seeds with the new faults, 14 failed through a wrong test of having caught up. One found that a removed replica repeated a digest for ever.

## Left to do

From version 4 nothing needs a new master to wait out the old lease. It still does, which can cost 20 ms after a kill.

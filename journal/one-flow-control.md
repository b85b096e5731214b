# One flow control

This work has begun, and is not finished. [What is left](#what-is-left) is at the end.

## The problem

Some twenty controls act on one call. Credit is given when the master takes a call in, so the others guess at the log's wait. The worst guess was "shared": any call of a second principal
held each to 2 MiB a second at each proxy, however idle the master was. [One window](one-window.md) had kept that rate because without it a bystander of a flood kept 7% of its throughput.

## The two aims conflict, unless callers are told apart

A neighbour that asks little should cost a busy principal at most a tenth. A bystander of a flood should keep what it kept in 0.8.
The log is efficient only in large entries, so a flood at full speed makes every change wait 40 to 60 ms on four cores, where a lone one takes under 1 ms. No one target for a window serves both.

But the two neighbours differ. The bystander makes each call as soon as the last is answered, so its rate is the inverse of the wait. The other makes its twenty calls a second whatever the wait is.

## Step 1: hold back only for a caller who gains

The proxy judges each call (`relay/demand.go`), and tells the master in `Call.unhurried`, `quiet` and `heavy`. Both apply one rule, `share.Contention`.
The shared rate, the pace of large changes, the pollers' rests and the throttles' rests follow it. A call with none of the fields counts as in 0.8, and 0.8's master ignores them.

All figures are from four cores of a machine whose load average was 35 to 85, with data in memory. Like runs differed by up to a third. "Before" has 0.8's flow control.

| 6,000 sessions that each keep one write in flight, at one proxy | before, one run | after, two runs |
|---|---|---|
| alone, writes a second | 34,000 to 38,500 | 35,700 to 46,400 |
| beside one session that writes and then pauses for 100 ms | 6,700 | 39,000; 44,700 |
| that neighbour's mean wait, ms | about 1 | **50; 43** |
| beside 100 such sessions | 5,700 | 41,100; 48,100 |
| their mean wait, ms | 3 | **55; 43** |

So **a caller who is not hurried now waits in a flood's queue,** and one that pauses for 100 ms between calls makes a third fewer. That is the price, and only a shorter queue can lower it.

| what a hurried bystander keeps (`lab/security`'s benchmark) | before | after |
|---|---|---|
| beside small writes | 0.45; 0.52; 0.45 | 0.54; 0.48; 0.47; 0.44 |
| the same, with 64 in flight; its writes a second | 6,100 | 5,600; 6,700 |
| beside large writes | 0.65 | 0.92; 0.78 |
| beside uncached reads | 0.48; 0.47; 0.45 | 0.45; 0.37; 0.43; 0.45 |

The first figure of each row after the change is from before the last adjustments of the rule. Beside reads the bystander may keep a little less; we did not trace that.

| `bastion-lab neighbours flood --scale 0.2 --trial 6s`, whose steady load is not hurried | before | after |
|---|---|---|
| the flood's writes a second | 6,300; 8,200 | 10,600; 12,700; 12,100 |
| the others' p99 alone, ms | 7; 13 | 28; 8; 16 |
| the others' p99 beside it, ms | 38; 23 | **42; 45; 39** |

So the aim that a bystander keeps what it kept is met for a hurried one's writes, and **not for the waits of an unhurried one**.
An independent test found more: a quiet bystander's slowest write went from 11–18 ms to 115–252 ms, in one run each. It also judged three tests to be less strict than they were, since their bystander now has to be hurried:
`TestLittleOfAFloodIsSentAheadOfAnotherPrincipal`, `TestLargeChangesArePacedOnceRefusedOrBesideAnotherPrincipal` and `TestSessionThatFillsItsWindowPausesOnlyIfOthersWrite`. Their old forms state the rule that capped a fleet, and fail now.

### What we got wrong, or did not build

- **A principal's rate alone** cannot tell the two apart. Behind a flood, the hurried bystander also makes about twenty calls a second. Nor can the time for which it has a call out: the quiet one then nearly always has.
- **A fleet held itself back.** Its answers leave together, so for a moment it had few calls unanswered, and counted as a hurried bystander. It fell to 7,600 and 21,300 a second in two runs of six. A principal now stays heavy for a second.
- **A gateway makes a connection for each call,** so those share one pace for each principal.

## Step 2: credit at completion

**This was tried, and is not in the product.** A batch that joins over 256 changes on their way through the log earns its credit when the last entry that then exists is applied.
A change that is parked is in no entry, and holds none. Twice the quickest recent commit is not reported as a wait, lest a slow disk close the window. A proxy of 0.8 sees only later credit, so no field is needed.

| the same load, two or three runs each | credit at intake | at completion |
|---|---|---|
| the fleet alone, writes a second | 28,900 to 36,300 | 36,000 to 43,300 |
| one neighbour's mean wait, ms | 50 to 58 | 36 to 43 |

It cost no throughput here. But it changes the path of every busy cell, and has not been tried with slow disks, far replicas or many proxies.

## What is left

1. Land credit at completion for every batch, after running the tests of slow disks and storms. `stalledAfter` and `stuckAfter` in the relay take late credit for a stalled master or a narrow link, and must allow for a commit.
2. Replace the fixed rate, which still holds while the cell is contended, by a lower target for that window. So one hurried neighbour still holds a fleet to 2 MiB a second at each proxy, however idle the cell is
   (`TestKnownIssueHurriedNeighbourCapsAFleetInAnIdleCell`). Any connection that makes runs of four or more calls is hurried, for 100 ms after each run. Two hurried principals hold each other back.
3. Put an unhurried bystander's changes into the next entry, ahead of a flood's, to win back part of its wait.
4. Then remove, one at a time: the master's two throttles, `largewindow.go`, `loginwindow.go`, `backlog/` and `session/shed.go`. None has been removed. `session/trip.go` may already do most of the work of the last.
5. One refusal by age at the proxy, for every call but renewals, acknowledgements and releases. Joins, locks, guarded writes and ZooKeeper's calls are still never refused, and nobody has traced why some starve. A follower's limit on the log still withholds credit for locks.
6. Long polls of watches and feeds, and changes that wait for a cacher, still hold room at a proxy. Only waits for locks give way.
7. Add the workload of two principals beside a quiet third. Run it, the minute at twice the peak, and the hostile tenant's benchmark beside 0.8, on a quiet machine. None of those has been run with these changes, and nor has Java's library been looked at.

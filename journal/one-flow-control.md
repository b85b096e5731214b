# One flow control

The fixed shared rate is gone, and credit sees the log. Most other controls proved to be needed. [What is left](#what-is-left) is at the end.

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
`TestLittleOfAFloodIsSentAheadOfAnotherPrincipal`, `TestLargeChangesArePacedOnceRefusedOrBesideAnotherPrincipal` and `TestSessionThatFillsItsWindowPausesOnlyIfOthersWrite`. Their old forms state the rule that capped a fleet. `TestWhatNeighboursKeep` now states what each neighbour gets.

### What we got wrong, or did not build

- **A principal's rate alone** cannot tell the two apart. Behind a flood, the hurried bystander also makes about twenty calls a second. Nor can the time for which it has a call out: the quiet one then nearly always has.
- **A fleet held itself back.** Its answers leave together, so for a moment it had few calls unanswered, and counted as a hurried bystander. It fell to 7,600 and 21,300 a second in two runs of six. A principal now stays heavy for a second.
- **A gateway makes a connection for each call,** so those share one pace for each principal.

## Step 2: credit at completion

A batch that joins over 64 KiB of entries earns its credit when the last of those is applied (`master/credit.go`). A change that is parked is in no entry, and holds none.
Credit waits for at most 80 ms, which is under the relay's `stalledAfter`, so no proxy of either release takes it for a stall. A proxy of 0.8 sees only later credit.

From here on, figures are from five cores that ran three replicas, one proxy and all callers, with data in memory, on a machine whose load average was 40 to 85. Each is about 3 s, and like runs differed by a quarter.
The **flood** is 2,000 sessions that each keep one small write in flight. The **quiet** neighbour is four callers that pause for 50 ms, and the **hurried** one is a single caller that never does.
`TestWhatNeighboursKeep` has the same loads beside a modelled log. It is exact, and found most of the mistakes below.

**By itself this gained nothing.** The flood made 49,000 writes a second against 54,000, and the quiet neighbour's median was 24 ms with either: the master's wait was only 5 ms, against a target of 20. It is what lets the next step aim lower.

The hard part is to tell a queue from a slow disk, for a window that closes on a slow disk only loses throughput.

| what is not reported as a wait | what happened |
|---|---|
| twice the quickest commit of 2 to 4 s | A log that turned slow closed the window for that long. A herd made 3,400 writes in time, where its test asks for 20,000. |
| twice the entry's own commit | Safe, but a large entry excuses its own queue: the quiet median stayed at 22 to 29 ms. **Kept while no light principal is calling.** |
| the same, less 10 µs for each change | Pipelined entries wait for each other, so that still excused the queue: 35 ms in the model. |
| twice the mean commit of small entries that followed small ones | 12 ms in the model. **Kept for a short queue.** Without "that followed" it crept up to 25. |

**We missed that a proxy's window is at most 1,024 calls.** With commits of 30 ms that cut one proxy from 31,000 writes a second to 21,700, in the model. So credit does not wait for a log whose small entries take over 10 ms.

## Step 3: a short queue for a light principal

While a light principal calls beside a busy one, the master says so (`Downlink.short_queue`), and windows aim at 5 ms, or half of the rest of the trip if that is more.

| target | the flood keeps | the quiet neighbour's median; its worst, ms |
|---|---|---|
| 0.8's fixed rate | 0.11 to 0.15 | 1.5; 4 to 9 |
| 20 ms, as before | 0.98 to 1.04 | 24 to 27; 46 to 51 |
| **5 ms** (six runs) | 0.79 to 1.15, mean 1.02 | 19 to 26; 38 to 48 |
| 2.5 ms, or a quarter of the trip (six runs) | 0.88 to 1.03, mean 0.94 | 15 to 19; 25 to 42 |
| 1 ms, with less excused | 0.77, 0.78 | 7.5; 16 |
| the smallest window | 0.53, 0.61 | 4; 9 to 12 |

**So on full cores no window gives both a tenth and 0.8's waits.** Of a trip of 14 ms only 6 are at the master. The rest is the proxy's and the master's threads waiting for a core, behind the flood's own answers.
To put the light principal's change first in its entry would therefore gain little, and was not built. We kept 5 ms, since a busy master's own passes can exceed 2.5, and would close every window.
With 6,000 sessions the worst wait was 46 to 56 ms. In the model, where cores are free, it is 12 ms against 0.8's 33.

To size the window of reads by their whole trip gained nothing (a median of 14 to 18 ms with it, 15 to 17 without), and could close it for any delay. It was taken out.

## Step 4: half of the time for a hurried caller

A hurried caller's rate is the inverse of its wait, so the curve above is far worse than a straight line: 0.8 left it half by leaving the flood an eighth. To divide **time** is the straight line.
The master's clock says when floods rest (`Downlink.rest_micros`), so that all proxies leave the log clear together. In between nothing limits them. `relay/rests.go` says what a flood is.
That replaced the shared rate, the shared pace of large changes, the master's rests of principals, the narrowing of their windows by load, and the timing of pings.

| beside one hurried writer | 0.8: the flood keeps | now |
|---|---|---|
| 2,000 sessions | 0.12 to 0.14 | 0.49 to 0.50 |
| the same, through three proxies | 0.35 | 0.52 |
| 6,000 sessions | 0.14 to 0.19 | 0.44, 0.45 |
| uncached reads | 0.24 | 0.46 to 0.55 |
| 5,000 or 15,000 writes a second of 1,400 bytes, offered at that rate | at most 2 MiB a second, by its rule | all, with the same waits as alone |

| what a hurried bystander keeps (`lab/security`'s benchmark) | 0.8's rule, from step 1 | now, two runs |
|---|---|---|
| beside small writes | 0.45 to 0.52 | 0.53; 0.44 |
| the same, with 64 in flight | 0.34 to 0.42, in [earlier runs](one-window.md) | 0.45; 0.53 |
| beside large writes | 0.65 | 0.64; 0.66 |
| beside uncached reads | 0.45 to 0.48 | 0.64; 0.37 |

In our own runs, whose calm and flood did not alternate, the hurried writer kept 0.37 to 0.58 in most and 0.18 and 0.24 in two. With 0.8 it kept 0.45 to 0.84, and 0.16 with 64 in flight, where the first form of rests left 0.40 to 0.44.
**So it does not always keep what it kept.** Both shares cannot be much over half, and the manual promises the flood its half. A flood's calls also wait up to 130 ms for a rest to end, its locks and releases included.

What we got wrong:

- **Turns of 50 and 60 ms were too short.** A flood takes 20 to 30 ms to fall silent, since its answers bring new requests to be read.
- **The cell forgot that it was contended,** in half of the periods. It remembered callers for 100 ms, and neither a resting flood nor a caller behind one had called since. A proxy that is behind also reads the next call late, so the caller did not look hurried.
- **A threshold of 64 KiB took a fleet for a flood,** at 15,000 writes a second that were answered in 2 ms. Its median became 50 ms. A fleet that needs over two fifths of the cell still goes on resting once it has begun, since each rest leaves it a backlog.
- **The window opened during each rest,** on the bystander's credit, and the flood came back with 28 ms of queue.
- **Rests only lose time if commits are slow,** so there are none from 40 ms.

## Step 5: the other controls, one at a time

| taken out | what happened | |
|---|---|---|
| the master's rests of principals | See step 4. Five principals of one tenant now rest too: the bystander keeps 0.53, and not 0.03 (model). | gone |
| narrower windows in the log under load | Two floods and a quiet third: 46,000 to 47,000 writes a second with it, 40,000 to 50,000 without, and the same median wait in one run of two (28 and 37 ms against 27 and 29). | gone |
| a principal's window in the log | Of 10,000 changes that had waited for a cacher, 9,420 went ahead of another principal's. | stays |
| the master's word to keep a principal's changes | With commits of 200 ms it held 12,750 changes, not 7,600. At 500 ms none was shed, and 7,008 were answered too late, not 1,504. | stays |
| the throttle of sessions | Beside one session's flood, a hurried client of the same principal kept 0.05, not 0.90 (model). | stays |
| `relay/largewindow.go` | On a narrow link a small write waited for 20 s. Credit measures the master, and not the link. | stays |
| `relay/loginwindow.go` | A crowd made others wait 0.2 to 10 s in the relay's tests. Those model no credit, so this says little; it needs a run at full size. | stays |
| `session/shed.go` | Offered twice its peak of 27,000, the cell made 25,300, 18,900 and 27,500 writes a second, and not 29,700, 32,800 and 29,400. Refusals took 16 to 32 ms, not 1.4. | stays |

**One refusal by age was not built.** The manual promises that one burst, a fixed number of callers, locks, joins and guarded writes are never refused. A refusal at one second of age breaks each of those,
and a library that hid it by trying again would never refuse. So `backlog/` stays too.

## Step 6: waits leave room

Waits for locks and long polls may not take the last 48th of a proxy's pool from their principal. We did not make long polls give way as waits for locks do:
the master would still answer the first copy, and the relay's record of what a client may cache relies on one reply for each call.

## The runs at the end

All six reproductions pass. The main job as two principals beside a quiet third (`tallowmere-tenants`, at a twentieth of the sessions and 2,000 changes a second, through one proxy) had a p99 of 8.8, 9.6 and 9.6 ms. As one it had 9.2, 18.8 and 19.9.

Offered twice its peak of 27,000 writes a second for a minute, the cell made 28,400 and refused the rest. None timed out, no session was lost, and the bystanders' p99 was 137 ms. Its recovery was not timed.

| `bastion-lab neighbours flood --scale 0.2 --trial 6s` | 0.8's servers | now |
|---|---|---|
| the flood's writes a second | 9,500 | 20,800; 21,300 |
| the others' p99 alone, ms | 5.7 | 6.5; 10.0 |
| beside it | 15.3 | **31.5; 25.9** |

## What is left

1. A quiet neighbour of a flood waits up to about 50 ms on full cores, where 0.8 took under 10 by capping the flood.
2. A fleet that needs over two fifths of the cell can be held to that by a hurried neighbour, once it has fallen behind for 0.1 s.
3. Joins, locks, guarded writes and ZooKeeper's calls are never refused, and nobody has traced why some starve at a million sessions. If every write takes over 3 s, `backlog/` still cuts throughput.
4. A new proxy with a master of 0.8 keeps a short queue, but has no rests. So during an upgrade nothing holds back a flood of reads there.
5. None of this has been run at full size, on separate machines, with real slow disks, or through Java's library.

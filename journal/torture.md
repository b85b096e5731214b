# Torture: making the search finish, and making the faults bite

## Unknown outcomes

About one change in eight gets no answer, as clients cancel on purpose. Left to the search, each may or may not have happened,
and the possibilities multiply. And a lost write that is later overwritten leaves no trace in a read-back. So every change also
writes a receipt, in the same commit. The receipt says whether it happened and at which revision, and if its instance and
generation differ, that it happened twice. The price is that no change in a run is a commit of one step.

## The search

I expected revisions, which fix the order of changes, to be enough. They were not: judging the first 30 s run (66,926 operations)
had not finished after two minutes. Porcupine tries operations in order of call, so a write that waits out a cache lease is tried,
with subsets of its watch events, ahead of each read that still saw the old value. So we moved each call up past what
must precede it (`judge/narrow.go`, last in `51958ac`). A four-minute run (424,543 operations) was then judged in under ten seconds, on a shared 32-core machine.

**That mended the cases that we had met, and not the cause.** `TestTorture` later failed in CI with a search that did not end in 30 s. A history with no order
would look just the same, so we could not dismiss it. CI keeps no history, so we ran its command 160 times, eight at once on ten cores, and kept all of them. One failed alike.

Porcupine follows any wrong guess with every subset of the reads that are open. But a move that only looks can always be placed as soon as it fits, so there is nothing to
guess about it. `judge/order.go` searches in that way, and Porcupine, held to the order found, confirms it against the true times.

| | narrowed calls | reads placed at once |
|---|---|---|
| the median room | 22 ms | 19 ms |
| the slowest room | over 30 s; 5.1 s among the first 343 | 0.3 s |
| the room of 5,388 operations that had failed | no verdict | has an order; 0.1 s, or 0.7 s under the race detector |

All 1,391 rooms have an order. We take CI's failure for the same, though its history is lost. The limit of 30 s stands.
We had taken the narrowing for a mere shortcut, but [a review](test-review.md#a-seventh-review) found that one of its rules was also a check, which is now back.

## Can it fail?

Each row is one line of the system changed in a compiler overlay, and one run of `bastion-lab torture --seed 1 --duration 60s`.

| broken on purpose | violations |
|---|---|
| L2: a cache hit does not look at the clock | 3,644 (P4, P5) |
| C6: a late renewal does not void the cache | 7 (P3, P4, and one search that did not finish) |
| F1: a new master forgets old cache leases | 33 (P4, P9) |
| P8: a repeated change is not recognised | 13 (P4, P8) |
| F2: a new master gives no grace period | none at first |
| rejoin: a restarted replica is proven at once | none at first |
| L1: the master does not check its lease before it answers | none, in 60 s or 90 s |

Random faults seldom line up as F2 and the rejoin rule need, so `nemesis/trap.go` lines them up. With that, 90 s runs gave 7 violations
for F2, and for the rejoin rule two replicas stopped with a state unlike the others'. L1 is still not caught. My guess is that a master
that cannot commit leaves office about when its lease ends, which leaves too small a window for real time to hit.

The rejoin run also showed a hole in the test. A replica whose state differs says that its disk is damaged, and that was excused
if its disk ever had been. It no longer is.

A stuck cell could be freed by the next random restart, and so never be seen. Hence the lulls, in each of which it must recover unaided.

## Runs

`bastion-lab torture --seed N --duration D`, three or four at once on a shared 32-core machine, with every kind of fault permitted.
The first eight runs, of three or four minutes, found one bug (`bugs.md`, the torn manifest). Since its fix:

| commit | seeds | duration | faults | operations checked | violations |
|---|---|---|---|---|---|
| 6013ec3 | 6, 7, 11, 13 | 6m | 2,074 | 1,749,796 | 0 |
| 7f49847 | 8, 15, 17 | 4m | 1,027 | 877,635 | 0 |
| c1ada3d | 101 to 104 | 4m | 1,279 | 1,079,324 | 0 |
| d048c27 | 301 to 304 | 4m | 1,360 | 1,163,115 | 0 |
| 1ac7475 | 305 to 308 | 4m | 1,325 | 1,106,078 | 0 |

The slowest recovery in a lull took 4.4 s. With the shipped leases (the even seeds, 6, 8 and 302 to 308) no running client lost its session.

# A queue's consumers all claim the same item

**How it showed.** On three shared cores, one Go consumer of a `coord.Queue` took 290 items a second. Together 64 took 70 to 170, and made 34 to 40 claims for each. Python's claim in the same way.

**Cause.** `Take` promises the oldest free item. Every consumer sees the same listing, and just what a lone one would, so all claim that item.

Two fixes were first built in Go, and measured with 64 consumers, in single runs of 2 s.

| fix | items a second | claims for each | why it was dropped |
|---|---|---|---|
| After a lost claim, choose at random among the oldest 2, 4 and so on, up to 64 | 830 to 860 | 3.6 to 4.7 | It passes over free items, which breaks the order. |
| After a lost claim, pause at random for a time that doubles, up to 250 ms | 70 to 120 | 7 to 10 | It keeps the order, but is hardly faster. With 8 consumers the longest `Take` rose from 0.17 to 0.79 s. |

The first would keep the order if its claim checked that each item that it passes has been taken. But no step can require that a file exists without knowing its generation:
a check with no guard passes for an absent file. Such a guard, or a step that claims the oldest item, needs a new cell version.

One design was not built. A consumer could claim a later item, list again, and move its claim down while an older one is free. But others would pass the item that it holds meanwhile.
If an older one were then released, it would have to pass that one, or free its own after younger ones had been served.

**Fix: turns.** A consumer that loses a claim, or sees others' turns, makes an ephemeral sequential file, which cannot collide. The nth turn claims the nth free item, and deletes itself in the same change.
So each claim takes one from both lists, and consumers that hold listings of different moments still agree. An item is passed only for a call that is under way, as it was for one that had claimed it and would give up.
A lone consumer makes no turn, and nobody holds one while the queue is empty. Turns are only hints: once no free item is left for it a consumer claims the oldest, so a dead one's turn keeps nobody idle, and those of `1c4515cb` can share the queue.
We chose this over a step that claims the oldest item, which would have needed the old way beside it until the cell's version rose. It costs a third write for each item.

| items a second, one run of `BenchmarkConsumers` on a machine with a load average of 150 | 1 consumer | 16 | 64 |
|---|---|---|---|
| before | 93 | 120 | 102 |
| turns | 99 | 513 | 1,441 |

**Test.** `TestConsumersSeldomClaimTheSameItem`: 80 items took 473 claims before.

**Against the mark of 8 for 16 consumers.** A lone consumer takes four round trips for an item: a listing, a read, the claim and `Done`. A turn and a second listing make six, so the most is 10.7.
On three busy cores, which 16 fill, the ratio was 3.3, 3.8 and 6.1. The last had 1.07 claims for an item. With `-queue.delay 5ms`, which leaves the cores idle, it was 8.1. Those are single runs.
On a quiet machine, [16 callers' writes take 1.5 times as long as one's](../calls.md), which by arithmetic leaves about 7. Only a step that claims the oldest item would save the two trips.

# Names that are read, watched and written all at once

## The problem

In [`busy-names`](../lab/workloads/busy-names.yaml) a write's steady p99 was 441 ms, thirty to fifty times the main job's, and a failover cost two seconds.
Every reader was always given leave to cache. So each write to a counter that 1,500 sessions read, 155 times a second, had to tell all 1,500, though only about 40
had read it since the last. Those invalidations used up a budget that all large fan-outs shared, and every other name's writes waited for it.
A **fan-out** is one frame for each of many sessions: an invalidation for a name's cachers, or an answer for its watchers.

There were six separate causes, and each has a section here. [busy-runs](runs/busy-runs.md) has the final figures, and [busy-machines](runs/busy-machines.md) those from separate machines.

## 1. Entries that are invalidated before they are used

A read without a cache costs two frames. A cached one costs none, but each change then costs two to invalidate and two to refill. So caching pays only where a session reads a name more often than it changes.

| design | |
|---|---|
| **Always cache**, with the budget removed | Built, by turning the next row off. |
| **Busy names.** A name that changes again before half of its cachers have come back stays out of caches, as it does during any write. It is let in again after a quiet second, or once one version has been read three times for each cacher. | **Chosen** (`94e83a4`). |
| **Holders.** The master remembers who has read the name since its last change, and tells only them. It has no thresholds, and never sends more invalidations than there were reads. | Built (`4cf55c0`), and removed. |
| The client keeps a score for each entry, and stops asking for leave | On paper. It knows its own hits exactly. But every client library must do it, one old client slows all writers, and each change of mind is a log record. |

One run each, on an otherwise idle 32-core AMD EPYC virtual machine: `busy-names` for 16 s, with one publish and no failover.

| | steady p99, ms | a swap's median; p99 | read p99 | invalidations a second | servers' CPU, s |
|---|---|---|---|---|---|
| always cache | 47 | 30; 68 | 212 | 131,000 | 118 |
| **busy names** | 23 | 8.6; 30 | 90 | 22,000 | 88 |
| holders | 26 | 12; 38 | 44 | 38,000 | 88 |

The read p99 of so short a run is the publish's, and varies by that much between runs. The run of busy names also gave the notice of section 3, which touches only the publish.

So on that workload the two are close. We wrote two others to tell them apart, and ran them on a 32-core machine that had some other work:

| | before, `a02c09d` | **busy names** | holders |
|---|---|---|---|
| `large-group`, where caching pays: writes' p99; reads'; lists' | 17; 1,263; 393 | 9.6; 8.3; 24 | 8.6; 6.9; 31 |
| `restless-watches`, at first: writes' p99; reads' | 225; 15,000 | 86; 15,000 | 124; 15,000 |
| the same with the mend below, two runs | 186, 185; 15,000 | 15, 12; 13, 11 | 113, 100; 15,000 |

**`restless-watches` found a hole.** A watcher that is slower than the changes always has news when it asks, so it never waited at the master, and never met the budget of section 2. Together such
watchers used all the CPU that there was, and no other read got through. They are now put off like those who wait (`892e267`). Holders gain nothing from that, since under them the name is never kept out of caches.
The budget is a fixed rate for each proxy. On a machine too starved to reach it, it never acts: we saw that once, before an answer was counted as two frames.

Busy names also need less proof. A busy name is a pending write that has not ended, so C3 covers it, and the judgement of when is free to be wrong. The one condition is that a name becomes busy only
as an invalidation starts; [the model](../model/README.md) shows that keeping it out of caches at any other moment breaks P4. Holders would have added a set that must never miss a reader. And
with busy names a frozen reader of a hot name holds up nobody.

A watcher of a busy name has no cache entry. Its read waits at the master until the next change is applied, as it always did during a write. After a failover the proxy sends that read again,
so versions are compared with no new rule. Old clients get all this unchanged.

## 2. Four ways to tell cachers

Up to 256 were told at once. More were paced, one name after another, within a budget. Those whose proxy was not known were broadcast, if they were few enough. Very many were left to renewals.

There is now one queue, whose fan-outs share a window, and one loop that sends. A small fan-out is one turn of it, and so never waits for a large one. A cacher with no known proxy is offered to all of them, in its place.
A new link just starts the loop again. **The budget no longer delays any write.** When it is overdrawn, names become busy sooner, and their watchers are answered later and so less often.
One bound remains: above 262,144 cachers nothing is sent, [for the reason that we found before](million.md).

The window is 256 frames for each proxy, where it was 1,024. `fanout` for 12 s with four publishes, and `busy-names` for 12 s with two, one run each on a nearly idle machine:

| window for each proxy | `fanout`: last watcher, ms | other writes' p99 | read p99 | `busy-names`: last watcher | worst second | read p99 |
|---|---|---|---|---|---|---|
| 1,024 | 191 to 262 | 30 | 93 | 417, 509 | 84 | 91 |
| **256** | 222 to 242 | 20 | 63 | 402, 500 | 30 | 32 |

A window of 4,096 was no quicker than 1,024 (196 to 229 ms against 199 to 216, on another machine), and made other writes' p99 55 ms against 35.

## 3. Reads during a large invalidation

A read of a watched name used to wait up to 250 ms for its watch. That spared the cell a burst of misses, and made the read p99 of `fanout` 185 ms. It now goes to the master at once.
**That did not help `fanout`**: its read p99 is now 200 to 440 ms, nearly all of it spent in the drivers' queues.

We then built **notice** (`5532099`, removed): a large invalidation tells each cacher that it may use its copy until about when the last will have been told, and the write waits for that too.
In principle that halves the time in which reads miss. `fanout` for 10 or 12 s with four publishes, on two idle machines:

| notice for each cacher | last watcher, ms | other writes' worst second | read p99 |
|---|---|---|---|
| first machine: 2.5 µs | 180 to 218 | 44 | 66 |
| 4 µs | 220 to 248 | 46 | 46 |
| 6 µs, with a window of 256 and paced answers | 344 to 356 | 20 | 32 |
| second machine: **none** | 199 to 216 | 42 | 99 |
| 2.5 µs | 204 to 273 | 67 | 104 |

A notice that is long enough to help delays the write by as much, and the right length depends on the machines. A whole run with 4 µs had a read p99 of 13 ms, but in that run
the frozen cacher's lease had lapsed before the write, so it says little. We judged that too little for a new rule on which P4 would rest.

**Not yet tried:** while a write waits for a silent cacher, let the others cache the old value again for a stated time, which the write then outwaits. That is aimed at the frozen second, as notice was not.

**The last watcher is limited by CPU.** A watcher that caches needs three frames for each change: the invalidation, the acknowledgement, and the new value. With two, one client could read the new value while another still served the old.
On one machine those 90,000 frames take about 3 core-seconds, over half of it in system calls and three fifths in the clients. etcd sends one frame and lets its caches be stale.

## 4. A large push

The 24 KiB file took over 2 s to reach 20,000 watchers, **and that had nothing to do with caching.** The proxy's pacer lets a megabyte be unacknowledged. On loopback 24 KiB is one segment,
which the client's kernel acknowledges up to 40 ms later. And the pacer counted the one file once for each client, took that for 160 MB of memory, and stopped passing any read to the master, the first halves of swaps included.

A client now asks its kernel to acknowledge a large frame at once, and the pacer counts shared bytes once. Together they took the publish from 2,100–2,700 ms to about 550. Writing a window from several goroutines took it to about 500.

## 5. Listings

A change to a directory sent every watcher the whole listing. The proxy now compares each version with the last, and sends a client edits of the version that it has: under 100 bytes when one member joins 5,000.
We put that in the proxy because the master then keeps nothing, and sends each proxy a version only once as it is. After a change of master each watcher is sent one whole listing.
Edits go by position, so that they name no entry to a caller who never had the right to see it. [An independent review](runs/review-busy.md) found that a chain of them still did, and mended it.

## 6. The wait for a dead cacher

The cache lease is 2.3 s, where it was 4. Clients still send a KeepAlive every 2 s, so it costs nothing: they used to renew at half the lease, and now do so 0.3 s before its end, which outlasts an ordinary failover.
A later renewal costs a revalidation. A client whose renewals are slow asks sooner, up to 74% more often. A long wait is also declared in the log after a 32nd of the lease, not an eighth.

We did not build shorter leases on names that are written. The longest wait is for the *first* write to a name, and that would still meet a long lease.

This leaves no room to make KeepAlives rarer without making this wait longer. One way round is for a renewal to say that the session missed nothing while its lease had lapsed, so that lapses cost nothing. We have not needed it yet.

## What we did not build

- **One question to the master for all of a proxy's waiting readers.** Most of a read's cost is its two frames at the proxy and the client, which sharing does not spare. But we have not shown what limits `fanout`'s 130,000 uncached reads a second, so it may yet be worth building.
- **Interest kept by proxies, with only names sent to them.** A proxy would then have to be trusted for P4, and when one died, every name that it held would wait for a cache lease. Without interest in the log,
  every write would need an answer from every proxy. [interest.md](interest.md) measured the nearest thing: one dead client stopped all writes for a lease, to save 1% of the memory.
  So a cache entry is still a log record. Invalidations and leases belong to sessions, as before, and can be divided among cores by session.
- **A watch on a subtree.** It can be a read that waits at the master with no cache entry, as a busy name's watchers do, and so would delay no writer.

## Wrong guesses

- We expected failovers to be slow because a new master does not know where sessions are. We changed little there, and they went from 1.9 s to under 0.1: it was the budget.
- We expected a larger window to make a fan-out quicker. It only moved the queue.
- A name was first let back into caches after reads that *repeated* a version. Old clients do not say which version they have, so for them it never was. All reads now count.

## Known weaknesses

- One principal can fill the 16,384 histories, and other names are then never busy: they behave as before this work, less the budget.
- Many fan-outs at once each have 256 frames out, and so can pass the window. A writer who causes them is no longer slowed.
- A late watcher is put off by its name's cachers, not its watchers, so a client that keeps the budget spent may delay the only watcher of a busy name by a second.
- Edits tell a reader how many entries an earlier version had, and where.

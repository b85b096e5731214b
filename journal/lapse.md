# When leases lapse

Three things that go wrong when a client is not heard for a few seconds. All figures are from 16 cores of a 32-core Xeon virtual
machine **that others were using at the same time**, at load averages of 20 to 95. Trust the counts more than the times.

## A cache after a lapse (C8)

When the whole cell restarted under 90,000 clients, changes were back in 8 s but reads took about 25 s. Every cache was void (C6), and
1.1 million entries came back by a call each. The code showed more: each read made *during* the lapse was a call too, and its answer
was always thrown away, since the renewal that ends a lapse voids whatever is in flight. Overload makes lapses, so it fed itself the same way.

| on paper | |
|---|---|
| The renewal says whether any change went ahead without this session | No cost for an entry. But a new master must know what its predecessors did, so every change that outwaits a cacher must log whom, and one missed change still voids everything. |
| The client names a revision, and the master says which interests changed since | A small message. But a deletion leaves no revision, nor does a lost right, and the client must know a revision at which *all* of its cache was good. |
| **The client lists names and versions, and the master says yes or no to each** | Chosen. A lookup for each entry, but one call for each session; nothing replicated, and nothing to remember across a failover. |

Reads of an entry that is not known to have changed wait for that call, as watches do, and a session has one in flight. So a lapse
costs it two calls, one sent during the lapse and one after, plus a read for each entry that did change. Calls do not wait for
the renewal, or a client whose renewals were all late would never read.

### Why it is safe

C6 is unchanged: a lapse voids everything. `good` is the answer "unchanged and cacheable" to a read, decided by the same tests at one
instant of a master that holds its lease, and the client uses it as it would that answer. So P4 and P5 rest on the old argument.

| | |
|---|---|
| a failover, before or during the call | The answer needs only replicated state and the answering master's own contests. Its successor assumes the entry is cached (F1). |
| absence, listings, stats | Each is a version. A name that came and went is absent again, which is a true answer. Who holds a lock is never cached. |
| a right lost meanwhile, or being lost | `permitRead` is asked, as for a read (A1, A2). A refusal looks like a change, so nothing leaks. |
| a change that did not wait for this session, and is not yet applied | The name is contested, so it is not good (C3). |
| an interest removed | Not good (C1). The client does not drop an entry that it is asking after. |
| an invalidation or another lapse during the call | The verdict is not kept (C4). That includes the renewal that ends this lapse. |
| reads that begin during the call | They are never given its answer, only a cache hit or the next call's. |
| watches (P9) | However the call ends, a watch then has a good entry *of the version that it last told*, or is queued again, or reads. |

A client that knows nothing of this is as correct as it was. The [model of caching](../model/README.md#caching-and-watching-cachepml), which came later, checks C8 and F5. Seven mutants of C8 and two more of F4 are caught by directed tests.

### The runs

`bastion-lab run lab/workloads/tallowmere.yaml --scale 0.3 --set 'duration: 40s' --set 'events: [{at: 10s, do: kill_cell, for: 4s}]'`, in turn.
The cell stays down for 4 s because at this scale it restarts too soon for most leases to lapse: with 1 s, before the change, reads' p99 was 2.1 s.

| | longest gap in changes, s | reads' p99.9, s | hit ratio |
|---|---|---|---|
| before | 10.4, 6.9, 5.8 | 14.6, 9.7, 4.7 | 0.938, 0.961, 0.974 |
| after | 5.7, 5.9, 6.7 | 3.9, 4.8, 6.0 | 0.982, 0.981, 0.980 |

None had a violation or lost a session; the first had two unprovoked elections. After, reads always waited less than changes did.
Before, they did in one run of three: this scale overloads only a machine that is busy with other work.

## A wait across a failover (F5)

A change that had waited 3 s for a dead cacher waited 4 s more under a new master: `held.max_ms` had reached 6,354, against a target of 6,000.

We did not commit that *a session* is silent, since only another commit could then renew it. The master commits that *a name's* round
has lasted an eighth of the cache lease, and each replica notes the time by its own clock. A change then waits at most a lease and an
eighth, or that plus the failover. It waits again in full after a restart of the whole cell, and if it is a revocation.

**Why it is safe.** Let B be a cache lease after the successor applied the declaration, which was after the round began. No change to the
name follows in the log, so the old master's contest never ended. The successor's begins before it answers anything. So no copy has been
made since the round began (C3). A lease granted before then ends by B. To keep a copy past B a session needs a later renewal, from either
master. One granted while its earlier lease could still run carried the invalidation, unless that was acknowledged (C5). One granted after
that finds the lease lapsed (C6), unless the session had one of the first kind.

Four holes were found on paper, and each has a mutant:

- A third master may not believe the first, since the second may have let the name be cached without a word in the log.
- Nor may the second declare a contest that it inherited, and that no change has joined, for the same reason.
- A replica that installs a snapshot may have skipped the change.
- A loss's contest is consulted only while its list's is there too, and that may not have been declared.

The script `failover_wait` shows 4.5 s in all where it was 7 s. We did not measure it under load.

`bastion-lab sim --seeds 1-20000` with both changes found no violation. 8,142 seeds had a batch found good, 5,071 one with an entry
that was not, and 3,117 a declared wait that outlived its master. Of the 17 mutants of C8, F4 and F5, all of which directed tests catch,
it catches 11 within 1,500 seeds. It misses two of C8 and four of F5, so its silence says less about those.

## Leaving a hung proxy

An idle client hears from its proxy every 2 s, so it cannot know of a hang within 2 s: that takes another frame. The kernel answers TCP's
keepalives for a stopped process. A timer in the kernel that kills a proxy that stops would cost no traffic, but does nothing for a
machine that vanishes, and would turn a stall into a crash. So we built the ping, after 1.1 s of silence, and measured it.

| CPU in 15 s of the main job at scale 0.3, with no faults; two runs each | proxies, s | replicas, s | an idle client leaves in |
|---|---|---|---|
| as it was | 8.8, 8.7 | 18.7, 18.6 | 3.2 s |
| every client pings | 10.7, 10.6 | 15.0, 17.3 | 1.9 s |

Replicas see no pings, so their column is the noise. It costs proxies 22%, which would be 7% of all the servers' CPU. An idle client loses
nothing by staying, and the servers' CPU is a target too. So it is `WithVigilance`, and **by default an idle client still takes 3.2 s**.

## Leaving a proxy that is only busy

Pongs do not wait behind answers in the proxy. They wait, or are lost, in its link, behind *other* clients' answers. To see it we put two
proxies in a network namespace, each behind `tc` (`htb rate 80mbit`, and a `bfifo`). 4,000 clients then each read 12 files within
3 s, of 3,000 bytes or, one in a hundred, 100,000: about ten seconds' worth. The program was not kept. Single runs, unless two are shown.

| reconnections (failed reads) | a queue of 0.5 MB | of 8 MB |
|---|---|---|
| before | 7,969 (1,507); 7,810 (666) | 5,217 (9,306); 5,306 (9,432) |
| 1.5 s for a pong, not 0.8 | 5,452 (471) | 3,095 (5,663) |
| patience grows with the slowest recent pong | 7,159 (426) | 2,163 (2,067) |
| or with any slow answer | 6,052 (360) | 1,290 (549) |
| never leave for want of a pong | 987 (0) | 580 (94) |
| **the proxy says that it is busy** | 4,668 (0) | 2,373 (1,846) |
| `wire.Pacer`, which holds frames from 4 KiB, and so few of these | 7,627 (549) | 5,312 (7,851) |
| **the Pacer, and busy** | 4,868 (8) | 2,571 (1,367) |
| the Pacer from 1 KiB | 8,625 (81) | 138 (0) |
| the Pacer from 1 KiB, and busy | 3,625 (0) | 0 (0) |

To learn from any slow answer would make every client slow to leave after each failover or slow write. The proxy's word costs a quiet
proxy's clients nothing. It only halves the storm: the cure is to keep the link from filling, which is the Pacer's work.

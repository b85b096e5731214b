# One window, and refusing the excess

## The problem

A full master queued calls for minutes, and what it achieved fell as it was offered more. Five mechanisms at a proxy each guessed how busy it was:
a window of four batches, their spacing, their steps of size, smaller ones for shared cells, and a window of logins with two aims and an assured pace.
Each guessed from a round trip, and so took a longer network for a slower master. At a million sessions some proxies let in 170 logins a second while the rest let in 5,000.

## What we built

| | |
|---|---|
| **Credit says how long its batch waited** (`waited_micros`). | The proxy sizes one window of work to keep that at 20 ms, as FAST TCP would. The master withholds credit once more than an entry has waited that long for the log. |
| **The window counts work, not batches.** | Up to eight small batches go in a round trip, and none waits for credit. What a failover has held up leaves at once, whoever is calling. |
| **A transaction over the turn's budget waits** in the fair queue that listings use. | It was refused, and each refusal slowed its principal at the proxy. |
| **A queue of writes with no deadline may not keep growing** (`core/backlog`). | A session bounds its own, unsent. A proxy bounds the number of a principal's clients that wait, as they arrive. So no master has had what is refused (P8). |
| **Every proxy's logins aim at one delay,** 120 ms over the quickest. | One with few clients aimed at 20 ms, and the rest at 150. So at a busy master it got nothing, and kept few clients. |

`spacing.go`, `batchsize.go`, the two aims and the assured pace are gone. **The window of large changes, the rate of a shared cell and the master's throttle stay:** see below.

## Measurements

`region` at scale 0.15 with fewer files and no burst, on a quiet machine of 32 cores, with only these changes between the two programs. **Each figure is one run,** and the drivers
were 16 to 135 ms late at p99, so none counts toward a mark. No run had a violation, a lost session or leader, or an unprovoked election. The host withheld 121 s from the first cold start, and 31 from the second.

| | before | after |
|---|---|---|
| first start, in three runs, s | 19.9, 13.6, 15.8 | 14.3, 12.1, 14.7 |
| cold start with the master killed, s | 30.8 | 23.2 |
| the others' worst second in it, ms | 2,451 | **3,715** |
| a zone returns, s | 13.5 | 10.9 |
| the others' seconds meanwhile, ms | 265 to 555 | **349 to 896** |
| a herd offers 90,000 writes a second: the others' seconds, ms | 140 to 235 | 98 to 164 |
| the herd's writes made, a second | 39,000 | **27,000** |
| that run also has 72,000 creations a second by the fleet's own principal: p99 of checks; of locks, ms | 426; 436 | 180; 223 |
| p99 of its writes, the job's included, and through their retries, ms | 3,913 | **6,136** |
| servers stopped for half of 7 s: worst second, ms | 201 | 193 |

So logins are a fifth quicker, and **those who are already served pay more for them:** the aim of 120 ms applies to each of a write's trips. A lower aim is the thing to try, but 20 ms starved a crowd.
The cold start's worst seconds came just after the killed master had restarted, and we did not trace them. Nor did we trace why the herd makes less; it may be that a shared window no longer overshoots its rate.
With replicas 1 ms late, on busy cores, a write's median was 19.5 ms before and 19.1 after. So **no gain in steady state or in a failover's backlog has been measured;** only tests of the core show that nobody waits for credit.

The rest are on four cores of a machine whose load average was 40 to 130, so only large differences mean anything.

Offered three times the most that it had made, by callers with no deadline, a cell used to leave changes unanswered for over 5 s. In two runs of 20 s it now made or refused each within that.
After an outage of 66 s at scale 0.008, all 8,000 clients were current in new sessions 13.7 s after the replicas started, with no violation. Their first start took 4.5 s.
Most of the difference came before the first login. In a shorter outage the clients dialled 31,000 times a second, nearly all at dead replicas, which filled the cores.

## What failed, and what we got wrong

- **Letting the window alone decide a shared cell's shares.** It aimed at a wait of 2 ms, and grew while the master's was shorter (`relay: one window of work…`, taken back in `relay: a principal keeps to its rate…`).
  A flood then made 14,000 to 18,000 writes a second, and not 6,000. But the queue moved into the log, which credit does not see. So a herd beside another principal still has 2 MiB a second at each proxy,
  and **cannot reach four fifths of the cell's peak**. To have both, the log would need turns within the entries that are in flight.

  | what a bystander keeps, on four shared cores; one run each | before | window alone | with the rate |
  |---|---|---|---|
  | beside small writes | 0.45 | 0.07 | 0.44 |
  | the same, with 64 in flight | 0.34 | 0.13 | 0.42 |
  | beside large writes | 0.61 | | 0.76 |

- **We took the master for the limit.** Offered 2,700 transactions of 128 writes a second, a cell that had made 890 made 320. The master refused 160 a second for its turn's budget,
  and four times their bytes is exactly the 16 MiB a second to which a proxy paces refused changes.
- **To refuse whoever has waited a second** would fail every bulk load with a fixed number of callers, and all that an outage has left. So only growth is refused. That has a price: the first callers
  of a threefold overload wait about 2 s before the queue settles at one. To call a queue slow only after a whole second made that over 5 s.
- **A proxy cannot count large writers.** It reads their frames at a pace, so 200 of them looked like a growing queue, and one was refused. Only their own sessions bound them now.
- **Changes that were put off first shared their flows with listings.** A hostile tenant's own creations then waited behind its floods, and `lab/hostile` failed, where a second run showed it stuck in filling the cell.
  With flows of their own that step took 46 s. With refusals it took 119.
- **Credit ahead of the poll was not built.** It would halve the time for which a batch is out, but credit is what bounds the outbox of a master that has no evidence. A limit by time
  would not do, since that master's clock may have stopped (L1). A window that nobody waits for needs no such change.
- **The time to retry is in the frame.** In `Error` it would have been part of the log's format.

## Still open

A master that its own load keeps from running is still replaced. It shows what one does that a neighbour starves, which must be replaced (P10), and we found nothing that tells them apart.
Calls that are never refused, such as joins, guarded writes, ZooKeeper's and those of earlier clients, are bounded only by memory.

# A lapsed lease costs only time

Code: `internal/core/consensus/lease.go` and `handover.go`, `internal/core/node/outbox.go`. It builds on [master-lease.md](master-lease.md).

## The problem

A master's lease ran for 190 ms from when its newest committed entry was proposed, and it did nothing while the lease had lapsed. That had two costs.

- If commits took longer than the lease, each arrived after the lease that it earned had run out. With every link 200 ms slower, or every
  sync 300 ms, the cell served nothing for as long as that lasted ([the runs](runs/failover-before.md)).
- A successor must outwait the lease, so no failover could take less than 190 ms, even when the master was known to be dead.

The two pull in opposite directions: a lease long enough for the first makes the second worse.

## Options

| | | |
|---|---|---|
| A lease that follows the commit time, and nothing else | A change in the network is an outage until the new length has been committed, and commits slower than the longest lease are one for good. | not built |
| Hold an answer until an entry proposed *after* it has committed | Safe, and already modelled when we began. Every answer under a lapsed lease waits for a whole further commit. | not built |
| Hold an answer until the lease is known to cover the moment at which it was made | Includes the last, and the usual case of a valid lease, in one comparison. | chosen |

The third follows from what a lease means. An entry proposed at time *p* that commits, however late, shows that no successor served before *p* plus the
length. So any answer made before then was made by the only master, and sending it late is no worse than a slow network. The master therefore goes on working
under a lapsed lease, and `node.answer` is the one place where the lease is checked.

We kept the first option as well. With a fixed 20 ms, a cell that spans regions would pay a commit for every read and two for every write. The length is four times
the *quickest* commit of the last second, so that a stall, which is brief, does not lengthen the next failover.

**The lease is renewed when it is used.** To keep 20 ms alive would take some 130 syncs a second in an idle cell. An idle master now commits every 100 ms, and lets
the lease lapse in between. The price is that a lone read waits for one sync, and that a cell with many KeepAlives and few writes syncs up to 100 times a second, against 21 before.

## A handover no longer goes through the log

The master used to commit an entry that gave its lease up, and then invite a successor. A master with a narrow link cannot commit that entry soon, and it is the one
that most needs to leave. Now it leaves office first, and tells every follower so in a message that has the note for its successor. That holds only for the very next
term, since nobody else can have been master in between. If the message is lost, the cell has an election, which is safe.

## What the model found

We extended `model/lease.pml` before writing the code. Lowering the length in the middle of a term was new, and it takes two rules: the lease that the master
already has must be cut short, and so must what its entries in flight will earn. A successor that holds the lowering entry waits only for the shorter time.
Spin finds a violation without either, and also if any commit lets out held answers, or if a resignation holds for more than one term.

## Numbers

One run each, on an 8-core AMD EPYC virtual machine, with `bastion-lab run lab/workloads/slow-cell.yaml` at `d2fcf11`:

| | before | worst second's p99 of changes | of reads | elections; sessions lost |
|---|---|---|---|---|
| every link 200 ms slower | an outage | 2,045 ms | 4 ms | 0; 0 |
| every sync 300 ms | an outage | 2,291 ms, and then about 900 | 3 ms | 0; 0 |

A write takes several round trips there, because the master keeps only two entries in flight and a proxy only four batches. Those limits were chosen for a fast network, and we left them.

## Wrong guesses

- We meant to keep the simulator's check that no master *sends* anything once a later one has taken office. Held answers break that, and rightly. The check now dates each
  answer by a probe that is made in the same step.
- We first let an operator's command run only while the lease held. In an idle cell it mostly does not. A command now waits until the lease covers the moment at which it arrived.

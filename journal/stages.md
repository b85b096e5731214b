# A master in stages

**In short.** Consensus, the planning of entries and the work of each request now run beside the coordinator. In a benchmark of `region`'s burst a change costs that goroutine 7 to 9 µs,
where it cost 19, against a roofline of 2. A lone caller is no slower. The coordinator still invalidates, orders, installs and replies.

**A real fleet gained far less.** [On 32 cores](runs/after-the-stages.md), at 16,500 changes a second, the median wait fell from 20 ms to 12 for a third more CPU, but the coordinator was still 81% busy, where it had been 92%.
A burst of 40,000 was served no better. So the benchmark leaves out much of what that goroutine does or waits for: profile such a run before believing the last section. [That was done later](master-waits.md), and changed how shards are stopped and woken.

## The problem

One goroutine, the coordinator, did all the work of every change, and the shards stood still whenever it touched the state or began an invalidation ([shards](shards.md)).
`region` at scale 1 filled it ([region-machines](region-machines.md), [packed](packed.md)): it needs 22,000 changes a second, and 54,000 in bursts. A full master was also late with its heartbeats and polls.

One log stays, so that transactions, feeds, sums and backups keep their meaning.

## The stages

```text
 links ─▶ shard ×N ── admitted changes ──▶ coordinator ── entry ──▶ consensus ─▶ peers, log
             │                              │  ▲   ▲                  │  ▲
             │                      batch ──▼  │   └── committed ─────┘  │
             │                            planner      replies ─▶ outbox, which waits for evidence
             └── renewals, answers to reads ──────────────────────▶
```

| stage | alone owns | reads | where |
|---|---|---|---|
| shard | its links' batches, their reads and renewals, and changes until they are admitted | a `View` | `master/worker.go` |
| coordinator | invalidations, the order of changes, replies, the master's own work; every write to the state | | `master/change.go`, `node/apply.go` |
| planner | the next entry's plan, or on a follower its decoding | a `View` | `node/planner.go` |
| consensus | raft, polls, failure detection, sums, the outbox | no state at all | `node/stage.go` |

Shards are stopped for an install, for a tick, and for what is rare. Three tables cross them, each behind locks that are held briefly: the pending names, the leases, and admission.

A small cell takes the same steps, but whoever has an input takes the step itself if the stage is free, and the coordinator takes those of shards and planner while they have little to do.
The simulator draws which stage steps next, and also runs shards on threads. While the coordinator does not hold the consensus stage's lock its pointer to that is nil, so a slip panics.

## Where this left the first design

That had an applier with its own goroutine, a sequencer that read no state, and shards that did all the rest.

- **The coordinator installs.** Nearly all its other work reads the state, so it could not have run beside an install. What can overlap is the plan, which is most of applying, and which need not wait for the commit.
- **A stuck loop still silences its replica.** With heartbeats on their own goroutine, a master that served nothing would have stayed in office for ever. The stage stops once the loop has not passed for an election timeout.
- **Only the coordinator invalidates,** but beside running shards. That is 0.9 µs of a change, since names that nobody caches have none.

## The rules, and what the model showed

[`stages.pml`](../model/stages.pml) cuts each step at every lock. Each rule has a careless version that Spin finds.

| rule | careless version |
|---|---|
| A name is marked pending before its cachers are listed. | `ListThenMark` |
| Its invalidation is open from that same moment, and until every cacher is registered. | `JoinUnopened`: a second change finds the name pending and nobody awaited, and goes ahead |
| A cacher's lease is read and its debt registered in one step; a renewal extends and looks in one step. | `ReadThenRegister`, `LookThenExtend` |
| A read looks at the state and at the pending names under one `View`. | `ReadSpansInstall` |
| A name stays pending until its shard has the outcome. | `EndAtCommit` |
| A change may skip its invalidation on any guess. It takes effect only if nobody has an interest at its place in the log. | `NoRedo`, `InterestOfProposal`, `StalePlan` |
| Leave to cache needs an interest that is installed. A read may be refused leave for any reason. | `LeaveBeforeInstall` |
| Whatever trails the state is waited for by those who read it. | `ReadAheadOfIndex` |
| A master is made only when its applier has nothing left. | `ServeBehind` |

The model allows more than the review assumed.

- **A change need not hold the `View` while it invalidates.** Entries may be installed between marking, listing and registering. Only reads must be atomic against an install. So a long list of cachers need not delay the applier.
- **A lease needs no lock,** if a change registers its debt and then reads the lease, while a renewal extends the lease and then looks for debts (`LOCKS=0`). KeepAlives are most of a master's messages, so try this if the stripes contend.
  The code has locks.
- **Refusing leave to a first read needs no new rule.** `cache.pml` already lets any read be answered without an interest, except a watch that has no news.

[`shards.pml`](../model/shards.pml) has summaries, parked watchers, wide invalidations and revocations beside running shards. It was written after the code, and found nothing in it.
The last two begin in a stop, and the shards go on only once the coordinator's links are flushed. Shards that invalidated would need a new model of those.
Not modelled: that a change is admitted once when its client moves between shards. One table under one lock does that, and the lanes keep P8 whatever it does.

## What each step gained

A packed run on seven cores fills the drivers first: they were 26 s late. So these are from `go test ./internal/test/burst -bench . -benchtime 1x`: one real replica, with sockets and disk,
and 60 stand-ins for proxies that send the burst's mix at some rate. It has 120,000 sessions, no followers and no TLS, and checks no answer.
Each figure is one run, on seven cores of a machine with a load average of 50 to 110, which gave the work of about five. CPU for each change is from profiles, and is steadier than the rates.

| after | most changes a second | coordinator's µs for each; roofline 2 | its busy share at 27,000 a second |
|---|---|---|---|
| `4cb00e58` | 39,000 to 44,000 | 18.8 | 0.65 |
| "node: consensus is a stage of its own, and a large master plans ahead", with a plan that was still empty | 32,000 to 45,000 | 17.7 | 0.71 |
| "master: shards get batches straight from the links, and admit changes", and no invalidation of uncached names | 44,000 to 51,000 | 13.1 | 0.61 |
| real plans | 57,000, when the cores ran out | 11.3 | 0.48 |
| "node: followers plan ahead too", with commands measured by their shards | 60,500, likewise | 9.7 | 0.53 |
| a plan prefetched before the stop; this row alone with 960,000 sessions and 1.9 million files | 61,500, likewise | 8.9 | 0.43 |
| "master: prefetch replies and unannounced names as changes are finished" | 73,400, with 5.4 cores | 7.0 | |

The first step gained no throughput, as a sole replica has little consensus to move. It is what keeps a full master from looking sick.

Two wrong guesses. Three tests of the new races passed with their rules broken, because something earlier in each had the same effect: only the mutants showed that.
And a follower first planned whatever was next in its log, so an entry that crashed it would have done so again at each start, committed or not.

A lone caller, in cells of three of both programs that ran at once and were called in turn, 4,000 times each, twice:

| median, ms | `4cb00e58` | now |
|---|---|---|
| a write | 1.17, 1.08 | 1.17, 1.08 |
| a check of a sequencer | 0.58, 0.53 | 0.52, 0.49 |

### With real clients

`region --packed --scale 0.05 --replicas 3`, for 12 s with no events, on the same seven cores. The newer program has all that landed meanwhile, the history too. No run had a violation.
The drivers kept up only in the first row. During one of the others we found that the host was taking three of the seven cores, so they say little.

| rate | `4cb00e58`: steady p99, ms | now | `4cb00e58`: servers' CPU, s | now |
|---|---|---|---|---|
| 3 | 41, 44 | 41 | 28.4, 27.1 | 32.6 |
| 3, with late drivers | 1,217 | 695, 1,949 | 20.0 | 26.1, 24.6 |
| 8, with late drivers | 1,665, 2,494 | 5,157, 2,845 | 22.5, 24.3 | 25.6, 24.4 |

At rate 8 the coordinator was 0.9 busy, and is now 0.5 to 0.6. But the waits are no shorter, and may be longer where cores are short: a change passes through more threads.
Against that guess, a build that kept the shards' work on the coordinator gave 3,424 ms, and the commit before shards admitted gave 4,670.
In both of the newer program's runs at rate 8, some watcher had yet to see a change when the run ended, with its driver 17 to 20 s late.
An independent trace found a fault in the lab's `watch_ms` that gives this, and no lost change. A session that a late driver churns out just after the run's end counts as a live watcher that never saw the change.
With four times the churn at scale 0.012, one of four runs showed it with each program. In the newer one's, the session had left 43 ms after the end, and 0.6 s after the write was acknowledged.
In ten overloaded runs of the newer program, three of them with a fault of the master, every watcher that stayed was told the latest. The two first runs' histories were not looked at. The figure is not mended.

## What is left

| of the coordinator's 8.9 µs, with 960,000 sessions | µs | what would move it |
|---|---|---|
| finish and flush | 2.0 | Prefetching has since taken 0.5. Replies and release by shards would take about 0.7, and would have to keep the poll of their commit. |
| taking admitted changes, and invalidating | 2.0 | shards that invalidate: about 0.9 |
| install | 1.2 | |
| encoding and proposing | 0.9 | runs that shards encode: about 0.4 |
| taking changes for the store | 0.6 | |
| waiting for shards to stop | 0.5 | less on idle cores |

A plan takes about 5 µs and cannot overlap an install, so all of those together would stop at about 7. Beyond that, entries must be planned in parts, side by side.
To make and encode answers is about 5% of the master's CPU, and none of it is the coordinator's. System calls to write them are a fifth.

| step | built |
|---|---|
| a million revisions a second | [yes](wide-ranges.md) |
| no invalidation of names that nobody caches | [yes](uncached-names.md) |
| no interest for a name that is read once | [yes](first-reads.md), in the clients |
| plan, then install | [yes](plan-and-install.md) |
| consensus's goroutine | yes |
| the applier's goroutine | for planning only |
| shards admit. Meetings, turns and gathering go. | yes |
| shards invalidate | no |
| runs, and replies by shards | no |
| the index of children and the feeds' record trail the state | [yes](trailing.md) |
| answers encoded straight into the link's buffer | no |

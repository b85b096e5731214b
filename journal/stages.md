# A master in stages

This is a design, and the interfaces that its builders have to keep to. The table at the end says what is built.

## The problem

One goroutine, the coordinator, does all the work of every change, and the shards stand still whenever it touches the state or begins an invalidation ([shards](shards.md)).
`region` at scale 1 fills it ([region-machines](region-machines.md)). A review of `1c4515cb` put a change of the burst at 13.8 µs, against a roofline of 2, with a flat profile.
Its emulation, which had no sockets, raft, disk or contention, carried twice the burst once shards did the work of each request and the applier planned beside them.

One log stays, so that transactions, feeds, sums and backups keep their meaning.

## The stages

```text
 links ─▶ shard ×N ── Run ──▶ sequencer ── entry ──▶ consensus ── committed ──▶ applier ─▶ indexer, saver
            ▲  │                                         │                         │
            │  └─ Downlink + Needs ─▶ outbox ◀─ Evidence ┘                         │
            └──────────────────────────── Outcomes ────────────────────────────────┘
```

| stage | alone owns | reads | never |
|---|---|---|---|
| shard | its links, their parked reads and replies, the changes that came by them | a `View` | waits for another shard |
| sequencer | the order of runs, the shares of the log, the entries in flight | no state at all | looks inside a run |
| consensus | raft, polls, failure detection | sums that it is given | waits for the applier |
| applier | the state | | holds the state for longer than an install |
| keeper | the master's own work: expiries, lock-delays, reaping, audits | a `View` | It is a shard with no links. |

Three tables cross shards, since clients move and names are shared. Each is a package with its own striped locks, and no lock is held across a call out of it.

| table | striped by | has |
|---|---|---|
| pending names | name | the count of changes on their way, the open invalidation, parked watchers |
| leases | session | leases, route, what is owed |
| changes in flight | session | each request that is admitted and not yet installed (F3), and ZooKeeper's turns |

## The interfaces

Each stage is a pure core with one method, `Step(now, inbox) outbox`. The replica gives each a goroutine and a bounded queue; the simulator picks which steps next.
A small cell runs the same steps in turn on one goroutine, so that a lone caller pays for no waking. That is the only difference.

| message | from, to | has |
|---|---|---|
| `Run` | shard, sequencer | the shard's number for it; one principal; encoded commands; interests gained and lost; its work and bytes |
| `Committed` | consensus, applier | entries, in order. The master's own come with the runs that they were made of, so they are not decoded. |
| `Outcomes` | applier, shard | a run's number, an outcome for each command, and the index and sum after its entry |
| `Wake` | shard, shard | reads or changes of that shard which a pending name had held |
| `Needs` | shard, outbox | the poll and the index that a batch of answers waits for (L1, V4) |

`View` has the state's queries and nothing else. A shard takes it for one step, of bounded work, and nothing that it returns may outlive that step: an install moves items in their slabs.
`Plan(view, entry)` writes nothing that a query reads. `Install(plan)` panics unless the state's sum is the one that the plan was made from.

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
  The same order serves a wide invalidation: queue it on every link, and only then read the leases.
- **Refusing leave to a first read needs no new rule.** `cache.pml` already lets any read be answered without an interest, except a watch that has no news.

Not modelled: that a change is admitted once when its client moves between shards (the lanes still keep P8), wide invalidations on threads, and revocations on threads. Model the last two before shards invalidate.

### What else rests on an invalidation

By reading, for the step that skips it. ZooKeeper's writes already do so (`commitZK`), and should then share the code.

- **A restore's waits (R1).** A change that touches a name is held only because it must be redone with an invalidation. So the state must go on asking for one while writes or locks are blocked.
- **Deletions.** `deletesPendingName` keeps a flood of deletions of one name from all counting as freeing room. They must still mark it.
- **Parked reads.** Watchers of absent names, and reads that wait for contents, have no interest. The outcome must name what changed, as `Unannounced` does; but by name and not by path, or waking costs as much as was saved.
- **The applier gains a lookup** of the name's interests, on every replica, which must be prefetched. So the step pays once shards contend for pending names, and perhaps not before.

## The order of building

Each step passes the tests alone, and is measured with `bastion-lab run --packed` ([packed](packed.md)).

| step | built |
|---|---|
| a million revisions a second | [yes](wide-ranges.md) |
| no invalidation of names that nobody caches | no |
| no interest for a name that is read once | [yes](first-reads.md), in the clients |
| plan, then install | no |
| the applier's goroutine, and consensus's | no |
| shards admit; shards invalidate; runs, and replies by shards. Meetings and gathering go. | no |
| the index of children and the feeds' record trail the state | no |
| answers encoded straight into the link's buffer | no |

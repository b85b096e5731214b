# Plan, then install

## The problem

Readers stood still for all of `Apply`: half of the time in `region`'s burst, by the review that led to [the stages](stages.md). Its prototype planned plain overwrites with a second copy of their logic,
and gave up at an entry's first other command. We wanted every kind of change, with each piece of logic written once.

## The options

| option | verdict |
|---|---|
| A plan that only brings memory into the caches, with the index and the feeds' record [trailing](trailing.md) | Built, and lost: see below. It is the commit "state: a plan that only prefetches". |
| An overlay of everything | Not built. Locks are linked lists, trees and maps, so each would need a second form. |
| Sort each entry by kind, so that the changes to the tree come first | Not built. It changes the order that `screenClaims` and the simulator's model rely on, and leaves closes unplanned. |
| Draft each command alone, and renumber it at the install | Not built. Revisions are in sequential names, ZooKeeper's results and later swaps' conditions. One busy directory would make every draft stale. |
| **An overlay of nodes and usage, and checked guesses for the rest** | Chosen. |

A draft was already an overlay for one command. Now a committed draft goes into an overlay for the whole entry, with its nodes sealed and its records for feeds and the history encoded.
Each command has two halves. `decide` only reads, and `conclude` stores and then changes sessions and locks.

The hard part is that grants draw revisions too, and each later node has its revision in its seal. So a plan guesses each lock's queue from three numbers.
It also guesses that lanes and sequencers are as stored. Install checks the revision before each command, and the others only if an earlier command could have changed them.
From the first wrong guess it calls `decide` and `conclude` in turn, which is the whole of the serial path. A change to a list, a quota or a staged root ends a plan too, as does an interest that the entry may have moved.

Three runs of each, side by side, at a tenth of the size. These are µs a change in the applier, and of those with readers stopped.

| | before | only prefetching | overlay |
|---|---|---|---|
| the burst's mix | 4.3 to 7.4; 3.9 to 6.8 | 5.0 to 7.4; 3.5 to 4.9 | 6.8 to 7.9; **1.7 to 1.9** |
| overwrite | 6.2 to 7.2; 5.8 to 6.7 | 4.6 to 7.7; 3.3 to 5.6 | 3.8 to 6.8; **0.8 to 1.4** |
| create | 13 to 15; 13 to 15 | 12 to 16; 6.1 to 7.8 | 7.6 to 12; **0.9 to 1.4** |
| close | 23 to 28; 21 to 25 | 25 to 29; 14 to 17 | 20 to 28; **7.3 to 13** |

## At full size

`go test ./internal/core/state -run XXX -bench Kinds -benchtime 5x -scale 1` has a million sessions, ten million names and ten million interests, in 7 GiB. An entry has 128 changes, in cold memory.
Figures are µs of the thread's own time, the median of five rounds of one run. **The machine was shared, with a load of over 100 on 32 cores,** and like runs differed by up to a half.
Both builds note events for the history. The total has planning, installing, settling and taking the changes for a save. The roofline is the review's guess for the whole master, without those events.

| change | before: total | stopped | now: total | stopped | roofline |
|---|---|---|---|---|---|
| the burst's mix | 8.0 | 7.1 | **5.0** | **1.2** | 2 |
| overwrite | 6.4 | 5.8 | 6.1 | 1.1 | 1.1 |
| of a cached name | 6.2 | 5.6 | 6.0 | 1.1 | 2 |
| of one hot name | 4.6 | 4.3 | 4.4 | 0.8 | |
| in a new lane | 7.3 | 6.8 | 6.9 | 1.7 | |
| failed swap | 3.5 | 2.9 | 2.9 | 0.3 | |
| transaction of ten writes | 63 | 59 | 58 | 11 | |
| acquire | 8.0 | 6.9 | 9.4 | 3.8 | 1 |
| release | 8.8 | 7.7 | 8.2 | 3.7 | 1 |
| wait for one hot lock | 3.7 | 3.2 | 3.8 | 1.8 | |
| create, in a directory of 500,000 | 16 | 16 | 14 | 1.4 | |
| delete there | 22 | 20 | 14 | 2.0 | |
| gain an interest | 1.0 | 0.5 | 1.1 | 0.3 | |
| lose one | 1.1 | 0.6 | 1.3 | 0.4 | |
| open | 1.8 | 1.7 | 1.8 | 1.4 | 0.8 |
| join | 21 | 21 | 19 | 2.9 | 2.5 |
| login: open, join and 11 interests | 40 | 39 | 36 | 11 | |
| close | 32 | 28 | 29 | 11 | 4.5 |
| ZooKeeper's create | 21 | 20 | 19 | 2.5 | |
| setData | 8.1 | 7.5 | 10 | 1.7 | |
| delete | 20 | 19 | 19 | 3.1 | |

**Readers stop for a fifth of the time or less, but for locks, interests and sessions. The total has hardly moved.** The mix's 5.0 is below its own parts, so it had a quiet moment:
take 6 to 7, or about 150,000 changes a second. A real replica under `BenchmarkBurst`, on four shared cores, spent about 3.8 µs a change in Plan, 1.1 in Install and 0.4 in Settle. That was 8% of its processor time.
In a packed `region` at scale 0.01 and eight times the rate, all but one of 88,000 commands went as planned. Its entries were small, and larger ones have more to guess: watch `bastion_replica_commands_applied_total`.

## Each smaller change

| change | gain |
|---|---|
| Taking changes for a save runs beside readers. | 0.3 to 0.5 µs less stopped for a write, and 1.7 for a lock |
| A plan finds each interest's session and topic, and a topic keeps its name's hash. | A login stops readers for 7.9 µs, not 11. The total is the same. |
| Install asks again for the memory of later commands. | In entries of 1,000, the mix installs in 1.8 µs, not 2.8, and ten writes in 7.3, not 13. A lone overwrite gained nothing. |
| `Prefetch`, for a plan that another thread made | A close installs in 11 µs, not 18, and a lock in 4.0, not 4.8. Planning takes that much longer. |
| The saver sorts keys side by side, and once for a node's two records. | An overwrite is encoded in 1.6 µs, not 2.7, and the mix in 1.1, not 3.0. |

## What did not work, and wrong guesses

- **Planning on another thread costs about half as much again:** 7 to 8 µs for an overwrite, with 1.4 stopped, against 5 and 0.9 (`-apart`). Each planned command is some 16 lines that then change cores.
  To prefetch for writing (`PREFETCHW`) changed nothing.
- At first a spill or a fetch voided the plan, since a node that only gets a new ACL has its old contents. A master fetches thousands of files a second while plans wait for their commits. Now such a node takes whatever its item has at the install.
- Reading lanes without building a `Reply` was 1% of a replica's profile, and could not be measured in the benchmark. It was not kept.
- The serial path first noted a session's expiry after its files had gone, and so with a later revision. The differential test found that.

## How it is tested

`TestAPlanChangesNoResult` applies random entries with a plan and without, at versions 5 to 8. Each command is drawn from the state that the earlier ones leave.
It compares outcomes, sums, audits, usage, the bytes of both feeds' records, listings, saved records and events. Each guess has a mutant that believes it.
The same 1.9 million commands gave the same digests on the code from before there were plans.

## What to build next

- **Not parallel planning, yet.** Each command needs the revision and the overlay that the one before leaves, and one failed swap would void every later part. Moving a plan between cores already costs more than a second planner could save on its share.
- A million logins in 30 s need 30 µs each or less, and take about 36 here. Settle is a quarter of that, and now runs beside the next Plan.
- Locks are still changed while readers stand. Half of that is six Go maps and a tree for each session. A close is mostly the removal of ten interests, each of which moves another session's.
- Plan's profile is flat: a fifth is waiting for memory, a sixth the feeds' record, and then the history's events, seals, lookups and the cap, at under a tenth each.

## A second round

Both builds ran at once at a tenth of the size, under a load of over 60. The last column is one run at full size. These are µs in the applier, and of those with readers stopped.

| change | what was done | before | now | ten million names |
|---|---|---|---|---|
| close | It asks for its interests' memory just before it drops them. A plan asked for 128 closes' worth, which was gone again by then. | 41; 19 | **27; 12** | 25; 10 |
| create | The index prefetches the leaves of 16 edits, and compares only the children that can differ. Recent changes find their directory by a hash. | 11.7; 1.2 | 10.7; 1.2 | 13.6; 1.3 |
| delete | the same | 12.1; 2.1 | 11.8; 2.0 | 13.8; 2.0 |
| join | the same | 19; 3.0 | 17; 2.7 | 18; 2.8 |
| login | the same | 40; 12 | 37; 12 | 41; 14 |
| wait for one hot lock | Changed claims are a list, and not a map of records. This pair also had the idea below. | 3.2; 1.4 | 3.0; 1.1 | |

At full size the other kinds were as in the first table or up to a fifth slower, in the machine's noise. The burst's mix took 7.7 and 1.6.
With `-settle-apart`, at a twentieth of the size, a creation took 7.0 and not 10.7, and a login 22 and not 29.

A release need not save its lock's record, which has only the generation. That made it 3.5 and not 5.2, but the fixtures of released versions fix the records that each entry saves.
It is in git as "state: a claim costs no map of changes, and a release no lock's record".

Planning in parts is still not built. On a quiet master with a million sessions, at 24,000 changes a second, the planner took 0.2 of a core and installs 0.12.

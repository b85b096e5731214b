# The release's last recorded check

An independent review listed the promises, recorded what clients sent and got while nodes failed under load, and checked the record against each.
At `f2efb034` **it found no lost write, no wrong answer and no wrongly lost session. One of 28 new seeds broke P10's 5 s.** No seed was run again.
The runs took 68 minutes, and had 701 changes of master and 30 million checks. Each had five replicas, three proxies, and about three cores that it shared.
The later change to operators' commands under `--pin` was not run.

## At `f2efb034`

Seeds count from 930000. Those that divide by three are in TLS. Z marks clients on ZooKeeper's port.

| seed | faults, on the shipped build | result |
|---|---|---|
| 1, 2, 4 | processes; the network; disks (all Z) | kept |
| 3 | proxies, with herds of logins | kept |
| 5, 18 | changes of members; `member replace` | kept |
| 6, 17 | holders frozen, killed and evicted (Z); a holder that dies with the master | kept |
| 7, 10 | sick servers; all faults, with zones | kept |
| 8, 9 | storms of short faults (Z); of those that hold up invalidations | kept |
| 11, 12 | upgrades from `b30bd03c` to version 6 among faults: by hand, with one replica put back for a while; by `roll` | kept |
| 13, 14, 16 | crowds of 150 to 400 cachers, with handovers, lost proxies and lost zones | kept |
| 15 | outages of every server, with herds of 150 logins (Z) | **calls waited up to 7.1 s** |
| 19, 20 | stray cells; altered bytes | kept |

| seed | faults, with small thresholds | result |
|---|---|---|
| 21, 23 | cuts and stalls about as long as a notice, with handovers and kills (Z) | kept |
| 22, 27 | only handovers (Z); handovers and lost proxies | kept |
| 24 | an upgrade from `b30bd03c` | kept |
| 25 | crowds in zones, with stalled and lost proxies | kept |
| 26, 28 | altered states; `roll` among kills (both Z) | kept |

In seed 15 every server was killed and started again. A master was elected in 0.8 s, but served only 5.9 s later. One silent ZooKeeper session therefore ended late too.
We think that the replicas were short of CPU to replay their logs, but did not prove it. In two other runs that watched such a restart, each replica used 1 to 1.7 s of CPU before the cell served,
which took 2.2 s on shared cores and 1.3 s on free ones. It is a [known issue](../../KNOWN_ISSUES.md).

Only a large cell gives notice (C12) or runs its shards on threads. So the second build has small thresholds, gives from no notice to 250 ms at random, and counts its paths.
Its eight runs had 450,000 reads on notice, 306,000 questions for latecomers, 626,000 turns of shards on threads and 58,000 in the coordinator, 4 million passes outside a follower's loop, and 59,000 steps of sessions' ends.

## Earlier that day

| commits | seeds | result |
|---|---|---|
| `b365ab95` | 920001 to 920013, 920015 to 920019, 920022 | kept |
| `b365ab95` | 920014 | **Reads seemed stale, by a mistake in the check.** See below. |
| up to `9df90313` | 910002 to 910005, 910007 to 910011, 910013, 910014, 910016 | kept |
| | 910001 | **Listings seemed stale, by a mistake in a new workload.** It overwrote a file that the judge takes to be only created and deleted. |
| | 910006 | **Calls waited up to 27 s, and two ZooKeeper sessions ended late,** while a benchmark had the whole machine. |
| | 910012 | **Three dials took 5.0 to 5.2 s** after an outage, early in an upgrade. The clients, the proxies and every replica but a frozen one were still `b30bd03c`. |

## The promises

| | checked | not checked |
|---|---|---|
| P1, P7 | writes, grants and releases through kills, reboots, and wiped, old or altered disks; backups | loss of unsynced data; `vouch`; salvage; suspension |
| P2, P3 | holders, sequencers, guarded writes, paused holders, lock-delay, elections | the order of waiters; restores; `grpcfence`; jobs of `bastion lock` |
| P4, P5 | reads, absences, listings, swaps and commits, from Go; files over HTTP; DNS; reads on notice, shared, in jeopardy, and after a change of ACL | Python; gRPC; handles; clocks that drift or stop |
| P6 | leases, grace periods, ephemeral files, lost proxies, eviction | |
| P8 | retries, tickets, errors that mean no effect, sequential names, adds, and the queue, semaphore and barrier | |
| P9, P14 | watchers, groups, feeds and trees, and what a feed may show | `WatchChildren` by itself |
| P10 | 5 s for calls, dials and HTTP; no lost session; no operator | a dead cacher's 2.3 s, except as part of 7.3 s |
| P11 | only that nothing crashes under an honest load | floods, quotas, bounds, certificates |
| P12, P13 | upgrades with old clients and proxies; `roll`; removed, copied and foreign replicas | refusals between releases |
| ZooKeeper | current reads, order within a session, events before replies, no write after a reconnection, ephemeral nodes, ends in steps | that a failover disconnects nobody; the margin before a lock moves; ACLs, containers, TTLs, persistent watches; import |

Nothing here had a region's size: the most was about 500 sessions.

## The check itself

For each of 66 promises, a forged record fails it. So do builds with one of these broken: the wait for notice, the leave to cache that is kept after notice, answers to latecomers,
a shared feed's rights, a session's end in steps, ZooKeeper's events before replies, and the wait in `roll`. The second of those passed a run of mixed faults, and failed one of handovers alone, like seed 22.

[The last additions](recorded-check-version-5.md) were reviewed, and weaken nothing that was checked before them. Their mend had one gap: an old client's commit between two new ones kept those two from being compared. That is closed.
Two more checks were replaced:

- **`roll` now stops if another replica restarts.** The check requires that restart to be real, and then rolls the rest.
- **A watcher's first event was dated from when `Watch` returned.** In seed 920014 one connection delivered nothing for 2.7 s, and then a true but old word that a name was absent.
  The judge took that for a later deletion, and so 27 right reads for stale ones. With that watcher's start corrected, the record passes.
  Events are now dated from the call, and must be as fresh as that, which was not required before. Seed 930001 had begun by then. Its record lacks that time, so only the earlier rule can judge it.

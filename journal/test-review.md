# Tests that were corrected after they failed

A test that fails and is then changed may have been right. So someone who had made none of these changes held each against
the promise that it is for. Where the first version was never committed, the present one was judged alone.

| test | verdict |
|---|---|
| consensus: `checkLeases` | **Sound.** Whatever a serving master has applied counts as revealed, even if its lease has lapsed; a successor that only waits reveals nothing. |
| consensus: `checkMaster` | The moment of the commit is the right one. But it **was too lax**: any bad disk counted as a copy, even one that never had the entry, and so did a learner's. Now only voters count, and a bad disk only if it had the entry when it was lost. 3,000 random histories pass. |
| checker: `adopt` | **Was too lax.** Two alike writes of unknown outcome could explain any number of versions, which hid a write applied twice (P8), and their conditions went unchecked. Now they explain at most two, and one of them must have been able to win. Both are tests. |
| `TestRetryGetsTheFirstResult` | **Sound.** The lock's file is now made beforehand; the retry must still return the first grant's number, and leave one claim. |
| `TestLoadBesideGreedyClients` | The correction is sound. But it **excused `ErrLimit`**, which no limit could cause here, and overload must be retryable. Now all 10,000 writes must succeed. |
| promises: `addProxy` | **Sound.** It only waits for a new proxy to listen. |
| the terminal tests | **Stricter than before.** Only a missing `/dev/ptmx` skips them, not any failure to start. |
| `TestDevFindsItsDataAgain` | A refusal became a feature, so the check of it rightly went. But the test **never looked whether the cell had moved**. Now it does. |
| torture: the traps, and stopping at a violation | **Sound.** They add faults; every lull still demands recovery. |
| torture: a differing state is never excused | Right, but it **matched a copy of the message**, so a rewording would have brought the excuse back, and a kill could overtake the exit. It now uses `node.ErrDiverged`, and searches the whole log. |
| simulator: a renewal counts once it is taken (L3) | **Sound.** A client that takes a renewal is owed all its grace, and the cell's side (P6) counts every lease sent. Since its first commit the oracles have only been tightened. |

## Torture's judge

Nothing in it excuses a wrong answer: a search that does not end is a violation, narrowing only removes orders, and
receipts settle unknown outcomes. It is weak on *needless* expiry. Any fault that could silence a client excuses every
session that it overlaps, as does a client's having waited out its whole grace period. The bounds of P6, the lease and
the grace period, are checked regardless. The rest is left to the simulator and `lab/promises`.

## Mutants

`make mutants` breaks the rules in 50 ways. Directed tests catch them, since a seed's history shifts with any change to a
core. Ten had been caught by none of the cores' own tests, among them a master that ignores its lease, which torture and
the outside check miss too. Each now has one. Reading *why* each catcher failed was worth it: one patch only upset a test's
set-up, and the first script for C7 passed with the rule broken, because the relay drops old acknowledgements as well.

The simulator, with 1,000 seeds (`make mutants MUTANTFLAGS=-seeds=1000`, commit 0ab4d79, 6 minutes on 4 cores), caught 40
of the 50, each by seed 86. It missed five of the nine for the rejoin rule, two for L1 (no drift in the wait; no wait after
a restart), two for C2, and the only one for L5, which it had caught at an earlier commit. More pauses of the whole cell
did not help: my guess is that the waiting KeepAlives are read before the master has its lease back. A fault that wakes
the replicas just before the proxies catches it at seed 128, and 4,000 seeds pass with nothing broken.

The harness soon earned its keep. Sending fewer empty appends made `TestHeartbeatDoesNotCommitARolledBackLog` roll its
follower back before the master had heard what it held, so it passed with its rule broken. It now waits for that.

## A fault that broke its own oracle's premise

Seeds 100,001 to 200,000 at `c1ada3d` reported 14 violations, all "expired, though only replicas have failed". The new fault
pauses replicas and proxies together, and wakes the proxies at most 200 ms later. But a replica that was paused *already*
woke at its own earlier time, so a live master went seconds with every proxy frozen, and the leases truly ran out (in seed
122,103, for 2.3 s against a lease of 2 s). The oracle is unchanged. The fault now counts from the first replica to wake,
and draws the same random numbers; the same 14 seeds pass.

## A second review, at `8df1119`

By someone who wrote neither the code nor the changes above.

| change | verdict |
|---|---|
| simulator: `pauseCellAndProxies` | **The test was wrong, and is as strict as before.** In seed 122,103 the replicas woke at 1.198 s, both proxies slept until after 4.7 s, and the master expired at 3.502 s: it had listened for more than a whole lease, which is all that L5 and P6 ask. The oracle is untouched. The L5 mutant is still caught by its script, and by the simulator at seed 128. |
| consensus: the test cell's timeout stays 300 ms | **Sound.** It is the value that the tests always had. With 200 ms only `TestSnapshotOvertakenWhileItIsInstalled` fails, and at its own premise ("the log was to overtake the snapshot"), not at a promise; the random histories pass. But the shipped 200 ms is now tried only on real processes: the simulator draws 150, 300 and 900, and `lab/promises` sets 500. |
| `TestHeartbeatDoesNotCommitARolledBackLog` | **Stricter.** It only waits for its premise. It catches its mutant, and the other eight of the rejoin rule are caught too. |
| `checkMaster`, `TestLoadBesideGreedyClients`, `TestDevFindsItsDataAgain`, torture's differing state | **Stricter.** Each only removes an excuse or adds a check. |
| checker: `adopt` | **Stricter.** What is left: with several alike writes, two versions may both be credited to the one that could win. Only values too short to hold their number can be alike. |

`go test -count=1 ./promises`, run once in a clean clone, on four cores shared with the mutants: all 51 tests passed, in 122 s.

## The torture learns `ErrOverloaded`, at `f9388b8`

By someone who wrote neither the code nor the change. **The test was wrong to forbid the error, but the change excused too much. That is mended.**

- All 24 violations of seed 201 were changes that got `ErrOverloaded`, and in the run's history none of them has a receipt. Faults may
  cost time, and P8 asks for the real result, which "nothing happened" is. `settleChange` fails such a change if it has a receipt
  (the judge's test "a write takes effect after a plain no").
- The error was excused on every call, though only a change may be shed. From a read, check, acquire or release it is again a
  violation: `TestOnlyAChangeMayBeShed`, which fails without the mending.
- A cell that sheds for ever still fails: once the faults are over, the auditor's one commit must succeed.
- What is left: the torture does not ask whether a change *needed* to be shed, so it would not find [that bug](bugs.md#changes-were-shed-during-a-failover)
  again. `TestCallsAreShedOnlyIfHopelessAndNeverSent` holds that. The torture itself was not run for this review.

## A third review: the changes since `85720a5`

By someone who wrote neither the code nor those changes.

| change | verdict |
|---|---|
| script `acl_revoke_list` (`7439350`, `cfee533`) | **As strict on A2.** The reads were reordered since a miss now revalidates its neighbours, and 1 s and then 3 s is the same lease as 4 s. But the pause **stepped over the new case**, a read that waits behind its own watch during a revocation. That read is back, and is not cached. The script catches its mutants. |
| `Sticky` in `lab/promises` and torture | **As strict**: it is what every client did before, and keeps clients at a deposed master. But it **left the default untried** under faults. Now half of torture's clients can be moved, and all in `TestLoadOfFleetThroughMovesBetweenProxies`. Torture does not count moves; that test waits for them. |
| `longest_gap_ms` ends with the traffic (`ad02c9e`) | **Was too lax.** A stall that began just after the last change was due went uncounted, though changes were waiting. Now only *held* changes are excused there, and a test says so. Figures taken in between can be too low only if a run ended in such a stall. |
| simulator: ACLs in every third seed (`24f6ecf`), and fetches (`a9fcead`) | **As strict.** Each new excuse is held to the model: a refusal to the name's history, a waiter's to the log. `ErrLimit` is excused loosely, for a principal that has *ever* had such a quota, but it had no excuse to lose. With 1,000 seeds it catches 59 of 75 mutants. Of the older rules it misses nine, as before two for L1, two for C2 and five for rejoining, and it catches L5 at seed 78. It also misses two for eviction, which it never does, two for A2, one for Q1 and two for S1. |
| `bastion top` in `questions.txt` (`20c27d3`) | **Was too lax.** Without its heading, the table of reads could satisfy the line meant for changes. The heading is back. |
| the two patches for L4; `sessions_stolen`; `servers.txt` | **Sound.** The patches follow their lines and break the same rule; the scripts only gain checks. |

The reviewer changed one test too, and that **has yet to be reviewed**. The ledger of `lab/promises` gives a quarter of its commits a
deadline of under 3 ms, and one of them got `ErrOverloaded`, which is newer than the test. Those commits alone may now get it, and
are held to having had no effect, as they are for `ErrUnavailable`.

That change (`cfab664`) has now been read, though not run, by someone who did not write it: **as strict as before.** Only the commits with a deadline
of under 3 ms may get `ErrOverloaded`; from the rest, which have the round's long deadline, it still fails the test. Their receipts are kept, and
`judgeOnce` fails one whose file exists or that moved the counter. It excuses only `ErrUnknownOutcome`, as it did, and a shed commit's error is not that.

## A fourth review: the changes since `ffda4ee`

By someone who wrote neither the code nor those changes. The mendings are the reviewer's, and nobody else has read them.

| change | verdict |
|---|---|
| the patches for C1, C3, C4, F4 and S1, and the dropped write of the sabotage | **As strict.** Each was run, and its catcher fails for the rule's own reason. The other old patches only follow their lines to new files. |
| scripts `cache_dead_cacher`, `acl_revoke_list` | **As strict.** Two reads are now hits, of the current value, after a revalidation. The scripts still catch the mutant for L2, and the three for A2 that were tried. |
| `TestOneMissAfterALapseRevalidatesOthers`, replaced | **Was too lax.** Its successor never looked that an entry does not answer *before* its verdict. Now it does. |
| the token table's test, now the index's | **Stricter.** The same comparison with a map, and now keys share hashes. |
| `expect.Eventually` in `trust`; blocks of ports | **As strict.** The same minute of patience. Two retries of a cell's start have gone. |
| the runbook's "Renew certificates" | **The test was wrong, and is as strict.** A server reads its directory at most once a second and compares contents, so a revocation and a renewal can be one reload, but neither can be lost. All 12 are still demanded. The failure was explained by reading, not reproduced. |
| drivers: one that is behind draws no more | **Sound**, but it had no test. `TestADriverThatIsBehindOffersEverythingAsItWasDue` is one. |
| drivers: hits are done by the dispatcher | They are timed from when they were due, and checked, as before. But **`cache_hit_ratio` was too kind**: a miss that waited for one of the 256 places (there were 2,000) counted as a hit if the cache was filled meanwhile, and a peer's never wait. Now it is a miss. Earlier ratios can be too high if a run had a stall or a late cold start; no wait was affected. |
| drivers and proxies give way to replicas | **Alike for peers**, whose servers never give way. It, and the limit on misses, were not in [lab](../lab/README.md); now they are. |
| `overload`, `peak` | **Stricter.** `offered_per_s` was the wish, and is now what was begun on time. `peak`'s judge is untouched. Both have cheaper drivers, so some of a gain over earlier figures is the lab's. |
| the simulator's oracles, `lab/promises`, `lab/security` | They only gain checks. |

## A fifth review, and a start from nothing

At `d048c27`, by someone who wrote none of it.

| change | verdict |
|---|---|
| `TestNoCacheIsEverStale`: `g.sent = slices.Clone(g.uplinks)`, after seed 412 failed | **The test was wrong, and is as strict.** Its replay threw away batches on a link that stayed up. A real link cannot: a full queue ends the connection, and the proxy then resets its window and sends every call again. The old line was never committed; with `g.sent = nil` in its place, seeds 412 and 2663 of 3,000 leave reads unanswered. Each had lost exactly four batches of reads, which is the proxy's whole window. As committed, with `-seeds 3000`, all pass. No check or random draw depends on the line. |
| `28a9070`: a miss that waited counts as a miss | **Sound, and stricter.** A try that fails counts as nothing, for Bastion or a peer, so each read counts once. Without the recount its test fails. The subtraction in `cacheMeter.sum` has no test, and was only read. |
| `5653c3e`: no entry answers before its verdict | **Stricter.** With the cache's check of an entry taken out, the test fails at the new line. |

In a fresh clone with empty Go caches, as `nobody`, under `taskset` on two cores of a busy 32-core machine, both passed at the first try:
`make demo` in 4 min 1 s, over half of it downloading and building, with 827,535 operations checked and no violation; and then `make test` in 11 min 15 s.
The slowest package, `lab/promises`, took 424 s of the 600 that `go test` allows, so `make test` now allows 30 minutes.

That was before `1ac7475`, whose new test, `TestAStoreThatLoadsCanBeReadByKey`, panicked in 31 of 100 runs on two cores: `000008.sst is missing`.
**The test is wrong.** It lists the tables that survive a power cut, but takes their lengths from the live disk, where a compaction may have
deleted them without a sync.

## A sixth review

At `3040ff5`, by someone who wrote none of it. That commit gives the test one table and one image of the disk.

**It is free of races, and stricter about the bug that it is for, but weaker in one way.** On two cores it passed 200 of 200 runs, and 120 of 120
with `-race`. Nothing writes to the image, and one table is never due for compaction: there was none in 30 runs that idled for 200 ms before closing.

| runs that fail, with `checkManifest` checking | the old test, with its panic mended | the new test |
|---|---|---|
| no table (`d048c27`) | 42 of 100 | 2,200 of 2,200 |
| only the first table | 29 of 100 | **0 of 100** |
| only the last table | 0 of 100 | 0 of 100 |

A version that takes the first disk image to hold two tables, and gets a key from each, failed 100 of 100 in all three rows, and passed 100 of 100 on the real code.

**`-timeout=30m` loosens no fault test.** It bounds a whole package, and no test reads it. Each test's own deadlines stand, and a hang still fails, later.

**In a fresh clone `make test` failed**, after 12 min 36 s, with empty Go caches, as `nobody`, on two cores of a busy 32-core machine. It was not run again.
All passed but `TestZooKeeper`, which runs no Bastion server and is skipped where ZooKeeper is missing: `a watcher was never told: {AckMs:473.393 LastWatcherMs:1e+09 Watchers:2}`.
**The cause is not proven**, for the test keeps no history. The publish was acknowledged at 0.57 s, just after a replica was due to be wiped at 0.5 s. Reading shows two ways to miss it:

- The driver's `watch.settle` waits only until a watcher agrees with its own session's cache. A peer's cache may lag, so a watcher that is cut off
  agrees at once, is given none of its 15 s to catch up, and may be closed before it has read the new version.
- On reconnecting, ZooKeeper's Go library starts to send and receive before it reads `lastZxid` to renew its watches. A reply in between would
  move that past the publish, and the watch would not fire.

## Why ZooKeeper's watcher was never told

Both ways are real, and both are the lab's. The test is unchanged. Each row is real ZooKeeper on two cores beside busy loops, with a publish just after a replica is wiped.

| runs in which a watcher was never told | before | after |
|---|---|---|
| 30 idle watchers, and the run ends 0.4 s later | 5 of 5 | 0 of 5 |
| 100 busy watchers, and the master is killed as they reconnect, six times over | 5 of 6 | 0 of 10 |
| the test's workload with 40 watchers, and the library made to sleep 50 ms before it renews its watches | 3 of 3, with only `settle` mended | 0 of 3 |

- **The library loses watches, more easily than we guessed.** The race for `lastZxid` never happened by itself in 8,565 reconnections. But in 8,249 of them the watches
  went *behind* waiting calls. If one of those is answered and the connection then breaks, the next renewal starts from past the change, and the cache is stale for good.
  Now the watches go first, as in the Java client (`rewatch.go`; `TestAChangeDuringAnAbsenceIsToldThoughTheNextServerFails`). A session with more than 128 KiB of
  watched paths sends several packets, and only the first is sure to lead.
- **`settle` trusted a lagging cache.** For a peer, each driver now fetches each watched file once, and its watchers have their 15 s to reach that version
  (`TestAWatcherWhoseCacheLagsHasItsTimeToCatchUp`). A run of Bastion does nothing new. etcd, whose watchers reconnect at once, missed none in 5 runs of the first row.

The one failure left no history, so which it was is inferred: the first, as that test's watchers make calls, and a wipe is followed by the master's death.
Since then `TestZooKeeper` and `TestCompareWithEtcd` have each passed 12 of 12 on two busy cores. ZooKeeper's `stale_reads` from before may be too high.

`TestAStoreThatLoadsCanBeReadByKey` now has two tables. On two cores it passed 200 of 200, and 100 of 100 with `-race`; it failed 100 of 100 in each of the sixth review's three rows.

## A seventh review

At `43311a7`, by someone who wrote none of it. That commit replaces torture's search, after `TestTorture` ran out of patience.

**The test was wrong.** A checker written for this review, with a model of its own, accepts the order found for all 1,391 rooms of 160 kept histories,
among them the room of 5,388 operations on which the old search had not ended.

**The new search is exact.** It agreed with unaided Porcupine on all of 350,931 small random histories, of which 90,467 have no order. A move that changes nothing
where it first fits can change nothing later, since a listing's version only rises. It is still exponential in the releases that are open at once, but with an impossible read
put at the end of each real room, so that everything must be tried, the slowest took 0.7 s. `TestTortureOfAnotherCellDrawsTwoHolders` passed 20 of 20.

**But the judge at that commit is weaker in one way: a watcher may go back to "absent".** An event may take effect at any time since its watch began, and
`checkWatchers` skips absences, which have no version. Only `narrow.go` had put one after the watcher's previous event, so it was a check as well as a shortcut.
Real rooms were each corrupted once, with the old search given 1 s:

| corruption, and new judge | rooms | both refute | only the old | only the new | both pass | the old did not end |
|---|---|---|---|---|---|---|
| 13 kinds, `43311a7` | 536 | 173 | **9**, all false absences | 0 | 273 | 81 |
| an event made an absence, `43311a7` | 448 | 15 | **153** | 0 | 193 | 87 |
| 13 kinds, with the rule below | 526 | 214 | 0 | 8 | 229 | 75 |
| an event made an absence, with the rule below | 485 | 163 | 0 | 92 | 144 | 86 |

The rule tried was that a file's event fits only once the room has reached the highest revision that its watcher was told before. With it the judge is stricter than the
old one, and all 1,391 rooms still pass. Where both searches refuted a room they always blamed the same promise, and in the first row the same operation in 151 of 167.
(The judge now has that rule, as the reviewer wrote it, and a story for it: "a watcher goes back to an absence".)

Both panic while drawing a room with a move that returns before its call, as when a session is granted a lock after its close was confirmed. That is no pass, but the verdict is lost.
No real room had such a move.

## An eighth review

At `742c258`, by someone who wrote none of the changes since `51958ac`. It found no bug in the server.

**`TestAStoreThatLoadsCanBeReadByKey` (`554a4ce`) is stricter than before, and has no race that we could find.** It damages two tables where it damaged one.
Its disk is an image from before a compaction could merge them, and it fails if that has any other number. On two cores it passed 300 of 300, and 50 of 50 with `-race`.
With `checkManifest` checking no table, only the first or only the last, it failed 50 of 50 each time, and always at the read by key.

**The lab asks as much of Bastion as before (`700353c`, `d0b01c0`).** Only etcd and ZooKeeper have `LaggingReads`. For Bastion nothing is fetched, the version
to wait for is 0, and `settle` decides as it did. Both changes favour the peer: its watchers get their time, and lose no watch to the library. ZooKeeper pays
one more watch for each session, and after a reconnection its calls wait until the watches are written, though not answered. We read these and ran their own tests, but no real ZooKeeper.

**A round that begins in parts (`40f3603`) waits for whom the old one did, and as long.** A copy of the master, not kept, listed each round's cachers the old way too.
It enlisted none at the start and a part only at every sixth tick, so that more could happen meanwhile. `TestNoCacheIsEverStale` then played 20,000 seeds, with 682,140 such rounds.
No cache was stale or forbidden, no round was left open, and every cacher was enlisted with the lease that it held at the start. The only ones left out
had by then lapsed, ended, or lost their interest or their right to read. Without `enlistOutOfTurn` the comparison failed in the first seed.

**The rest was read, and its tests run with `-race`.** The guardian holds back only signals that it passes on: the lease stops and kills the group by other paths.
But a launcher that hangs before its exec can no longer be ended by a SIGTERM to `bastion lock`. Nothing that a stopping replica waits for needs its proxy closed first, and a replica
never drained its clients. Every start raises the directory's format before it writes, and every Pebble that writes does so through the files that sync before a marker.

## A ninth review

At `c15d743`, by someone who wrote none of the changes in [flakes.md](flakes.md). None of those failures left a sign of a fault in the system, though we had only their
descriptions. **Two of the changed tests were weaker than they need be, and are replaced.**

**The loser of answers (`7a40159`).** The first test was wrong: it fails a sound client whose handshakes are slow. But to spare half of every lease also spares a client that is slow to renew.
Now, in that half, the next break waits only until the connection has carried an answer, and 0.3 s more.

| `TestLoadBesideEvictions`, with | at first | at `7a40159` | now |
|---|---|---|---|
| handshakes that take 0.7 s, which should pass | fails | passes | passes 3 of 3 |
| a client that sends no KeepAlive for 1 s after it reconnects, which should fail | fails | **passes** | fails 3 of 3 |

Our own first draft broke the connection straight after that answer, and failed the first row. We had thought that a renewal would come first, but a KeepAlive waits at the proxy for a tick, and a call does not.

**The balancer (`337bc72`).** The first test was wrong: after a timeout the replica is the client's last resort, by design. But one timeout excused all ten clients for good. Now it excuses that client's next dial.

| `TestHiddenProxyDrainsThroughTheBalancer`, three runs each, with | at first | at `337bc72` | now |
|---|---|---|---|
| one dial that hangs during the drain, which should pass | fails | passes | passes |
| one that hangs at the start, and clients that drain to the replica first, which should fail | fails | **passes** | fails |

With both replacements, those two tests and the two of shedding each passed 20 of 20 with `-race`.

| the rest | verdict |
|---|---|
| `5d77570`, a longer election timeout | As strict: it fails with its bug put back. The timeout could hide a returning replica that unseats the master. But with 200 ms for that replica alone the newcomer stayed in 8 runs of 8, and the old test passed 50 of 50. |
| `5f0778a`, ports found first | Stricter: a failure to connect was a skip. It fails if one caller may fill a room. |
| `6cae46f`, held connections sleep | The same bytes are held, until the same heal. Read only. |
| `46cab9c`, a late offerer | The lab was wrong, and the test is unchanged. A punctual offerer does as before, and a late one offers more. Read only. |
| `c5a4604`, a wiped member of etcd | It touches only etcd, and only after a wipe, whose return it can delay by 5 s for each member that hangs. Read only. |
| `742c258`, a watcher's absence | It only adds a condition. Without that its story fails, and with it four runs of torture passed. |
| `9ecbb5f`, the lapse test's second failover | The test was wrong: it waited for a master where the guarantees say that a cell must wait. Both failovers still fall in the lapse, and no check is changed. It passed 10 of 10. |

## A tenth review

**The lapse test was wrong, and not the cell (`9ecbb5f`).** We did not write the change. In a copy, not kept, the restarted replica was frozen for 12 s as it started.
The old test then failed 3 of 3 with "gave up waiting until there is a master", and the new one passed 3 of 3, and 8 of 8 as it stands on two cores.
In three more cells we let the wait last 30 s. Status named the killed master as the one awaited. Within 0.6 s of its start each cell was whole,
unaided, with its last write, and passed the rest of the test. The new test still fails if an entry is good at any version, or though the right to it is lost.

We then read the other tests that strike a replica, for the same race. A founder starts unproven too, and that is where it remains:

| where | what we found |
|---|---|
| `internal/front/gateway` | Four tests kill the master of three without waiting for the founders to be proven. Three of them passed 780 runs in all on two crowded cores. But with one founder's proof put off for 5 s, `TestAWatchFollowsAFailover` and `TestATicketMakesAChangeHappenOnce` failed. With a wait for a whole cell in `newCell`, which it now has, all four passed. |
| `TestLoadThroughMastersInQuickSuccession` | Its cell of five would wait only if a replica stayed unproven through four failovers, until the last, beside a second. Read only. |
| `TestEveryOperationAndEvent`, torture | They strike by the clock, but undo each fault by the clock too, so a wait ends. Read only. |
| the rest | They wait for a whole cell first, or strike once, or bring all back before they need a master. Read only. |

## An eleventh review

Of the ninth's two replacements, against the first tests (`51958ac`), by someone who wrote neither. We found no fault in the system. The four tests concerned each passed 9 of 9
with `-race`, three of those on two cores. **The balancer's test was wrong in two ways, and is changed once more.**

| `TestHiddenProxyDrainsThroughTheBalancer`, with | at first | at `10a621d` | now |
|---|---|---|---|
| clients that give the first address of a move no time, and so drain to the replica, which should fail | fails 3 of 3 | **passes** 3 of 3 | fails 3 of 3 |
| each client's first connect of the drain hanging in the kernel, which should pass | not run | **fails** 36 of 40 | passes 40 of 40 |

A client could earn its own excuse; now the attempt must have had half a second. And a socket's deadline can fire before its context's, which then read as cancelled; now the dialer waits for it.
As it stands it passed 20 of 20 with `-race` on two cores. By our reading it can still fail a sound client whose new connection is silent for 1.2 s before its first renewal, as the first test could. We did not excuse that.

**The loser of answers (`9de428c`) stands.** Its checks are the same, and its new wait is bounded by jeopardy and by the round's deadline. It is a little gentler, as it must be to allow a slow handshake:
a client that sends no KeepAlive for 0.7 s after it reconnects failed the first test 2 of 2, and this one 1 of 2. With 2 s both failed 2 of 2. No document promises that 0.7 s.

## A twelfth review

By someone who wrote neither change. **Both stand**, and we found no fault in the system.

| change | verdict |
|---|---|
| `caf06b0`, the balancer's test | **Stricter than at `10a621d`.** Beside the first test (`51958ac`) it excuses only a client's next dial, to the replica, after an attempt of at least half a second has timed out. Clients that give the first address of a move no time fail it 3 of 3. Its new wait ends, since every attempt has a deadline of at most 8 s. `previous` needs no lock, since a move is ended before the next attempt begins. It passed 6 of 6 with `-race`. The eleventh's caveat remains. |
| `9d061a0`, the gateway's tests wait for a whole cell | **As strict.** No check is changed, and no cell promises to outlive its master while a founder is unproven. The wait fails after a minute, and a silent member counts as not whole. `bastiontest` now shares the wait, which also accepts a deposed master that has yet to learn it; that is set-up, not a check. With `-race` the gateway's tests passed 3 of 3, and those of `bastiontest` 5 of 5. |

## A thirteenth review

Of `b403d36`, by someone who did not write it. **It stands: `TestDevFindsItsDataAgain` was wrong, not `bastion dev`,** which must refuse a directory while another process holds its `flock`.
The test had never waited for the one that it killed. It keeps every check, still starts the next only once, and now also demands death by a signal.

`livenessOf` says `dead` later than it did, and never sooner. The only check that demands `dead` at once is of children that `dev` has reaped, and all the others wait.
A dying process with threads left now reads as `running`, but the only wait for that is on `sh` and `sleep`, which have one thread each. So no test is weaker, and we see no new race.
We killed a small program of nine threads 300 times: its `flock` was still held 266 times when the old rule first called it dead, and never by the new rule or after `wait`.

On two cores the test passed 20 of 20, and each of the five tests of `bastion lock` that use `livenessOf` 4 of 4; and the same again with `-race`. We did not reproduce the failure itself.

## From nothing, at the end

At `b403d36`, in two fresh clones with empty Go caches, as `nobody`, each held to two cores of a busy 32-core machine: `make demo` passed in 4 minutes, and then `make test` in 10.
In two more, `make test` alone passed in 12. Of six such clones at earlier commits that night, two had failed, each on [a test that has since been mended](flakes.md).

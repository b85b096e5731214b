# Failures that had been seen once, and not explained

An independent review listed fifteen of them at `a02c09d`, as U1 to U15. None gave a wrong answer. This page says what is known of each.
**One was a bug that was still there (U11). U4, U6, U8 and the first half of U12 are still not explained, and U3, U5 and U15 have only a likely cause.**
New runs were on three cores of a 32-core machine that other work held at load averages of over 100.

| | what was seen | outcome |
|---|---|---|
| U1 | `TestLoadAsShipped` lost a session on two cores. | explained: a fault of the test |
| U2 | The hostile tenant's bystander was not answered in time on two cores. | explained: too little CPU |
| U3 | Torture's cell had no master for 80 s while a member was being added. | probably U11 |
| U4 | `TestLoadOfFleetThroughLossOfServers` lost a session on an overloaded machine. | not explained |
| U5 | A set-up failed with "this replica has yet to join a cell". | the message is explained, and the delay is not |
| U6 | One session of 90,000 was lost on separate machines, and two runs with a million put many in jeopardy. | not explained |
| U7 | Two mutants stopped being caught. | explained: both tests depended on timing |
| U8 | There was a needless election after a run at three times the main job's size. | not explained |
| U9 | On two cores, the bystander failed again, and so did `TestOneStrangerKeepsNobodyElseOut`. | the first is U2; the second probably has the same cause |
| U10 | Four of 45,000 seeds of the simulator failed. | explained: three wrong oracles, and one case beyond P13 |
| U11 | Torture's seed 9000000 failed to recover. | **a bug, now mended** |
| U12 | Waits of 5.3 and 6.8 s with flapping links; a follower on a small disk was 40 s behind. | not seen again; the second has a likely cause |
| U13 | Six suspicions from reading the code. | five were right and are mended |
| U14 | A frozen holder with a lease of 30 s kept its lock for 42 s. | the suspected cause was reproduced, and is no bug |
| U15 | After power cuts, every master in turn resigned. | probably a bug that is mended |

## U1, U2 and U9: two cores

[Two cores](two-cores.md) has the traces. In U1 the test cut its own client's connections faster than a starved machine could finish a handshake, and it no longer does.
In U2 the floods, which are paced by the clock, left the master a fraction of a core. `make test` now runs fewer packages at once.

`TestOneStrangerKeepsNobodyElseOut` has a stranger finish 300 costly handshakes at once, and then others must get in before their deadline. Its one failure was in a run of 23 minutes with other packages on the same two cores.
Alone on two cores it passed five runs of five, under the race detector. We do not have the failure's output, so that it was short of CPU too is only likely.

## U3 and U11: a command that reached another cell

Torture runs a restored cell beside its own, with the same names, and the two take turns at one address. Its operator is never given that address meanwhile, so
the failure of seed 9000000 was first taken for a fault of the test. **The oracle was right.** A member with an empty disk passed on the other cell's status, and
the command followed it: see [the bug](../bugs/operator-led-to-another-cell.md). A directed test removes a member of the wrong cell with `a02c09d` at its first try.
We did not have that run's logs, so what ties the seed to this cause is that the symptom is the same. Torture was not changed for it, and CI now runs a minute of the seed.

In U3 the restored cell took no change in the same minute in which a member was being added to the first. A removal or an addition that went to the wrong cell would do that.
It does not by itself explain why the first cell had no master, and those logs were lost too.

## U4: a session under the race detector

There is no log of it. Three causes of lost sessions on starved machines have been found since: [clients that hung up with renewals unread](review-starved-clients.md),
the test's own cuts (U1), whose ledger this test shares, and [renewals that were withheld](../bugs/owed-invalidations-cost-live-sessions.md). Nothing shows which it was, if any.

## U5: no cell yet

A client reports this when every server that it reached before its deadline had no cell's id. A proxy has none until it has met a replica that has a master, and a founder has none until all founders have met.
So the cell, or its proxy, was slow to start. The message now says that it takes a master. The run's logs were not kept, so we do not know why it was slow.

## U6 and U8: at full size

These need separate machines or a whole idle one, and were not tried again. No trace of them was kept.

- The one session was lost in [a storm of reconnections](../separate-machines.md#why-clients-left-their-proxies), whose cause was mended. No later run on separate machines has lost one.
- The two runs [with a million](../million.md) renewed only half of the sessions that asked. The guess that their turn was too short is still not confirmed.
- The election came in [a run](../triple.md) that was 20 s behind with its changes, on a machine too small for it. A master that is starved for an election timeout is replaced by design, but nothing shows that this one was.

## U7: two mutants

**The quota of interests.** The mutant leaves out the check that is made when an interest is applied. Its script sent two reads together, for the last place. A search of the history
found that the mutant is caught at `37427d5`, and survives from `5239e88`, which changed how principals take turns. We then printed each check of the quota.
Before that commit the master looked at both reads, and then both interests were applied. After it, the first was applied before the master looked at the second, so the master's own earlier check refused that one.
The rule was never broken, and the script had stopped reaching it. Its new case holds the log, so the order no longer matters.

**Nested locks.** The test saw the wrongly continued job only if that got a processor between two signals: see [its page](../bugs/nested-mutant-is-caught-only-by-luck.md).

## U10: four seeds

[A review](review-membership-fixes.md#seeds-that-failed-in-the-previous-release) traced each of 7011719, 7018220, 7025379 and 7103443. `TestSeedsThatHaveFailed` now keeps them in CI, with four older ones.
Any change to the cores gives a seed another history, so that is weaker than a directed test.

## U12: flapping links, and a slow follower

The two long waits came from a script of random faults that was not kept. Torture now has a trial in which a minority's links flap throughout, for up to 0.3, 1 or 3 s at a time.
In ten such trials the longest wait was 2.4 s. Since those waits, a connection that [stayed stuck after its link had healed](../bugs/healed-link-stayed-stuck.md) has been mended, and so has
[dialling one address at a time](../bugs/clients-dial-dead-addresses-one-at-a-time.md). Either could have caused them, and we did not show that one did.

The follower fits [a store that never compacted again](../bugs/restarted-store-never-compacts.md), which stopped small disks after one restart in three. That too was not shown.

## U13: from reading

| suspicion | outcome |
|---|---|
| A master bears with a stuck read for 5 s at a long election timeout. | [mended](../bugs/master-with-a-stuck-store-stayed.md) |
| `vouch` accepts a replica that knows that it has lost data. | [mended](../bugs/vouch-for-a-disk-that-lost-data.md) |
| A proxy that answers heartbeats but is too slow earns its clients no grace period. | true, and [left](../bugs/late-expiries-and-slow-proxies.md): P6 does not promise one |
| Over 32,768 acknowledgements make a frame that the proxy refuses. | [mended](../bugs/owed-invalidations-cost-live-sessions.md) |
| `Lead` fails if its directory is deleted at the wrong moment. | [mended](../bugs/lead-fails-if-its-directory-is-deleted.md) |
| The protocol's page leaves out `cell_id`. | It has it now. |

## U14: a lock that moved late

The holder had been cut off just before it was frozen. A temporary test of `a02c09d` held a holder's KeepAlive in the network, stopped the holder, and delivered the KeepAlive 12 s later.
With a lease of 30 s the lock moved after 42.0 s, and after 29.6 s if nothing had been held. The master cannot tell a late KeepAlive from a new one, and P6 requires it to honour the lease that it then grants.
The recorded check's judge counts from the first fault of the holder, so it is too strict there. That judge is not part of this repository, and was not changed. [leases](../../docs/concepts.md#when-a-dead-holders-lock-moves) now lists the case.

## U15: masters that could not commit

Each resigned because its entries did not commit. That is what [stores that had stopped compacting](../bugs/restarted-store-never-compacts.md) do to small disks, and whoever saw it did not see it again with that bug patched.
`TestLoadThroughPowerCuts` is new, and has not shown it. Its disks are larger, though, so that says little.

## The tests that were changed with this

The same review found these tests weakened or blind.

| test | what it could miss | now | shown to catch |
|---|---|---|---|
| the simulator's oracle for P6 | An old KeepAlive ends a grace period. | It had been mended with [that bug](../bugs/old-keepalive-ends-a-grace-period.md). | that mutant, at one of CI's 360 seeds |
| the simulator's full disks | A master goes on refusing when the disks have room. | Every client writes again after 2 s of room, and may not be refused for it. | such a master, in 29 seeds of 51 |
| the tests of DNS | A first question always times out. | A test may ask again ten times in all, and one of ten new servers must need no second try. | such a server |
| a full cell | A slow leak; a first handover that is refused. | It overwrites 96 MiB again, and only a follower that has yet to catch up excuses a handover. | not tried |
| combined faults | A second master that needs over 3 s. | Partitions last 6 s in `make test` too. | [earlier](outside-check-safety.md) |
| torture in CI | Its 15 s reached no trial. | CI also runs a minute, which has reached one. | |
| torture's stalls | A stall excused the loss of a grace period, and a test of the trials skipped if a stall had excused anything. | No stall excuses a holder whose proxy was lost in time. That test tries four times, and then fails. Trials that are not judged are counted. | `TestTrials` |
| torture's trials | A wrong MTU, flapping links, two faults at once, and writes behind a silent cacher. | It has them all. In 26 such trials the longest wait was 2.4 s, beyond a cache lease for those writes. | `a02c09d`, whose clients waited 15 s behind a proxy with a wrong MTU |
| three tests that had been sharpened | Nobody else had checked them. | We read them, and found that none drops or loosens a check. | their three mutants |
| power cuts | CI had none. | `make power-test` | a log that is not synced: all five replicas found theirs damaged |
| `TestLoadAsShipped` | CI skipped its long form, and no caller used HTTP. | `make serving-test` | |

The long form's five cells were run one at a time, seven runs in all. They took 130 to 300 s, and no wait was over 3.2 s. The slowest is that in which large sessions end.
Torture still makes 45 to 70 faults a minute, where it once made 90, because trials take time. Its documented run is twice as long as it was.
Torture and the combined faults still miss two mutants of identity and a master whose lease never ends, which directed tests catch. Torture still has only two proxies.

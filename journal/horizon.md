# A failover that voids no cache

## The problem

A client whose cache lease has lapsed keeps its cache if the same master renews it, since that master knows what it missed (C6). A new master does not, so the client revalidated everything.
A client renews with about 0.3 s to spare, and a new master of a million sessions needs longer than that. So most caches lapse, and their revalidation slows the master further.
`TestBusyNewMasterVoidsNoCache` showed it. The remedy was a cache lease of 4 s, which makes every dead cacher cost that much.

But a change goes ahead without a client only once that client's lease has run out. A master that dies while its renewals are on time has outwaited no healthy client.
So the new master need only say when its predecessor made its last change.

## The rule

A master has a *term clock*. It is its own clock, counted from when it took office, plus a lead that starts at zero and only grows. It means nothing in another epoch.

1. **Every entry bears the term clock** as it is proposed, plus 20 ms: see below.
2. **Every renewal bears the term clock** as its KeepAlive reached the master. The reply to an `Open` counts as one. Its *horizon* is that time plus `LessDrift` of its cache lease.
3. **Every renewal names the earlier epochs** in the log, newest first, back to the last that made a change. The oldest has the time of its last change, or zero. The replicated state keeps the list, of up to four.
   A change is any command with an invalidated name, and the rise of the cell's version.
   So is the master's removal of an interest, which the models lack: [an independent test](runs/check-of-caches-and-stages.md) found a stale read by that.
4. **A client keeps a lapsed cache** if all of these hold. It still applies the renewal's invalidations first (C5).
   - The last renewal that it *received* had an epoch and a time, and came before its own cache lease had run out.
   - The new renewal has an epoch, and names that earlier epoch.
   - The time that it gives for that epoch is strictly below the horizon.
5. **A proxy salts the earlier epochs as it does the present one.** It gives the true epoch too, which the renewal of a later connection may name.
6. **A proxy reckons the term clock.** It keeps the greatest, over all batches of this epoch, of the batch's time plus `LessDrift` of its own time since that came.
   Its acknowledgement of a wide invalidation bears the reckoning, and the master raises its lead to match before it acts on it.
7. **An acknowledgement with no reckoning** adds a whole cache lease to the lead, which ends every horizon so far. That is one from a proxy of `1c4515cb`.

The lead shortens none of the master's waits, which stay on its own clock. A lead that is too great costs only a revalidation, so a proxy need not be trusted with it. Each rise is at most a cache lease, which already ends every horizon.

Whoever is not covered revalidates. That is an old client, a client of a master that was already late, and one that moves to another proxy after the new master has ended a wide invalidation.
So is a client of an old proxy, anybody who has not been renewed since an old proxy last acknowledged, and everybody below cell version 8.

### Why rules 6 and 7

The first design had only the rules 1 to 5, and used the cell's age for the time. It passed `cache.pml`, where the master itself counts every wait.
But a wide invalidation is waited out on the proxy's clock. If the master's clock has stopped, the proxy gives up on a silent client, and the master then stamps the change with a time that is still within that client's horizon.
After a failover the client keeps the old value. `NoReckoning` is that design, and fails as soon as `STOPS=1`.

| option | why not |
|---|---|
| Go by [the timekeepers](timekeepers.md) | They overlook a stop of a second, which is harmless for a grace period but not for a cache. |
| The acknowledgement says that it gave up on somebody | In a large fleet some cacher has always lapsed, so every failover would void every cache. |
| It gives the greatest horizon that it gave up on | The proxy would need one for each connection, and does not know that of a lease which was brought from elsewhere. |
| Raise the cell's age | TTLs are counted in it, so a stolen proxy could have nodes reaped. |

## What building it changed

`master/horizon.go` leads to the code, and [the protocol](../proto/README.md#after-a-lapse) has the client's half.

| the plan | what was built, and why |
|---|---|
| Each replica learns the epochs as it applies entries. | They are in the state. That needs no rule for snapshots, and a master that has just restarted keeps caches too, even after the whole cell has died. |
| A time for each earlier epoch | Only the oldest can have made a change, so there is one time. All the renewals of a batch share one `Horizon`. |
| Entries bear the term clock. | They bear it plus 20 ms. A relay dates a batch by its last look at its clock, which can be a tick old, so its reckoning runs ahead by that much. The master's next batch would bear the raised time, and the lead would grow with every acknowledgement until no horizon was left. This was found by reading, and not measured. |
| A proxy trusts every batch to bear the clock. | If one does not, it gives no reckoning for that epoch. So a place that splits a batch and forgets the field costs revalidations, and no stale read. |
| The short form gives the least epoch of its renewals. | One untracked session could so take the epoch from a whole batch. A renewal with no epoch now has the long form. |
| Nothing for reads | See the next section. |

## Results

Real processes on three cores of a busy machine: `tallowmere` at scale 0.03, which is 2,700 sessions, with five replicas and three proxies. Each row is one run of 38 s in which the master is killed, paused and cut off.
`--election-timeout 6s` makes the last two failovers take 1.7 s, so that most leases lapse in each. No run had a violation or lost a session.

| servers | clients | caches lapsed | voided | entries revalidated |
|---|---|---|---|---|
| before | new | 3,685 | 3,706 | 43,106 |
| **after** | new | 3,335 | **0** | **0** |
| after, with the clients on the replicas | new | 4,388 | 0 | 0 |
| after, packed, 18,000 sessions and three replicas | new | 35,617 | 0 | 0 |
| after, with one proxy of `1c4515cb` | new | 3,630 | 1,273 | 14,533 |
| after, with all three of `1c4515cb` | new | 3,240 | 3,245 | 37,809 |
| after | `1c4515cb` | 3,714 | not counted | not counted |

At this size the revalidations hardly show in the waits: the worst second of reads was 1.38 s before and 1.21 s after, and is the failover's. We have not run a million sessions, where they mattered.

**`hundred-failovers`,** once, at the same scale and with the default timeouts: 89 caches lapsed, none was voided, and no entry was revalidated. It checked 15,439,299 operations, with no violation or lost session.
The median failover's worst second had a p99 of 82 to 85 ms, by kind. Four of the hundred were over 250 ms, the worst 377, and one second between failovers reached 752. The machine was shared with other builds and tests, and we did not trace those.
Over the last 12 minutes the five replicas' memory stayed between 2.0 and 2.2 GiB. The run's directory, with the drivers' records, grew by about 110 MiB a minute and fell once, so this does not show that disks are level.

**Healthy clients that still revalidated.** A build whose clients logged the cause of each voiding or revalidation found three kinds.

- With the whole cell killed for 4 s, no cache was voided, and yet 507 entries were revalidated. Reads waited 3 s for a renewal and then asked, so every reader would have met the new master with a needless call.
  The time without a master no longer counts. The Python client did not wait at all, and now does the same.
- With 5,400 sessions, servers starved of 80 and 90% of their time during two failovers, and then the whole cell killed, 376 caches were voided. In 54 the client had left a connection with a salt during the outage, and could not match its epoch.
  Most long-lived connections have a salt, so the proxy now gives the true epoch too. `wide.pml` had assumed that all along. The other 322 were of the kind below, or had had only that first renewal with no epoch. A second run voided none, but its starved clients need not have moved alike.
- Later runs with the whole cell killed on an overloaded machine voided nothing, and revalidated 727, 284 and 13 entries. We traced the last: the new master's first renewal answered a KeepAlive so old that it left the lease lapsed, and reads then gave up waiting.
  They now wait for the second. Only a directed test has shown that.

What is left is a client that changes its connection while its lease has lapsed, after the present master has ended a wide invalidation. Nobody knows what it missed, with or without a failover.

**Wrong guesses.** The first test of a stopped clock passed with the reckoning broken, because the client's old connection was still told of the change. Three mutants showed that.

**The simulator.** In 4,000 seeds, 1,551 kept a lapsed cache through a failover, and none had a stale cache. One failed the check that a dead holder expires through frequent handovers.
A handover there took 309 ms, which is over half of that session's lease and so rightly earns it a grace period. The check now allows one in just that case.
Of four mutants that it was given 500 seeds for, it caught the two that ignore the horizon or name too many epochs. It missed a horizon that is a lease too late, and a reckoning that is ignored. Directed tests catch all.

## What the models showed

Each has the switch `HORIZON=1`, and its invariant is as before: whatever a cache would return is current, and may be read by its principal.
Without the switch `cache WATCHES=0`, `wide` and `notice` have just the states that they had.

[The models' page](../model/README.md#the-horizon) lists the 13 searches, all of which are safe. The quick ones have up to 3,100,561 states, and with the controls take about two minutes of one core.
The largest has moves, restarts and stops with a lease of two steps: 41,276,420 states, in four minutes and 5 GB. We did not try that with rosters too.

Every control fails. Each model also has `NeverKept`, which shows that a lapsed cache is sometimes kept.

| control | the careless version | what goes wrong |
|---|---|---|
| `HorizonIgnored` | Keep the cache if the epoch is named. | The old master had outwaited the client. |
| `HorizonTooFar` | Keep it if the time equals the horizon. | A change is proposed just as the wait ends. |
| `HorizonOfAnyEpoch` | Name epochs past one that made a change. | Only the master between knew what the client missed. One that made no change may be passed over. |
| `HorizonOfSent`, `HorizonOfPassed` | Go by the last renewal that the master sent, or the proxy passed on. | It is lost with its invalidation. So no server can decide for an old client. |
| `HorizonFromProxy` | Count from when the proxy passed it on. | The master waits for a silent proxy from the KeepAlive's arrival. |
| `HorizonForgives` | The new master notes misses only for sessions that it has renewed. | Its own changes are missed. |
| `PreviousUnsalted`, `PreviousAlone` | Leave the earlier epochs unsalted, or heed them in a renewal with no epoch. | A wide invalidation of the new master's had ended before the client came. |
| `NoReckoning`, `LeaveUnreckoned`, `OldAckTrusted` | Leave out rule 6; reckon only from renewals; leave out rule 7. | The master's clock stops. In the second, the client has brought its lease to a proxy that has only answered a read. |
| `NoticeIsKept` | A copy on notice counts as part of the cache that is kept. | Its writer has gone ahead (C12). Keeping the cache must do nothing but skip `invalidateAll`. |
| `RiseUntimed` | Count only entries that write. | The rise of the version can revoke a right (A5). |
| `BeforeOrphan` | Make the list at the election. | The last master's last entry commits afterwards. |

**Left out.** Drift and rounding, shared reads (C11), and a renewal that is held up through two failovers in `cache.pml`, which there has no epoch. Notice, inherited waits and wide invalidations are in separate models, as before.
The models keep no cache whose last renewal came late, so they do not say whether that condition is needed. A proxy restarts in `wide.pml` only while no roster is declared.

## Work for each proxy

A new master knows no session's route, so it offers each listed cacher to every proxy. It built a list of tokens for each link, and now builds one in each turn, which all links share.
With 80 links and 100 names of 20 cachers, such a turn costs the coordinator 0.15, 0.49 and 0.56 ms in three runs, where it cost 7.2 to 7.5 ms (`BenchmarkOffers`, on a busy machine). It allocates 688 times, and did 40,901 times.
So `maxOffers` and `offersPerCacher` are gone, and a write no longer waits for a dead proxy from 1,600 cachers on, but from 32,768 as at other times.

Each link's writer still encodes the list, off the coordinator. To share the bytes would save little, since tokens are of fixed width, and the bytes sent are the same either way.
For that reason `wideFromAfterFailover` stays. The tokens stay too: a proxy that told all its cachers of the name would tell one that has lost the right to read it (A2).

**Addresses.** Each proxy told a new master of at least 8 connections in each tick. By arithmetic, 80 proxies with a million sessions sent 96,000 a second in 8,000 batches, just when the master was busiest.
All together now send 15,600 a second in 244 batches, whatever the fleet. A million then take a minute, and a session that dies meanwhile is shown with no address.
To ask a proxy only when an operator wants one would cost nothing, but it is the dead that operators ask about, and their connections are gone.

## What else a new master must inherit

**Waits for silent cachers (F5).** A declared wait was only in each replica's `WaitHistory`. A master that had just restarted or installed a snapshot lacked it, and so did one that followed an epoch with no entry.
The state now keeps each with the cell's age at which it ends, and a change or a withdrawal removes it. The age never runs ahead of true time, so the rest can only be too long. Every successor knows every wait, so none is declared again.
We tried such waits in `cache.pml`, in two of the searches above. They gave the same counts of states as declaring a wait again at once, so the switch was dropped.

That is safe only once every member has the cell version: `WaitOutlivesEpoch` shows a third master that believes the first, though the second knew nothing. So below version 8 our masters declare waits, for a successor of `1c4515cb`, and inherit none.
A change that is waiting for a silent cacher then begins its wait again at each failover or handover. To keep the old way for that version would have kept two mechanisms, for the hour or so of an upgrade.

**Feeds' positions.** A subscriber holds its own position, so the master has none to inherit. What a successor can lack is the record of changes behind it, after a restart or [a snapshot](bugs/snapshot-leaves-feeds-behind.md).
The record's revisions are sealed and chained, so a replica can fetch the missing blocks from a peer once it serves, and check them. That keeps 64 MiB out of a snapshot for which a majority may be waiting.
The histories of rights and of published imports must come with them, since they decide `MISSED`. Until it has them, the replica should be the last choice for a handover, and should hold a feed's call and not fail it.
`TestKnownIssueLoadedStateHasNoEarlierChangesForFeeds` is the test.

**The evidence for `bastion slow`.** The last 32 slow invalidations are in `diagnostics`, and go with the master, which a slow write may be about to depose. No decision rests on them, so they need not be in the log.
Have the master send each to its followers as it ends, and each node keep the last 32 with when it heard. A successor starts from those, and marks them with their epoch. A session's summary is already copied into each, so it outlives the session.
A wait that was inherited should also keep when it began, which its record in the state can hold. Today it is counted from the failover.

The last two were then built, a little differently: see [earlier-changes](earlier-changes.md) and [slow-changes](slow-changes.md).

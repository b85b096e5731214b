# A failover that voids no cache

## The problem

A client whose cache lease has lapsed keeps its cache if the same master renews it, since that master knows what it missed (C6). A new master does not, so the client revalidates everything.
A client renews with about 0.3 s to spare, and a new master of a million sessions needs longer than that. So most caches lapse, and their revalidation slows the master further.
`TestKnownIssueBusyNewMasterVoidsCaches` shows it. Today's remedy is a cache lease of 4 s, which makes every dead cacher cost that much.

But a change goes ahead without a client only once that client's lease has run out. A master that dies while its renewals are on time has outwaited no healthy client.
So the new master need only say when its predecessor made its last change.

## The rule

A master has a *term clock*. It is its own clock, counted from when it took office, plus a lead that starts at zero and only grows. It means nothing in another epoch.

1. **Every entry bears the term clock** as it is proposed, rounded up.
2. **Every renewal bears the term clock** as its KeepAlive reached the master, rounded down. Its *horizon* is that time plus `LessDrift` of its cache lease.
3. **Every renewal names the earlier epochs** in the log, newest first, back to the last that made a change. Each has the time of its last change, or zero.
   A change is any command with an invalidated name, and the rise of the cell's version.
4. **A client keeps a lapsed cache** if all of these hold. It still applies the renewal's invalidations first (C5).
   - The last renewal that it *received* had an epoch and a time, and came before its own cache lease had run out.
   - The new renewal has an epoch, and names that earlier epoch.
   - The time that it gives for that epoch is strictly below the horizon.
5. **A proxy salts the earlier epochs as it does the present one.**
6. **A proxy reckons the term clock.** It keeps the greatest, over all batches of this epoch, of the batch's time plus `LessDrift` of its own time since that came.
   Its acknowledgement of a wide invalidation bears the reckoning, and the master raises its lead to match before it acts on it.
7. **An acknowledgement with no reckoning** adds a whole cache lease to the lead, which ends every horizon so far. That is one from a proxy of `1c4515cb`.

The lead shortens none of the master's waits, which stay on its own clock. A lead that is too great costs only a revalidation, so a proxy need not be trusted with it. Bound each rise by `pb.MaxCacheLease`, which already ends every horizon.

Whoever is not covered revalidates, as now. That is an old client, a client of a master that was already late, and one that moves to another proxy after the new master has ended a wide invalidation.
So is a client whose last connection had a salt and that moves again, and anybody who has not been renewed since an old proxy last acknowledged.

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

## Fields

| message | field | notes |
|---|---|---|
| `Batch` | the term clock | The state ignores it, but an older replica would halt at it (V2), so it needs a cell version. An epoch with a change that lacks it is not named, nor is any before it. |
| `Downlink` | the term clock at the flush | On every batch with a renewal, an answer or a fan-out. It is no less than that of any renewal in it. |
| `Downlink` | the time of those in `renewed`, and the earlier epochs | The time is the least in the batch, as `renewed_epoch` is. |
| `Renewal` | its time, the earlier epochs, and a checksum of both with its epoch | The present checksum cannot cover them, since old clients work that out (S4). A proxy that salts amends the new one as `InheritChecksum` does. If it fails, take the fields for absent. |
| `Uplink` | the reckoning | With `wide_acks`. |

An old proxy drops the new fields from the short form, and from any renewal that it rebuilds, which includes all that it salts. It passes the rest on unchanged, which is safe.
Bound the list of epochs to about four. To name fewer is always safe, provided that those left out are the oldest.

## Code

| where | what |
|---|---|
| `master/batcher.go`, `master/history.go` | Keep the term clock, and stamp each entry beside `Age`. |
| `master/wait.go` | `WaitHistory.Observe` keeps the list of epochs. It already sees every entry, and forgets all at a snapshot. It must also forget an epoch whose beginning it has not seen, unless it has seen a change in it. The master takes the list in `New`, after every earlier entry has been applied. |
| `master/shard/renewer.go` | `renew` has the arrival in `Batch.ArrivedAt`. The lead changes only in a meeting. |
| `master/widely.go` | `acknowledgeWide` raises the lead first. |
| `master/link/link.go` | `Turn` gains the term clock. |
| `relay/fanout.go`, `relay/renewal.go`, `relay/wide.go` | Copy the fields into the short form's renewals, salt them in `completeRenewal`, and keep the reckoning in `wideInvalidations`, which outlasts a link. |
| `session/lease.go` | `extend` keeps the horizon, or zero. `leavesGap` gains rule 4. `inTime` is not quite the test, since an earlier renewal can make it true. |
| Python | The same in `_core/session.py` (`_renew`) and `_core/lease.py`, with the fields in `messages.py` and the checksum in `checksums.py`. |
| `proto/README.md`, `RULES.md` | "After a lapse", and C6. |
| the simulator | Its oracle already holds every cache to the truth at every instant. Add a path for a cache that was kept, and a mutant for each control below. |

Delete the advice to set `--cache-lease 4s` from `docs/deploying.md` and `docs/performance.md`, and the row in `KNOWN_ISSUES.md`. Its test becomes an ordinary one.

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

A new master knows no session's route, so it offers each listed cacher to every proxy, and builds a list of tokens for each link. Build one list in each turn, encode it once, and give every link the same bytes.
That changes no rule. It is in `invalidator.send`, `Link.Invalidate` and `relay/fanout.go`, and lets `maxOffers` and `offersPerCacher` go, and perhaps `wideFromAfterFailover`.
Keep the tokens. A proxy that told all its cachers of the name would tell one that has lost the right to read it (A2).

## What else a new master must inherit

**Waits for silent cachers (F5).** A declared wait is only in each replica's `WaitHistory`. A master that has just restarted or installed a snapshot lacks it, and so does one that follows an epoch with no entry. The wait then starts again.
Put the waits in the replicated state, each with the cell's age at which it ends, and remove one by the change or the withdrawal that does so now. The age never runs ahead of true time, so the rest can only be too long.
Every successor then knows every wait, so none need be declared again, and `redeclaration` and the two maps of `WaitHistory` can go. That is only safe once every member has the cell version: `WaitOutlivesEpoch` shows a third master that believes the first, though the second knew nothing.
We tried such waits in `cache.pml`, in two of the searches above. They gave the same counts of states as declaring a wait again at once, so the switch was dropped.
`TestWaitOutlastsMastersThatHaveJustRestarted` is the test. The list of epochs could go in the state in the same way, and then a restarted master would keep caches too.

**Feeds' positions.** A subscriber holds its own position, so the master has none to inherit. What a successor can lack is the record of changes behind it, after a restart or [a snapshot](bugs/snapshot-leaves-feeds-behind.md).
The record's revisions are sealed and chained, so a replica can fetch the missing blocks from a peer once it serves, and check them. That keeps 64 MiB out of a snapshot for which a majority may be waiting.
The histories of rights and of published imports must come with them, since they decide `MISSED`. Until it has them, the replica should be the last choice for a handover, and should hold a feed's call and not fail it.
`TestKnownIssueLoadedStateHasNoEarlierChangesForFeeds` is the test.

**The evidence for `bastion slow`.** The last 32 slow invalidations are in `diagnostics`, and go with the master, which a slow write may be about to depose. No decision rests on them, so they need not be in the log.
Have the master send each to its followers as it ends, and each node keep the last 32 with when it heard. A successor starts from those, and marks them with their epoch. A session's summary is already copied into each, so it outlives the session.
A wait that was inherited should also keep when it began, which its record in the state can hold. Today it is counted from the failover.

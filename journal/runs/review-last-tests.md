# An independent check of the last fault tests that changed

It covered the tests that [the review of failover](review-failover.md) changed, and the pacing of watchers that always have news (892e267).
**Two tests had become weaker, and a third left a new rule unchecked. All three are mended.** It found no fault in the system. Everything ran in the pure cores or the simulator.

## The grace period of an unused session

The new oracle counted every proxy that ever sent the same Open. In seed 407 a client sent its Open again through a second proxy, which first reached the master
20 ms after the first session was opened. That counted as a silence, so the first session was allowed a grace period that P6 does not give it.
The oracle now counts only the proxies that had sent the Open by the time that the session was opened.

| master | seed | oracle before dbeac53 | at dbeac53 | now |
|---|---|---|---|---|
| as shipped | 7112446, with a hung proxy | fails, wrongly | passes | passes |
| gives a grace period to every new session that has no lock | 407 | fails | **passes** | fails |
| keeps a session 3 s beyond its grace period | 7112446 | | fails | fails |

With the second master, 407 was the only one of seeds 1 to 3,000 that the new allowance excused. Seed 176 failed all the same.
If the unused session is the later of two, the proxy of the earlier still counts for it. We saw no seed in which that mattered.
With the mended oracle and the master as shipped, seeds 1 to 4,000 pass. So does seed 2002 at 66a331e, with the oracle carried back to it.

## The operator who vouches

It is as strict as before. A run differs from the old test only once the operator vouches in this way, so we counted when that happens.

| system | seeds | he vouched in | failed |
|---|---|---|---|
| as shipped | 1 to 3,000 | none | none |
| no restarted process inherits a proof, which P10 forbids | 1 to 1,000 | none | 785 |
| as shipped | 7101510 | that one | none; it fails with the old operator |
| `Vouch` does nothing | 7101510 | that one | that one |

He may act only if he has been careless, a disk has the id of a former member, or the cell has already recovered unattended. The limit of 45 s still applies.
He does not check that the wait is right. So a needless wait would be hidden if it arose only while a removed member cannot be started. No path counts these seeds.

## A client's last chance

| sabotage of the client | tests at 3d306d0 | now |
|---|---|---|
| it never makes the attempt | three fail, one of them through `silence` | |
| a pong ends the attempt | one fails | |
| it waits until a sixtieth of the lease is left | three fail | |
| the search dials nobody | one fails | |
| a new connection keeps a last chance that has passed | **pass**, though the old test failed | `TestAClientThatReconnectsAfterItsLastChanceStays` fails |
| it keeps a connection that a large frame fills | **pass** | `TestAClientStaysWhileAFrameIsSlowlyOnItsWay` fails |

The master's script rig and the simulated client were only read. The rig reconnects at once, as it did when the client hung up, so its scripts do not exercise a connection that is kept.
The simulated client keeps its connection and dials one proxy, where a real one dials a round, which is no easier on the system.

## Watchers that always have news

- **P4 and P9, by reading.** A read that was put off is decided afresh, its right to read included. It is put off at most once, for at most a second, and is answered at once if there is no room to hold it.
- **P11.** One session sent 96,000 long polls with a stale version, for a busy name with 600 cachers, in about a second. All were answered in the end.
  A late watcher of another name was told in 20 ms, or 30 ms if that name had 250 cachers. Without the change it took 10 ms.
- **Suspected, and not shown.** Such polls now spend the budget that all fan-outs share. A late watcher's delay is bounded by its name's cachers, and not by its watchers.
  So a client that keeps the budget spent could delay the only watcher of a busy name with 200 cachers by a second. Our client used the ordinary library, and did not achieve that.

# Independent testing of the last fixes to the vote, tooz and handshakes

The commits were `dec40448`, `ae9bc482` and `d7202186`, with `bcd812be` as the control. Every server was a separate process, on a very busy machine.

## Tooz

There were two regressions in `ae9bc482`. Both are mended in `9941fbc0`, with this tester's patch, so its check of that commit is not independent.

1. After a session was lost and the lock acquired again, another thread's `release` returned false and left the lock held, and its `sequencer` was that of the lost grant. It happened every time.
2. A `release` in a signal handler could deadlock. In a tight loop it took 59 and 86 signals. The control bore 2,126, and `9941fbc0` bore 2,084.

At `9941fbc0`, ten threads did 6,897 pieces of work through pauses and kills, with no overlap and nothing left held. The cases under eventlet pass. Three of sixteen earlier cases still leave the lock held, as was known.
By reading, a plain `release` that is meant for a lost grant, and runs on a thread with no grant, frees the next holder's, as at `bcd812be`. Its calls are the same as those of the first find.

## The vote

Nothing was found. The three earlier finds are mended, and a stray of another name still loses to a cell that is being founded.
In six more runs, callers waited at empty replicas, two of which were then killed, frozen or cut off while the cell was restored under its next name.
Every Go client, Python client and proxy found the new cell: within 1.5 s of a kill, and otherwise within 9 s. Those runs had no control.

## Handshakes near a session's end

Beside two hung replicas, in eight cases with grace periods of 15 to 45 s and outages of up to 44 s, the new client lost no session. The client before the fix lost 8 to 30 of 60 in each of the five that it ran.
In 14 cases where every new connection waited 2.2 to 4 s for its server, the new client did about as well as `bcd812be`, or better.

Storms in TLS ran near collapse, with the three clients in separate cells at the same time. The table gives the sessions lost.

| grace period | clients | fault | share of a processor | before the fix | with it | `bcd812be` |
|---|---|---|---|---|---|---|
| 20 s | 2,000 | the proxies restart | 0.35 | 0 | 0 | 0 |
| 20 s | 2,000 | a freeze of 10 s first | 0.3 | 0, 0, 0, 0 | 2,000, 8, 0, 0 | 22, 560, 183, 158 |
| 20 s | 2,000 | the same | 0.27 | 274 | 348 | 1,416 |
| 45 s | 2,500 | a freeze of 30 s first | 0.3 | 507 | 598 | 272 |

So the fix has a cost in a storm that follows a freeze. In all five such runs with the short grace period, it dialled 14 to 83% more than before, and the median wait was 1.4 to 5.7 s longer in the four that did not collapse.
It lost fewer sessions than `bcd812be` in four of those five. The one collapse did not repeat.

## The changed tests

These were judged by reading.

- `dec40448`, `ae9bc482` and `257255de` weaken no test that `bcd812be` had. The first gives up a case that was added since, a stray of the same name during founding, which is now an expected failure.
  The last changes one newer expectation, since no replica now starts before all are prepared.
- `6b443c5c` only adds a check, and keeps the earlier ones.
- `d7202186` only tightens tests, and restores the three checks that had been lost.
  But two limits that were plain at `bcd812be` have been expected failures since `ac366137`, and still are: 3.1 s beside two hung replicas, and 10 s beside many hung proxies. Their plain successors, of 6.1 and 20 s, are less strict.

## Leads and what was not tried

With all three clients, sessions were lost when connections were cut and every new one waited seconds for its server, with no outage before. With the default grace period, two hung replicas and 3.5 s, over half were lost.
The likely cause is that the time for a handshake grows too slowly. That was one run, through a relay, and was not followed up.

The vote was not tried in TLS or behind a load balancer, nor tooz under gevent.

# An independent review of dialling and overload

It covered [the one dialler](../dialling.md) and [the loops of overload](../overload-loops.md).

## What broke

**A session could expire beside five well replicas (P10).** One hang-up after 0.5 to 1 s made every later one a sign of a crowd, and none of them counted as a miss.
So if its proxies were dead behind relays, a session paused for up to 4 s at each before it tried a replica. Now it tries one after four, and suspects a zone as after any other miss.
It also pauses for at most a third of a lease that it chose. Go and Python both do so, and three scenarios failed before.

Of 100 seeds from 8400001, in the core and with the default lease, so many were still not served:

| the proxies | after | before | now |
|---|---|---|---|
| 80 hang up at once | 2.5 s | 0 | 0 |
| likewise, but eight of them take 0.7 s | 57 s | 100 | 0 |
| | 15 s | 100 | 0 |
| | 5 s | 100 | 84 |
| 20 all take 0.7 s | 57 s | 20 | 0 |
| the five of its own zone do, of 15 | 5 s | 59 | 0 |

The wait that is left is a known issue. The cost is that sessions at truly crowded proxies also turn to the replicas, and to other zones, sooner. New clients do not. **The storms were not run again.**

## What held

- Sixteen of seventeen earlier reproductions about dialling, and six about addresses and cells. `outage-sets-every-client-dialling` fails as it did: 0.84 dials a second, and 0.85 at `b30bd03c`.
- Four of the sixteen failed in two runs while a benchmark took every core, with waits of up to 19 s or in their set-up. None reported a lost session.
  Without it their longest waits were 2.1, 2.2, 1.0 and 1.1 s, and those of `b30bd03c` 2.1, 3.2, 1.0 and 1.1 s. They are those of proxies with a minority, or with only small packets.
- Simulator seeds 8400001 to 8400200, and `TestClientsPreferTheirZoneSpillOverAndComeBack` twenty times with the race detector.

These were only read:

- `ErrOverloaded` is returned only before a change is queued, or if every sending of it was turned away.
- `skipUntil` is set only for a session with no claims, and never beyond its expiry as then known. A page is skipped only until its earliest lease ends, and never while it has a session that this master has not renewed.
- Only the coordinator defers a read, and it is decided afresh.
- `Opened` drops a replacement whose hello named no session.

Not tried: the balancer round a full proxy, the descriptors of an overloaded fleet, and a tenant with five principals, which is now a known issue.

## Changed tests

| test | verdict |
|---|---|
| The deleted tests of dialling | Their bounds on time are kept or tightened as scenarios. The case of a name in two families was missing, and is restored for Go. |
| Those that forbade overlapping handshakes | Weaker, by design: eleven may be open beside silent servers, and one beside crowded ones. |
| Three tests of the budget | As strict: the same bounds on a turn, with waiting in place of refusal. |
| `TestAnUncachedReadDoesNotWaitForAFleetToFillItsCaches` | Looser by seven places in the same batch, which costs the read no round trip. |
| `TestAfterASheddingOnlyChangesThatWouldBeShedAreRefusedUnsent` | It tests the new limit from both sides. |
| The herd's goodput | Its floor was already back at 2/5. |
| A watch's partial listing in the simulator | Sound. The version must match exactly, and the prefix ends at a whole entry. It may rightly be empty, so a listing that is wrongly marked partial would pass there. |

# Review: clients that are short of CPU

At `a092add`, the main job at scale 0.1 lost 4 live sessions of 9,000 in its cold start, in one run of five, on a slow 8-core machine
with 32 spinning processes beside it. The cell was well: it made 500 changes a second, nearly all within 0.3 s. An independent review looked for the cause.

## Method

The machine had 32 cores and was shared with other work (load average 130 to 290), so no two runs had the same pressure. Two copies of this ran at once, beside
32 to 64 spinning processes on the same cores, and were stopped 45 s after the load began:

```sh
taskset -c 24-31 bastion-lab run lab/workloads/tallowmere.yaml --scale 0.1 --set 'events: []' --set 'duration: 25s'
```

A temporary patch had each client record its KeepAlives, renewals, late timers, dials and reasons for leaving, and print them if its session expired.

## What the clients were doing

One run of `de99fa2` had the same symptoms: 1,400 reads a second, changes of 8 to 10 s, and 3 sessions lost. This is one of them, in seconds before it learned of its end:

| when | |
|---|---|
| 15.5, 13.5 | It sends KeepAlives. Their renewals arrive, but its reader does not get to run. |
| 7.0 | Its timer runs, 5.6 s late. It has been unrenewed for most of a lease, so it hangs up, **with both renewals unread**, and sends no KeepAlive. |
| 6.6 to 3.2 | Two dials time out, because the client is too slow to finish them. |
| 0.5 | It is connected again, a second after its lease ended. |

All three had left a working proxy in this way. In harder runs about as many again had sent nothing at all, because the timer was most of a lease late.
The drivers' garbage collector was not to blame; it is off on this machine.

**It is not new.** `f1bc38a`, run at the same time on the same cores, lost sessions in the same two ways: 2,200 against 5,941 for `de99fa2` in one pair of runs,
and 7,058 against 6,392 in another. (In these four the drivers were also given a niceness of 8 or 5.) The first suspect, the search for another proxy, was wrong: in those two runs of `de99fa2`
there were at most 16 searches, against about 5,000 hang-ups. No trace that was read showed a refusal by a port's budget or by a share.

## The mend

- A client does not leave for want of a renewal while it has bytes to read, or just after a timer was a second late. It did look for unread bytes, but only before leaving for want of a pong.
- A KeepAlive that is due goes out in any step of the session, and not only in the timer's.

To compare under equal pressure, each client of one run tossed a coin for the old rules or the new. Each cell is old / new, of about 4,500 clients each:

| cores | times that a client left its proxy | renewals over 8 s apart | sessions lost |
|---|---|---|---|
| 8 | 47 / 0 | 61 / 8 | 0 / 0 |
| 8 | 0 / 1 | 1 / 2 | 0 / 0 |
| 8 | 68 / 0 | 130 / 24 | 0 / 0 |
| 8 | 0 / 0 | 0 / 0 | 0 / 0 |
| 5 | 2,715 / 26 | 1,274 / 534 | 2,757 / 137 |
| 5 | 2,450 / 32 | 717 / 422 | 2,722 / 357 |

The last two rows may flatter the new rules, since a client that has expired leaves its CPU to the others. Of those that were lost under the new rules,
over nine in ten sent nothing for a whole lease. That is a frozen client, and P6 lets it go.

## Left as it is

- A first dial still has 1 s, however slow the client knows itself to be. Under this pressure about half of the dials timed out. A longer one would slow the way past a dead address.
- A client whose every timer is a second late never leaves a proxy that answers pings and renews nothing, unless that proxy says that it is cut off.

## SERVFAIL in the tests of `internal/front/dns`

Three of them failed under `-race` on the overloaded machine. Four copies at once on two busy cores reproduced it: 5 failures in 16 tests. Each was the server's
documented timeout of 1 s for the cell, with its session safe. The shares by address refused nothing, and cannot: they begin at 1,024 queries at once, and the tests send one at a time.

So the tests were timed, by accident. They now ask again after a SERVFAIL that took the whole timeout, and only then. Where they expect SERVFAIL they still ask once. Their sessions
have a lease of a minute, except the one that is meant to expire. Under like pressure they then passed 16 of 16.

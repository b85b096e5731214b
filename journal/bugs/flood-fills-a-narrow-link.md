# One tenant's large writes keep others waiting on a proxy's narrow link

## How it showed

Found by independent testing of the real programs. One tenant flooded three proxies whose links to the replicas had 1 or 2 Mbit/s. Another's writes waited for up to 27 s, and its idle clients dialled thousands of times.

## Cause

Principals take turns at the proxy, but four batches of over 512 KiB each can be on the link ahead of the next turn. That is 16 to 24 s at 1 Mbit/s.

## Fix

A fix was made and undone, and a second form of it failed too. The third is kept.

**The first form.** Once batches had been slow to cross the link for a second, and for 5 s after the last such, the proxy sent no more changes while 32 KiB of them were out.
With the real programs and `tc`, 48 writers of 250 KB flooded three proxies for 50 s, beside three writers of another principal. Each row is one or two runs.

| link | small write, without the fix | with it: at first | with it: from then on | large writes, without and with |
|---|---|---|---|---|
| 1 Mbit/s | up to 43 s | up to 24 s | mostly 4.2 to 4.8 s, and up to 10 s | 11, 56 |
| 2 Mbit/s | 3 to 20 s | up to 12 s | about 2.2 s, and up to 4.9 s | 53, 104 |
| 20 Mbit/s | mostly 1 to 2 s | up to 3.2 s | mostly under 1 s | 1,142, 665 |

Independent testing then found that links which were not narrow set it off. One tenant's large reads did, for as long as they lasted, because slow replies counted as slow batches.
So did a long round trip, probably through TCP's slow start.

**The second form** counted only batches that were slow to reach the master, and began only once a batch of changes had been out for 2 s.
It cured those two cases and still helped on a narrow link, but a longer round trip set it off again. These are the longest writes, with the real programs:

| the proxy's link, and the load | no fix | first form | second form |
|---|---|---|---|
| 2 Mbit/s; a small write beside 16 writers of 250 KB | 15.6 s | not run | 5.1 and 7.2 s |
| 100 Mbit/s to the proxy; 40 writers of 50 KB beside another tenant's large reads | 0.8 s | 6.9 s | 0.5 s |
| no limit, a round trip of 300 ms; 20 to 24 writers of 250 KB | 2.4 s | 5.8 s | 2.6 s |
| the same at 400 ms | 3.1 s | not run | 6.5 s |
| 10 Mbit/s, a round trip of 80 ms; bursts of 20 writes of 250 KB | 5.3 s | not run | 7.0 s |

Those waits are worse than the bug, because they need no fault. A fixed window of 32 KiB passes one large write in each round trip, however wide the link is.

**The third form** has no trigger (`relay/largewindow.go`). Changes of over 4 KiB may have as much on the link as the master took of them in the last second, and 128 KiB more.
At first a batch that had taken two seconds counted whole, and small writes still waited 7.9 s at 1 Mbit/s. It now counts by its rate.

These are from a real replica and proxy, with one run each. Writers of 250 KB ran beside one small writer of another principal.

| the proxy's link, and the writers | longest small write, before and after | longest large one | large writes done |
|---|---|---|---|
| 1 Mbit/s; 48 | 30.1 s, 3.8 s | over 50 s in both | 22, 23 |
| 2 Mbit/s; 16 | 14.8 s, 1.7 s | 18.2 s, 17.2 s | 37, 39 |
| 20 Mbit/s; 48 | 1.4 s, 1.2 s | 5.0 s, 5.1 s | 199, 197 |
| 10 Mbit/s, 80 ms; bursts of 20 | 2.8 s, 0.9 s | 4.1 s, 4.4 s | 78, 77 |
| no limit, 300 ms; 24 | 0.5 s, 0.4 s | 1.5 s, 1.7 s | 250, 290 |
| no limit, 400 ms; bursts of 24 | 0.7 s, 0.5 s | 1.6 s, 2.4 s | 96, 86 |
| no limit or delay; 48, twice | under 0.1 s | under 0.3 s | 2,958 and 3,062; 3,175 and 2,638 |

A relay in user space made the limits and delays, so TCP's own slow start is not in these figures. They cannot be compared with those above.

An independent test of this form found that it starved others' large changes, if one of the flood's filled the window alone. The queue resumed first the flow that it had paused first, which was the flood's.
Principals that find the window full now wait in a line, and each sends 128 KiB in its turn. The table is from before that.
The line then had [a bug of its own](shed-change-costs-its-place-in-line.md).

## Test

`TestFloodDoesNotFillANarrowLink`, `TestPrincipalsTakeTurnsAtAFullWindowOfLargeChanges`.

## Cost

After a second with no large change, a burst of them takes up to four more round trips. One that waits at the proxy for over half of its timeout is shed, as before.

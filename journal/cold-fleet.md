# Why a cold fleet did not get in

## The problem

In `region-cold-start` at scale 0.25, 144,000 of 250,000 sessions were open after 93 s. The first start of the same fleet takes 30 s.

**In short.** We doubled the pace of logins, but the living's writes paid for it, so we [took part of that back](#what-we-took-back). The mark of 30 s is missed at least threefold.

Each figure is of one run with fewer files, on 32 cores of which other work took 3 to 6. No run at 0.25 was checked to its end.

## The cause

- **The machine is full with only 14,000 sessions open.** The workload's rates do not fall with the fleet, 230,000 clients ping as they wait, and watchers are told of the joins.
- **So the coordinator has 0.4 to 0.6 of a core,** and a pass takes 40 ms. It then makes about 11,000 changes a second. The burst alone asks for 13,000.
- **The backlog stood at the master.** Proxies may have 16,384 calls there, in order: by arithmetic 1.3 to 2 s of work. An Open's own turn at the proxy did it no good.
- **Logins backed off from that delay,** which was not theirs and so never fell.

By the profiles a login costs the coordinator about 110 µs, which is 27 s for the fleet. With a whole core, a third of it for the workload, the floor is about 40 s.
Only cheaper joins and interests, or parallel applying, can lower it. The rest of a login, about 1.2 ms in the client's process and 0.9 in the proxy, has a flat profile.

## What changed

| | sessions 48 s after the restart | logins a second in the burst | others' changes a second then | the slowest then |
|---|---|---|---|---|
| `fa4dfec0` | 53,000 | 1,000 | 9,000 | 19 s |
| the first three changes below | 91,000 | 1,400 | 2,600 | 41 s |
| and the last two, with others' work on proxies and replicas | 125,000 | 2,400 | 3,400 | 40 s |

In the last run 172,000 were open after 68 s, and the slowest change had reached 58 s. So this mostly chooses who waits: a fleet that cannot log in does nothing at all.

| change | by itself |
|---|---|
| Watchers of listings get fewer answers the longer the master stays saturated, down to a round in 4 s (`384a5a61`). | Receiving and reading again took their drivers 2.1 cores in the burst, and now 0.8 to 0.9. |
| Others bear an eighth of the crowd's wait, up to 750 ms, before its pace falls (`390cb884`). | In a test of the core with a standing delay of 700 ms, 8,000 logins took 95 s, and now under 26. With a bound of 1 s, a crowd too large for the master queued there for 2.3 s. |
| A pong said how far off the client's turn was, so that it pinged less (the same commit). **Removed.** | Timers and proxies' writes fell from 4.0 cores to 2.8 and 3.3. But a client then noticed a hung proxy up to 20 s late, against P10. |
| Slow joins hold Opens back, as slow first reads do (the same commit). | Not measured by itself. |
| A proxy's batches of calls shrink, down to 32, while they wait over 300 ms at the master (`6ffe5f8f`). The backlog is then where kinds of call take turns. | In a test of the core, 128 calls are at a slow master, and not 1,024. |

A further run lost its priority to other work by our mistake. Its first start stalled at 144,000 sessions, with seven elections.

## What we took back

Others no longer bear a part of the crowd's wait. In the table's second row that rule seems to have bought 400 logins a second with 6,400 changes, and those who are already there must be served.
It would also have let a returning zone delay the others by 750 ms, against a mark of 250. The smaller batches stay, since they shorten the delay from which logins back off.
**What is left was not measured together when we chose it.**

## A herd, a wipe and starvation

One run had all three, after the first three changes. None meets its mark, and nothing was changed for them. The machine was at most 2% idle in each.
Between them the slowest change in 5 s took 140 to 190 ms.

| | the slowest change | what we saw |
|---|---|---|
| a herd offers 250,000 writes a second | 1.8 to 2.6 s | The drivers took 16 cores, and the coordinator had half of one. It made about 14,000 changes a second, so the fleet's 6,000 are nearly its whole half. 6,000 to 11,000 caches lapsed a second. |
| a replica is wiped in the burst | 0.2 to 0.5 s | A commit took the master 4 to 10 ms on average, so most of the wait is elsewhere. |
| 8 to 13 s after 30 s of starvation | 0.6 s | The changes' backlog, of 20 s, went within 9 s. Reads were still catching up: the master answered about 100,000 a second, against 37,000 before. |

## Ten million names

The set-up keeps 8,192 creations in flight. After a stall of some seconds the cell sheds some, and the lab took that for the end. It now makes them again.
At scale 0.3 (3 million names, 1.4 GiB) on four shared cores, the run had no violation. A replica restarted in 4.6 s, and a wiped one was current in 9.7 s, at 152 MB a second.

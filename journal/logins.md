# Crowds of logins, and of reconnections

## The problem

When a zone returned, the others' worst second was 3 to 6 s. A cold start of a quarter of a region never finished. After `kill_cell`, 1.9 million dials found no descriptor.

**In short.** The zone's return now costs 360 to 380 ms in its first second, which still misses the mark of 250, and at most 120 in the rest. `kill_cell` has no storm.
The cold start no longer collapses, but goes at about 2,000 logins a second, where its mark needs 8,000.

## What a login costs

From a first start of 250,000 sessions, on 32 cores that others were using too. A login here is an Open, a join and eleven first reads.

| | each | 242,000 |
|---|---|---|
| the coordinator, with its waits for a core | 100 µs for the Open and the join, and 80 for the interests | 44 s |
| the whole machine, less KeepAlives | about 2.2 ms, of which the connection is about 0.4 | 17 s of all 32 cores |

The workload alone keeps that coordinator 70 to 90% busy. In a cold start it also expires the dead, and the burst falls within it.
**So no pacing can meet 30 s at these costs.** It can only choose who waits.

## What we built

- **Opens wait at the proxy** (`relay/logins.go`), each principal's apart. A window of them is at the master, and shrinks when Opens or first reads take 20 ms longer than the quickest.
- **A pong may say `stay`.** No field would serve: `busy` neither spaces out pings nor stops a client from leaving after 4.5 to 9 s, and so losing its place.
- **In an outage, only 4,000 clients in each 2 s are told to try the replicas** (`relay/scouts.go`). Before, each dialled all five at every pong, left its proxy after 4.5 to 9 s, and dialled again as its lease ran out.
- **A process has a bound on spare sockets**, a late timer lengthens the wait before another dial, and a dial that finds no descriptor is not followed at once by the next (`dial/shortage.go`).
- **A moved session is tracked at once**, and the proxy repeats what it owed. Before, it kept each wide invalidation open for a lease, and so always owed one. `model/wide.pml` has the rule.
- **No client is sent to a proxy that its clients find slow.** By our reading, those that fled a zone's starved proxies were sent straight home. Only a test of the core shows this.
- **Newcomers queue for the proxy's lock**, so that another client's frame waits behind one. One pair of runs on five full cores showed no gain.

The lab changed too. It starts each new client when the driver has a thread for it, whatever the cell does: 30,000 connect within 1 to 2 s, and 242,000 within 5 to 9 s.
And watchers of a group that starts again have more drivers, since they are also the writers that are timed.

## A zone returns

`tallowmere-zone` with a warm-up of 2 s, on a fresh machine of 32 cores. Each figure is one run. None that finished had a violation or a lost session.

| | worst second, ms | the worst after the first | current in, s |
|---|---|---|---|
| before, at `eb2d71be` | 3,127; 4,634 | | 8.1; 9.4 |
| the lab's starts only (`1d1f1ad9`); it was stopped before its check | the slowest change took 5,000 | | |
| and the queue (`a2d0d1a6`) | 778 | 615 | 9.0 |
| all of the above but the window, with 186 s withheld by the host | 3,106 | 2,789 | 9.8 |
| **all** (`d8035502`) | **381; 360** | 118; 98 | 11.3; 9.8 |

So the queue is most of the gain. The step from 778 has the lab's further drivers in it, and others' work on the master and proxy; we did not part them.
In the first second the master's own waits are under 40 ms on average, so the rest is in proxies or drivers, while 30,000 connections are made. We do not know which.

`region-zone` at 0.25, with fewer files and beside other work, misses both marks. The slowest change of a second took up to 2 s while they connected, and then about 0.9 s. Logins went at 2,300 a second, and need 2,800.

## Cold start, and `kill_cell`

At 0.25 with fewer files, on a fresh machine. No cold start ran to its end, so their answers were not checked.

| | sessions, of 250,000 | the slowest change of a second |
|---|---|---|
| before, beside other work | 9,700 after 40 s | 41 s, and growing |
| the lab's starts only | 60,000 after 44 s | 41 s, and growing |
| the queue, with only what is left over (`a2d0d1a6`) | 38,000 after 45 s | 0.5 to 9 s |
| all (`d8035502`) | 156,000 after 77 s | 4.5 s just after they connected, and then 0.7 to 2 s |

After `kill_cell` at `a2d0d1a6`, writes resumed in 4.1 s, with no violation, lost session or want of descriptors. Proxies took about 15,000 connections.
The worst second was 6.2 s. Reads were up to 12.7 s behind, and took 20 s to catch up, so the drivers' lag of 12 s means that the run does not count.

## What failed

- **A crowd that takes only what is left** (`13dacf51`) starves on a busy cell, though the delay that it might cause grew with its wait. It is now assured of being through in 20 s, for as long as calls take under 150 ms.
- **Giving way to nobody.** On a busy machine a first start then took 100 s, and not 21. A proxy that has its share of the sessions, and sees few other changes, now allows 150 ms.
- **A summary in place of what a moved session owes** (`bcd7a9a3`) was safe, but voided the cache that a late renewal should keep.

## What it costs

- On a busy cell, a client that logs in behind a crowd of its own principal waits for all of it.
- A client that has been told to stay notices a hung proxy up to 1.5 s later. Earlier clients ignore `stay`, and lose their places.
- If no proxy of a large cell can reach the replicas, and fewer than one client in 16 can, those wait for their turn. That is a new exception to P10.

## A cold start where the machine has room

At scale 0.1 with fewer files (`ec0d4fd8`), all 96,800 workers were open again within 23 s of their start, with the master killed midway. The proxies let them in at the assured pace throughout,
and Opens took 13 to 32 ms. The run was stopped before its check. So at 0.25 it is the full machine that slows them: calls then take over 150 ms, and the assured pace falls.

# The way from a client to the master (P10)

Code: `internal/core/relay/router.go`, `internal/server/replica/tunnel.go`, `internal/core/session/search.go` and `internal/core/node/addresses.go`.

All figures are the worst second's p99 of changes in ms, from a 32-core machine **that other work held at load averages of 70 to 190**. Trust the orders of magnitude.

## The problem

A master that its followers heard, but its proxies did not, stayed in office and served nobody. A follower that was cut off from the master held its own clients
for 8 s. A client took 1.2 s to leave a hung proxy, and yet that was too short for one large frame on a slow link, which it sent again for ever.

A shorter timeout mends the one and worsens the other. So both proxy and client now use silence only to start a **race**: they keep the connection that they
have, try another, and change only if the other answers first. A wrong guess then costs a dial.

## From a proxy to the master

| way round a cut | |
|---|---|
| Move the mastership | It needs the proxies' views to be gathered and weighed, and no replica need be reachable from all of them. Not built. |
| A follower takes the proxy's batches, and sends them on | The master would need links within links, and would take the follower's word for who the proxy is. Not built. |
| **A follower copies the bytes of a second connection** | Chosen. TLS, revocation and flow control are the master's own, and the follower's part is 60 lines. |

We tried three ways to notice a cut. They differ by one constant in `router.go`, and ran side by side, once each: `bastion-lab run lab/workloads/sick-proxy.yaml --scale 0.3`, with these events.

| | master cut from the proxies | every link 200 ms late | 2% loss | 5% loss |
|---|---|---|---|---|
| give the link up after 1.5 s of silence (`raceAfter = 29`) | 1,504 | 2,139 | 614 | 258 |
| give it up after 100 ms without a pong (`closeAfter = 3`) | 306 | 8,263 | 249 | 226 |
| **race it after 100 ms** | 145 | 1,972 | 165 | 214 |

The delay alone caused no change of link. But with loss the seven proxies turned to a tunnel 21 times in 30 s, since a tunnel can beat TCP's retry of 200 ms.
It cost nothing that we could see. Still, a proxy that has needed two tunnels now waits 250 ms before it races.

Reports alone would not do in place of pings, since they still arrive when only the way to the master is cut.

**The master must be told.** It does not notice a silent cut, and would send invalidations down the dead link until each session's next KeepAlive, 2 s later. Sending every
KeepAlive again would move the sessions, but would also prolong the leases of frozen clients. So a proxy *claims* the link that it uses, and the master moves the old link's sessions at once.

## From a client to a proxy

Each fault had a run of its own, at scale 0.3 of `no-proxies.yaml` or `sick-proxy.yaml`, with the writes to cached files (`configs`, and `cas`) taken out. Before is `486735d`, one run with the faults in turn.
After is three runs, and has the faster failover too.

| | before | after |
|---|---|---|
| master cut from the proxies, for 5 s or more | 5,727 | 131, 141, 146 |
| a proxy hangs | 1,262 | 353, 381, 444 |
| a proxy is cut off from the replicas | 6,844 | 355, 416, 467 |
| no proxies: master cut from its clients | 1,242 | 354, 355, 414 |
| no proxies: master cut from one follower | 8,102 | 77, 120, 237 |
| no proxies: master paused | 1,256 | 336, 405, 4,688 (see below) |

**With those writes left in, a hung proxy cost 412, 705 and 1,312.** A write waits for every client that caches the file, and an idle client cannot learn of a hang before its next
KeepAlive. Only [more idle traffic](lapse.md#leaving-a-hung-proxy) would mend that. A proxy that is cut off can tell its idle clients, and so cost 410, 412 and 432 with them.

With the traffic of the main job at scale 0.1 (`sick-master.yaml`), 20 s of the master cut from its proxies cost 113, in one run.

Of 500 idle sessions with leases of 3 s, the 254 at a paused proxy had all left it after 0.85 s, and none was ever in jeopardy.

**No worse stampede.** We repeated [the trial of two proxies on full links](lapse.md#leaving-a-proxy-that-is-only-busy), with old and new clients side by side, twice. The program was not kept.

| reconnections (failed reads) | a queue of 0.5 MB | of 8 MB |
|---|---|---|
| before | 1,939 (0); 4,472 (31) | 119 (0); 2,327 (37) |
| every early ping counts towards `busy` | 1,115 (0); 5,668 (9) | 81 (0); 811 (8) |
| **only a late pong counts** | 1,768 (0); 7,242 (9) | 130 (0); 1,504 (37) |

The second row is somewhat the best here. But there a master that is slow for 100 ms makes every proxy call itself busy, and clients give a busy proxy 4 s more.
That fits the 4,688 above, which was measured with that rule, though we did not prove it the cause. [A review](runs/review-paths.md#the-47-s-with-a-paused-master) measured it again.

**Slow links.** A reader now reports a frame that has been arriving for 50 ms, counting bytes under TLS, and the receiver of such a frame says so to its sender.
A commit of 1 MB takes 1.4 s at a round trip of 200 ms, and 4.2 s at 2 Mbit/s, with no reconnection. One that would outlast the session's lease is still broken off, since KeepAlives wait behind it.

## A cell that has moved

New addresses stayed in `--members`, so a member added later, and any proxy that believed it, called the old ones.

| whose word moves a member | |
|---|---|
| the master's `--members` | It may be out of date, and a master that did not move cannot tell. |
| the member's own | A copy of its directory, started elsewhere, would draw the cell to itself (P13). |
| **the member's own, and a majority of the voters'** | Chosen, and the only one built. It is [logged whole or not at all](runs/review-paths.md#a-move-that-was-logged-in-part). |

A proxy also keeps a working link until the new address has answered, and believes only the master about the members while it has one.

## Wrong guesses

- We sent the unanswered calls down a new link before looking at its first report. The simulator found a link whose address had passed to another cell (P13).
- A call made while a pong was already overdue put the session's deadline in the past. That passed for a late timer, and made the client patient. A hung proxy cost 1,493 in the one run before we mended it.

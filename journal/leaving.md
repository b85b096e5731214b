# Three ways in which a client stayed where it could not be served (P10)

Code: `internal/core/relay/route.go`, `internal/core/relay/connectivity.go`, `search.go` and `race.go`, which [replaced the last of these fixes](bugs/clients-dial-dead-addresses-one-at-a-time.md). This follows [paths](paths.md).

Figures for real processes are from a 32-core machine that other work held at load averages of 25 to 150, with session leases of 10 s. The tests log them:
`cd lab && go test ./promises -v -run 'SmallPackets|OneMinority'`. Of the options below we built only those that were chosen.

## A proxy whose link passes only small packets

A proxy inside a replica sends its clients away when the master has taken no batch for 2 s. One that stands alone did not, since the master may only be busy.

| until one call is served | before, three runs | after, five runs |
|---|---|---|
| large packets to the cell are dropped | 5.5, 5.8 and 7.7 s | 1.0 to 1.1 s |
| large packets from the cell are dropped | 41 s; twice not within 90 s | 1.0 to 1.1 s |

For "before", the test's client was allowed to dial any address. As the test stands it fails on the old code in both directions.
We had not known of the second row. The likely cause is that renewals got through on each new link before the large answer blocked it, so that the client saw no reason to leave.

| how to tell the link from a busy master | |
|---|---|
| Use the 2 s rule, and ask other proxies | Under a busy master the first proxy to reach 2 s finds the others well, and sends them all its clients. An idle proxy always looks well. It misses reads. |
| The master acknowledges batches as it receives them | It needs a new message, and says nothing of the way back. |
| **Count the links that lose a race** | Chosen. A busy master still answers pings, and so makes no link lose. It covers both directions and every kind of call, with no change to the protocol. |

A proxy says that it has no master after two such links in a row, and counts as cut off after five. The gap is for a fault that all proxies share: each then finds the others
stalled too. We first tried four, which left a gap of only 450 ms. `lossy-links.yaml` at scale 0.1, with the loss raised to 5%, ran once with no failed operation and no lost session.

**What is left.** A link that is only narrow makes no link lose, and to a proxy it looks like [too much load](lapse.md#leaving-a-proxy-that-is-only-busy), for which moving clients is the wrong cure.
And by our reading a proxy that has lost its clients sends nothing large, recovers, and is given clients again, each of whom then loses another second.

## Proxies that all reach only one minority

With five replicas, three proxies and twelve clients, the last was served after 5.4 to 8.2 s in five runs, and now after 2.1 to 2.2 s.

**Our explanation was wrong.** We had thought, from reading, that such proxies take it for an outage and keep their clients. A trace of the pongs showed `cut_off` from 1.5 s on, and never `outage`.
A proxy asks only those others that the roster lists as ready, and the minority soon lists none. The real cause was in the client. Each search tried one replica, drawn at
random, and the next came 2 s later. Two draws in five were of the minority.

| | |
|---|---|
| A search tries a majority of the replicas | It needs no new field. But in a real outage the replicas that are left would get three times as many handshakes. |
| **The proxy names the replicas that it cannot reach, and a search tries them all** | Chosen. In an outage those are the dead ones, so the rest get no handshakes from searches. |

The rule that kept a proxy silent in a supposed outage is gone. An old client ignores the list, and a new client of an old proxy draws one replica as before.

The price is that while a whole cell is down each search makes five dials that fail, and not one. We did not measure that for a large fleet.
It also remains true that proxies do not say `outage` while a minority is up, so their clients then [move for nothing](cold-start.md).

## A client that a firewall hides the replicas from

It could be in the middle of a dial of 8 s when its proxy came back. [A review](runs/review-paths.md) had rejected both a fixed timeout, which shuts out slow clients, and overlapping dials,
which multiply the handshakes in a storm. But a dial that has no TCP connection yet costs no handshake. So only while that is so, the client asks its given addresses for a master once a second.

Over 134 lengths of outage from 1 to 45 s, in simulated time, the longest wait afterwards fell from 8.0 s to 1.2 s: `go test -v -run Firewalled .`

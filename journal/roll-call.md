# A caller greets its addresses itself

**The problem.** [A caller greeted only what its cell did not hear](replace-or-copy.md#the-callers), for a second at most, and never again. Independent tests broke each part of that.
The old cell heard a name on a connection from before the name had moved. An old proxy said nothing of its members, which was read as "all are heard". One lost SYN, or a pause of 3 s, hid a restoration for the whole session.
See [the bug](bugs/caller-takes-the-old-cell-beside-its-restoration.md).

## Whom to greet

| option | verdict |
|---|---|
| The cell says which *machines* it hears, and not which names | Still its word. An IP address can be moved as a name can. |
| Greet every server in the list | Eighty handshakes for each of a region's million logins, where there was one. Not built. |
| A cheap question in the clear, at a port that speaks TLS | Still eighty connections, and 0.8's servers would not answer it. Not built. |
| **Greet every server, but only three of the proxies that the cell says are running** | Chosen. At first it was nine if the cell knew any by a name: see [the storm](#a-storm-of-logins). A site's addresses are usually moved together, and then any sample finds it. |

## How long to wait

No rule is both safe and quick beside a silent server, so what is known of it decides. [The package's README](../internal/core/dial/README.md#how-long-an-address-has) has the table.
The long wait is 3.5 s from when the caller *began*. Counted from each greeting, two hung servers that were dialled first would make it 5.5 s.

| for a server that the cell has lost, and that takes no connection | verdict |
|---|---|
| 25 ms, as before | One lost SYN, or a round trip of 30 ms, hides a restoration. |
| Over a second, for TCP's own repeat | Every command pays that beside every dead machine. |
| **0.25 s, with a second SYN of our own after 0.1 s** | Chosen. |

A frozen proxy takes connections, and would have cost every new caller 3.5 s where it cost one. So each server now greets those that its cell has lost, and says which have left it waiting for 3.5 s.
That goes in `reached_replicas`, which 0.8's callers already read in that sense. It is the cell's word, but it only shortens a wait for a server that the caller has itself found silent.

## Afterwards

A session that has begun cannot be taken back, but it can be ended. The lookout greets silent servers at pauses that grow by half from 2 s, so a restoration is found within about as long again as the session has lasted.
A fixed pause of a minute would have sent a proxy that returns 17,000 handshakes a second from a million clients. At the cap of 10 to 20 minutes it is 1,100.
At the cap it also goes round all the addresses, since a name may be moved long after it has answered.

A client could tell the old cell what it has found, and so end everybody's sessions. But then any client could halt a cell. The replicas look for themselves instead, at their members' names.

## What it costs

In the scenarios of `internal/core/dial/testdata`, which are simulated:

| a new caller | before | now |
|---|---|---|
| handshakes, given eighty proxies | 1 | 3 |
| given five replicas | 1 | 5 |
| beside a dark machine that the cell has lost | 0.04 s | 0.27 s |
| beside a frozen proxy that the cell has found so | 1.04 s | 0.04 s |
| beside a dark or frozen server that the cell does not list, or has yet to miss | 0 to 2.1 s | 3.5 s |
| whose servers each take 2 s to answer | 2.1 s | 2.3 s |
| with a round trip of 1.1 s | 3.4 s | 3.4 s; it was [5.2 s](bugs/far-callers-roll-call-doubles-its-login.md) |

A firewall that drops a caller's packets to some of its addresses costs it 3.5 s at each login. A session that reconnects greets nobody more. The client's own work for a login among eighty proxies rose from about 0.15 to 0.3 ms (`BenchmarkLogin`, on a crowded machine).

## A storm of logins

An independent test opened 2,000 sessions at once in TLS, through twelve proxies. The clients were one process, on the same four cores as the servers, of a crowded machine. Two runs of each:

| the client | last login, by IP address | servers' CPU | last login, by name | servers' CPU | connections for each login, by name |
|---|---|---|---|---|---|
| 0.8 | 1.9, 2.2 s | 4.2 s | 2.4, 2.5 s | 4.7, 4.9 s | 1.5 |
| nine of a named fleet | 4.6, 5.0 s | 8.9, 9.3 s | 14.2, 20.0 s | 24, 31 s | 10 |
| now | 4.6, 4.8 s | 8.4, 9.2 s | 4.9, 6.2 s | 9.2, 10.4 s | 3.2 |

| option | verdict |
|---|---|
| Greet three of any fleet of over nine | As cheap, but one moved name of twelve would be found a quarter of the time, and not three quarters. Not built. |
| Share greetings among a process's clients | It would win this test, and do nothing for a fleet of one client to a process. Not built. |
| **A named proxy says where it listens** | Chosen. A name that leads the caller there is as good as an IP address. One that leads elsewhere is greeted first, so one moved name of forty is now always found. |

A name is not dialled while it is being looked up, or a starved caller would greet nine before it knew better. Behind NAT, and with servers of 0.8, it is still nine. So it is for names with both families of addresses.
A login still costs the servers twice what it did. That is the two further handshakes, which resume but still exchange keys, and it was kept for the sake of the sample.

**Existing sessions** lost nothing. Two hundred of them, with leases of 3 s, each wrote once a second through the storm by name. None left the safe state in eight runs, two of which had the client that greeted nine.
Under another principal than the storm's, their slowest write took 18 to 39 ms. Under the storm's own, a write (which its ACL refused) waited for about as long as the storm lasted: 1.8 s with 0.8's client, 5.0 and 5.7 s now, and 16 s with nine.
The likely cause is that a principal's calls share one queue at the master. That was not confirmed.

## Wrong steps

- The sample was first drawn without regard to the handshakes that were open. A caller that had met two hung proxies then greeted two more, and waited a second longer.
- A new proxy gave a silent server a whole second after the rounds of its vote had already given it two. It joined 3 s after an outage, where its tests allow 2.5.
- A hang-up ended the wait for a server. But a restoration is crowded just when a fleet moves to it, so one that says so is asked again.
- Ending the agent's own session was not enough. Its callers' sessions use a route that stands while it has none.

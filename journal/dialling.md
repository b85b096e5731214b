# One dialler

## The problem

The Go client, a new proxy and the Python client each dialled in a way of their own, and the simulator ran none of them.
Servers that stayed hung after an outage cost a Go client up to 26 s, and sometimes its session. Far clients threw handshakes away, and searches stalled at one server.
Each earlier cure had [made storms of reconnections worse](bugs/hung-servers-outlasted-sessions-after-an-outage.md), because a hung server and a crowded one look alike.

## The decision

The old client began a handshake by giving up the last. `dial.Dialer` begins them at about the same times, and gives none up for 20 s. So a slow server's answer still counts, and a frozen one
that wakes finds a hello waiting. Nothing has to tell the two apart. The old bugs are [scenarios](../internal/core/dial/testdata/scenarios.txt), which Go and Python both run.

| question | chosen | rejected |
|---|---|---|
| What does a crowded server's hang-up mean? | Double all waits | To count only open handshakes: see "What failed" |
| When does a client hang up on a silent proxy? | Once it has another connection, or after 4.5 to 9 s | After 1.2 s, as before: a starved cell's clients then all need handshakes |
| How is a host name dialled? | The core looks it up when its turn comes, and ranks each server | A second race inside the TCP dialer, which the first could not see |
| What becomes of the first connection in a vote? | It is kept for 3 s, and used | To dial again, as Python did |
| Where does a vote begin? | At a random place; without a master, at one server a round and then more | At the head of the list, nine at once, for the whole fleet |
| When does a client leave its zone? | When no proxy there is ready | By load: a small cell would then ignore zones for no gain. Not built. |
| How does it get home? | By its first `Welcome`, or else at the balancer's pace | Only by the latter: eleven minutes for a million clients at 1,000 a second, by arithmetic |

## What failed

- **The first form made storms worse** (`9d11b6a4`). Its wait grew with the handshakes that were open, but a crowded server hangs up, so few ever were. It lost 2,136 sessions of 2,500 where the old client lost 823, with 83,000 handshakes against 55,000.
  After a freeze of 30 s it lost 1,797 and 2,000 of 2,000, against 1,365. One other run of it saw no storm at all.
- Waits that grew by a second with each hang-up (`a6c3074d`) halved the handshakes, and still lost 1,611.
- Those runs had a mistake that showed the real cause. The clients had an administrator's certificate, so they were all at replicas, and killing the proxies touched none of them. The storm came only from late pongs, for which
  they hung up. A Go client now keeps its connection until it has another (`e67198cb`). It is the row "at replicas" below.
- The server that had been left went last, after the replicas. So clients went round their load balancer, as a test on real processes showed.
- Any hang-up after 100 ms counted as a crowd, so far relays and refused certificates did too. It now takes half a second and two round trips.

## Storms

Three replicas and two proxies, in TLS, shared one core, and after the fault ran for only a share of each 100 ms. The clients had another core, and each then made one read. The servers were the same for both clients, those of `97234122`.
The machine was busy, so **a single row proves little**. Each cell has the sessions lost, the median and longest waits in seconds, and the handshakes in thousands.

| fault | clients | share | old | new, a session waits up to 8 s | **up to 4 s, as kept** | up to 2 s |
|---|---|---|---|---|---|---|
| both proxies restart | 1,500 | 0.3 | 0; 16.3, 17.6; 14.7 | 0; 8.5, 22.1; 8.1 | 0; 3.9, 6.4; 4.2 | |
| | 1,500 | 0.3 | 0; 15.5, 21.0; 14.8 | 0; 15.3, 30.0; 10.7 | 0; 8.1, 16.7; 7.9 | |
| | 1,500 | 0.2 | 0; 23.8, 30.7; 18.5 | 0; 21.5, 29.5; 14.3 | 0; 6.5, 23.4; 10.8 | 0; 28.7, 34.9; 24.8 |
| all are frozen for 30 s | 1,500 | 0.5 | 0; 9.6, 11.2; 24.4 | 0; 10.8, 16.9; 22.8 | | |
| for 41 s | 1,500 | 0.5 | 0; 9.1, 10.4; 26.0 | 58; 12.8; 27.6 | 0; 10.1, 13.5; 26.7 | 0; 11.0, 13.8; 27.1 |
| at replicas, which are only starved | 2,500 | 0.2 | 1,178; 1.5, 77; 51.1 | 0; 3.6, 6.0; 2.4 | | |
| at proxies, likewise, reading once a second for 25 s | 1,500 | 0.3 | no handshake | no handshake | | |

The last two columns ran some minutes after the others, and also have the narrower sign of a crowd. The first new one is `1cabb4f6` or just before it.
A client with no session still waits up to 8 s. That is by arithmetic, for 14,500 logins at each proxy, and was not measured.

Storms of Python clients, and storms in the clear, were not measured.

## What it costs

- **After a freeze of every server, the last client was 3 s later than before.** So a session has that much less to spare if a starved cell thaws near the end of its grace period.
  Shorter waits did not help. We suspect the handshakes that each client has open at the thaw, of which servers finish several, but did not show it.
- A client has up to eleven handshakes open beside hung servers, where it had two, and up to 22 sockets beside silent ones.
- With 80 addresses a login takes the core 77 µs and 22 KB of garbage if they name the cell's id, and 119 µs and 27 KB if not (`BenchmarkLogin`). The old dialler's cost was not measured. At rest a client keeps six proxies and the members.
- A client that names a zone, and is given every zone's proxies, makes a second handshake two times in three.
- For up to 9 s a Go client with no other server still sends on its silent connection, so more changes that time out have an unknown outcome.
- The Python client still hangs up on a silent proxy before it has another connection.
- Several crowded servers keep a new client from one that is well. We tried sparing it the pause after its first five hang-ups, in the scenarios' simulation with 200 seeds.
  Beside five crowded servers it was then always served within 5 s, where 109 had been. But with all servers crowded it made 6.1 handshakes in those 5 s, and not 3.4.
  More handshakes are what lost sessions in the storms above, so it was dropped, without a run on real servers.

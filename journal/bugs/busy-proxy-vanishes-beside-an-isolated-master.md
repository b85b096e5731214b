# A call waits 6 s when a busy proxy vanishes beside an isolated master

This is open.

**Found by** the recorded check of clients' requests, on the real programs.

**How it showed.** The only live proxy was short of CPU, and said that it was busy. The master was cut off from the other replicas, but not from the clients. Under a second later the proxy's machine vanished.
Six calls in two runs, in Go and Python, waited 5.9 to 6.1 s, and P10 allows 5. With a proxy that had not been busy, the longest wait was 2.2 s.

**Cause.** A session that has been told of an overload waits about 4 s before it searches, and then takes any server, with a master or without. If it draws the former master,
it still counts itself overloaded, and so waits 1.9 s before it pings. Only the pong tells it to look further.

**Test.** `TestKnownIssueBusyProxyVanishesBesideAnIsolatedMaster` runs a real session and a real dialler, in Go. With five replicas, 31 of 200 seeds wait over 5 s, and the longest 6.1 s.

## What was tried

Two fixes of a few lines were built in Go, and run against that test's model. Neither was run on the real programs, or built in Python.

- **Ping at once.** The first frame on a connection that a late search has made carries a routine ping.
- **Pass over one.** A late search refuses the first server that has no master.

Both bring the longest wait down to 4.2 s. But a client cannot tell an isolated master from a cell that is starved and has no master at all, where every server answers alike.
These are the dials, and then the handshakes, of each client in such an outage:

| outage, s | as it is | ping at once | pass over one |
|---|---|---|---|
| 4.5 or 5.5 | 1; 1 | 3; 2 | 2; 2 |
| 6.5 or 7.5 | 3; 2 | 5; 3 | 4; 3 |
| 10 | 6; 3 | 8; 4 | 7; 4 |

So each adds a handshake for every client that was told of an overload, which doubles them in a short outage, just when the servers have least time.
[Storms](../runs/storms-and-hung-servers.md) have lost sessions to added handshakes before, and this bug costs only a second. Both were dropped.

Any fix in the client must greet a second server sooner. One that adds no handshake would have to tell the two cases apart before the first, as by a probe that a server with no master does not answer. That was not tried.

# A Dial waits at each narrow replica in turn

This bug is open. It costs only time.

## How it showed

In a cell of five under load, the link into the master narrowed to 64 kbit/s, and then that into [its successor](second-narrow-master-stayed.md) to 1 Mbit/s. Each had 800 ms of queue.
A Go `Dial` that was given the replicas' addresses took 5 to 7 s in 5 of 51 trials. Most ended seconds after a sound master had taken over.

## Cause

Twenty more trials ran with a client that logged each step. In one, two `Dial`s took 6.6 and 7.0 s, in the same way. This is the longer:

| until, in seconds | where | what happened |
|---|---|---|
| 1.5 | the three sound replicas | Each said that it was cut off, since the master's link was narrow, and the client left it. |
| 3.3 | the replica at 1 Mbit/s | The connection and the hello took 1.7 s. Meanwhile, at about 1.9 s, a sound master took over. |
| 5.9 | the same | The `Open` waited. A pong came, with no advice to leave, and that advice came only 1.7 s later. |
| 6.9 | the replica at 64 kbit/s | The attempt timed out. |
| 7.0 | a sound replica | A new round began, and the session opened. |

Three rules add up to this.

1. No address is tried again until the round is over.
2. An address that is slow to connect loses the race, and goes to the back of the round. So the narrow replicas tend to come last, where they have no rival.
3. Only a session that is open searches for another server while it waits. One that is opening stays while its pings are answered, until it is told to leave.

Independent testing also saw a `Dial` of 5.3 s with a single narrow link. That was not traced, and nor was the Python client tried.

## Fixes that were considered

None was built.

- To begin a new round on leaving a server would let near servers with no master win every race. A far one that alone had a master would never be reached.
- To pass over a server whose `Welcome` says that it has no master would have saved 2.6 s above. But a server also says that when its master is only late, so under overload a client might open nowhere.
- An opening session could search as an open one does, and keep its connection meanwhile. That is the likely cure. But a fleet that starts in an outage would make more handshakes,
  so it must first be measured in [a storm of reconnections](hung-servers-outlasted-sessions-after-an-outage.md).

## Test

`TestKnownIssueDialWaitsAtEachNarrowReplicaInTurn` is expected to fail. It runs the client on a fake clock, against scripted replicas with about these times, and takes 6.2 s to open a session.

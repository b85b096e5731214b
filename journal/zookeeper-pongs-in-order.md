# ZooKeeper's pings wait their turn

**The problem.** A pong overtook slow replies, and went unasked to a client that was not being read. Rust's libraries match answers only by their order, so they mistook their replies.
Four fixes ([1](bugs/presumed-ping-got-a-pong.md), [2](bugs/first-ping-was-not-read.md), [3](bugs/late-reading-made-a-ping-seem-early.md), [4](bugs/ping-by-a-timer-earned-a-pong-out-of-turn.md)) guessed the library from the timing of its pings.
The last showed that no guess serves all, and left two wrong answers open.

## Decision

A ping is a request in the connection's queue, as in ZooKeeper. It renews the session when it is read, and is answered in its turn.
The guesses, the presumed pongs, reading past the window and peeking into the socket are gone.

A client that the server has stopped reading needed a new rule, since its pings cannot renew it and nothing may be sent to find out whether it lives. `model/zookeeper.pml` has it, with `UNREAD`.

| rule for an unread client | result |
|---|---|
| It counts as silent | `UnreadIsSilent` fails: a live one is hung up on with a second of its lease left. |
| One renewal for each packet that it is sent | Not built. With nothing to send it is the same. A busy kazoo resets its timer when it sends, so it stays until that hang-up. |
| Renew for as long as it is unread | `RenewForEver` fails. A killed process's kernel goes on answering while it has bytes to send. |
| Renew while it may believe in its connection, and then stop | `NoHangUp` fails, for kazoo again. |
| **Renew for that long, and then hang up** | A live client has three quarters of a timeout and 2 s to reconnect. A dead one lasts up to two thirds of a timeout and a second longer than a silent one. |

## What it costs

Three replicas and a proxy ran on three cores. Twenty clients of each kind had their pings spread evenly, and all wrote at once, each to its own node. The figures are disconnections in 60 writes, over three rounds.

| the writes waited for | Java 3.8, 4 s | kazoo 2.8, 4 s | either, 8 s | all of these at `1c4515cb` |
|---|---|---|---|---|
| a killed master's successor: under 70 ms | 0 | 0 | 0 | 0 |
| a cacher that froze just after its renewal: 2.2 s | 38 | 13 | 0 | 0 |
| a cacher that froze at a random time: 0.7 to 1.5 s (100 writes) | 2 | 0 | 0 | 0 |
| a successor, and an earlier dead cacher of those nodes: 2.3 s (40 writes) | 29 | 27 | 0 | 0 |

No session was lost. We had expected a plain failover to cost more, but pongs already waited for the master.
In a restored cell, kazoo with one held `create`, or 3,000, was suspended after 2.4 s and was back within 0.2 s, in the same session.

We looked for a way to cost less and keep the order, and built none of these:

| way | why not |
|---|---|
| Send an event with an error in its header | It [kept Java, C and kazoo 2.8 connected](bugs/ping-by-a-timer-earned-a-pong-out-of-turn.md). But Go's library ignores that field and gives every event to the program, so it would be a false event. |
| Hold each idle pong until the next packet, so that a write begins with the whole of Java's patience | kazoo leaves if it has no pong by its next ping. To tell them apart is to guess again. |
| Answer the slow write with `OperationTimeout` | It would take effect after its caller had been told that it failed. |
| Grant no timeout under 8 s | Every dead leader would stay twice as long, to spare programs that share nodes with Bastion's cachers. |

A frozen client whose slow replies still flow [keeps its session](bugs/frozen-client-with-a-backlog-keeps-its-session.md), as before. A prototype seemed to end that, but only because the test sent no replies.

## The simulator

Its clients now keep pings in their queue of requests, and the port fails a seed that sends more answers than it has read packets.
Its faults are unchanged: now and then a server reads nothing of a connection for up to 8 s. No server can keep that client without an unasked packet, and of 400 seeds 21 disconnected one so.
Where only masters fail, a disconnection is allowed only if the client's oldest unanswered packet is unread, or was read late and under a third of the timeout ago. There the session must survive too, which was not checked before.
That still excused a server that hung up just after a late reading. So the client must also have given up by itself, after two thirds of its timeout. With such a server put in, 40 seeds passed before, and four fail now.

**Seed 85600676** was the checker's fault. A sole master's clock stopped twice, which lengthened its leases, and the ledger did not know.
It now adds such a stop, if no term began meanwhile. So that this cannot be looser than the truth, a session that expires before the ledger's time fails the seed.
That check at once showed the old ledger to be loose: in seed 80000094 it had counted a lease from when a paused master let the answer out, 5.5 s after it was granted.
A lease now counts from when the master took the KeepAlive, or from a failover.

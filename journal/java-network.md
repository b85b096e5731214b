# Java's own connections

## The problem

Independent tests of release 0.8 found eleven ways in which a Java leader, standby or member failed where Go's did not. They had one root.
The library left names, connections and threads to `java.net.http`, and each call repeated itself, on a thread and a connection of its own.

## Options

Only the last was built, so the others have no numbers.

| option | |
|---|---|
| Keep `HttpClient`, with IP addresses in its URIs and a limit on calls | On Java 17 it cannot be closed, its pool cannot be emptied, and it never pings. |
| OkHttp or Netty | The library would have its first dependency, and the build uses a JDK alone. |
| Own HTTP/1.1, with waits cut into polls of 3 s | Each waiting call still has a connection. A server has memory for as few as 533 of those, and a move costs a handshake for each. |
| The frames of Go's client | It would be a third copy of the session's core. |
| **Own HTTP/2, on one thread with a selector** | Chosen. A ping says whether a connection is alive, however long its calls wait, and servers of 0.8 answer it. It is about 500 lines, since a client can refuse HPACK's dynamic table. |

A balancer that speaks only HTTP/1.1 worked with 0.8, so there is a small HTTP/1.1 too. It is used where the preface is answered with anything but settings.

## The rules

- **A connection** that owes a word for 1 s and two round trips is silent. It is kept for 10 s, since it may be only slow, but its calls go elsewhere too. A second connection may be made beside it, and no third.
- **Renewals** have their own connections, and need no new thread or look-up.
- **A call** is repeated freely when its connection fails or falls silent, since that makes no work for a live server. A repeat of a late or refused call comes out of one budget.
- **A call that waits** keeps to the server that renews the session, which is known to be of use.
- **`Open`** is the one call with no ticket. The cell makes a session for each, and changing that would change its stored state.
  So it is repeated only at a server that has just said that it has a master, and a second session is closed when its answer comes. One whose answer is lost expires after its lease.
- **The revision seen** travels in the header `Bastion-Seen`. An answer gives the highest that its process has seen, which is simpler than the call's own and as true.
  A server checks a call with no session by a greeting of its own proxy. An agent does not, since that would cost a round trip for each cached read. Its own client shares its callers' revisions instead.

## Measured

Once each, on four cores of a crowded machine, in TLS with three replicas unless it says otherwise.

| | 0.8's library | this |
|---|---|---|
| writes a second, from 64 threads | 4,300 to 6,000 | 5,700 to 6,800 |
| the same, from one | 660 to 800 | 560 to 800 |
| descriptors of 800 writers after a stall of 4 s | over 4,000, in the test that found it | 20 |
| 3,000 watches at servers of 0.8, as each replica is frozen in turn | not run | all told within 3.1 s, of which the write took 2.5 |
| five steps of the wall clock by 100 s, with one replica in the clear | the leader steps down | it does not, and it stops 1.2 s after a step if the cell is frozen |
| a lease of 3 s, with round trips of 0.8 s and no agent | safe for 30 s | safe for 30 s |

## What went wrong

The first run of torture had 21 violations. Its bridge made a crash by a `shutdown` with no time, and later called `close`, which did nothing only because of a bug that is now fixed.
So crashed sessions were closed in good order, with no lock-delay and no close in the record. The bridge now tells the cell nothing of a session that has ended.
The same seed then had none, in 38,923 operations and 15 trials of slow links through agents. No session expired, and the longest wait was 2.7 s.

# Renewals that overtook one another

A gateway makes a connection to a proxy for each `KeepAlive` call. A proxy renewed only the connection with the session's newest stamp. Java repeats a late call after 1 s, and at most after 2 s.
So where a renewal took over 2 s, every answer went to nobody, and the client gave up a session that the master was renewing. [An independent check](runs/check-of-java-agent-and-mirror.md#slow-links) found it.

## Options

| option | verdict |
|---|---|
| Repeat less often | It only moves the edge, and slows the way past a hung server. |
| One connection for each session in a gateway | A repeat would wait behind a stuck connection, which is what it is for. It does not help between an agent and a proxy's own gateway, whose clocks differ. |
| Answer every connection of a session | Invalidations go only to the current one, so the rules of caching would need a new argument. |
| **Answer a connection that says it wants only the session lease** | Chosen. It gets the answers to its own stamps and no other, so a lease is still counted from the sending of the request that was answered. |

A proxy of 0.7 ignores the flag, and behaves as before. The search costs nothing unless the current connection did not ask for that renewal.

## Figures

Three replicas behind relays that delay each way, one proxy, and four Java clients for each route, which write without a pause. All shared two cores of a machine whose load was about 60. Before and after ran alternately.

| round trip, lease | route | sessions lost before | after | longest write before | after |
|---|---|---|---|---|---|
| 1.2 s, 12 s; three runs | a proxy | 12 of 12 | 0 | 7.2 s | 4.1 s |
| | an agent beside that proxy | 12 of 12 | 0 | 7.2 s | 4.1 s |
| | an agent that calls the replicas | 0 | 0 | 5.0 to 5.1 s | 5.0 to 6.4 s |
| 0.8 s, 3 s; one run | any | 0 | 0 | 2.7 s | 2.7 s |
| 0.4 s, 3 s; three runs | any | 0 | 0 | 1.8 s | 1.8 s |

The two runs with 6.4 s were not traced. The guess is that the agent had taken a follower.

**The guess that this explained all that torture had shown is not confirmed.** At 0.4 s a renewal takes under 2 s, so Java's growing patience got past it. `torture --seed 3 --trials slow_links --java --agent` needs more than these two cores, and did not tell the two apart:

| program | runs |
|---|---|
| before | One of 1 min and one of 150 s passed, with longest waits of 2.5 and 2.8 s. One of 150 s had 28 violations, while the machine stalled for 13 s. |
| after | Two of 150 s passed, with longest waits of 4.9 and 3.1 s. In the first, a stall excused one wait or loss. |
| each | One more lost a session before any fault, at a load of about 145. |

## What remains

Each call with a session costs an agent a new connection, and Java has one renewal under way at a time. So a lease must outlast two calls. With a lease of 3 s, an agent that called the replicas was safe for 60 to 100% of the time at a round trip of 0.4 s, and for 9% at 0.8 s, before and after.
Sending the first frame with the hello would save a round trip. It was not tried.

A cell that was founded with these relays already slow had no master for over 80 s in two starts of four, one with each program.

## Votes that were always split

With round trips of 0.4 and 0.6 s from the start, seven new cells of eight had no master in 30 s, and as many of `1c4515cb`'s. Replicas that start together know no round trip yet, so their turns are 20 ms apart and all campaign at once.
Each then tries again after the same three round trips and a random 0.1 s, which is too little to part them. Now a candidate whose vote has failed before also waits for its turn, by a round trip for each voter before it. An ordinary failover does not reach that.
Eight cells of eight then took a write in 10 to 19 s, and a simulated one has a master after 19 round trips.

At 1.4 s the votes are no longer split, but each master gives up before it serves. We infer that its first commit outlasts `stepDownTimeout`, which has no term for the round trip. That is bug 61.

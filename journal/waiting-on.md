# Waiting on past the grace period

## The problem

A master may be back in the last second of the grace period, and a proxy of one core then needs 10 to 20 s for its 16,000 handshakes. [No speed is enough](bugs/power-cut-within-the-grace-period-lost-sessions.md).
But that master keeps the sessions for a lease and a grace period, so it is only the clients that must not give up.

## When a client waits on

| option | verdict |
|---|---|
| Always | Rejected. A program that counts on an expiry after 57 s with a dead cell would wait for 114. |
| When a server tells it to, in a frame | Rejected. The clients that need it are those with no handshake. The model's `NeedsHandshake` fails. |
| Whenever a server takes a connection | Rejected. A frozen server's kernel does, and so does a relay with nothing behind it. |
| On a TLS alert, an answer with a master, or a hello that waits a second at a server that was unreachable | Built first. It lost 3 and 30 sessions of 16,000, below. Starved clients saw their handshakes fail before their timers could say that those had waited. |
| **The same, but any connection to such a server counts** | **Chosen.** It lost 16 more, whose process had stalled for 9 s and timed the connection out. Such a connection now counts too. |

The alert is `internal_error`, which 0.8's servers already send to a hello that has waited too long, so no protocol changed. No sign is authenticated, and none need be: a false one only delays an expiry, within the bound.
The bound is one more lease and grace period, which is the master's own. One more lease alone fails in the model.

The price of the chosen rule is that servers which return with no master also put off the expiry.

## Runs

All had 16,000 idle clients in TLS on two cores, a proxy on one, and three replicas on another, on a busy machine. Each row is one run. "Pinned" clients could use only the proxy.

| clients | master after | lost | last back after | handshakes answered |
|---|---|---|---|---|
| 0.8, with its servers | 36 s | 11,260 | | |
| 0.8, with the new servers | 37 s | 5,784 | | |
| first rule | 36 s | 0 | 48 s | |
| first rule | 42.7 s | 0 | 64 s | |
| first rule, pinned, before answered handshakes kept their places | 13 s | 0 | 34 s | 23,236 |
| the same, after | 13 s | 0 | 31 s, and all but three by 28 s | 18,345 |
| first rule, pinned | 41.8 s | 3 | 63 s | 19,462 |
| first rule, pinned | 44.6 s | 30 | 66 s | 18,285 |
| any connection counts, pinned | 44.7 s | 16 | 63 s | 18,508 |
| as it stands, pinned | 44.7 s | 0 | 60 s | 17,084 |

We guessed that second handshakes were most of the waste. Counts at the proxy showed that about 6,400 of 7,200 were answered handshakes, evicted as stalled after 2 s.

## Left

- From 7 to 22% more handshakes are answered than there are clients. A client still begins a second beside one that has waited a second, since it cannot tell a crowded server from a hung one.
- A client that gets no CPU, or no packet through, between the servers' return and the end of its lease and grace period has no sign.
- Python's client never resumes a TLS session, so it has no ticket to keep.
- Clients dial refusing servers up to three times less often, but silent ones as before, every 2 s.
- The main job on separate machines has not been run.

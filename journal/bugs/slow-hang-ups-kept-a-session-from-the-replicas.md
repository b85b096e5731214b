# Proxies that hung up slowly kept a session from the replicas

**Found by** [a review of dialling](../runs/review-of-dialling-and-overload.md).

**How it showed.** Relays before dead proxies hung up on hellos, one of them after 0.7 s. A session took up to 14 s to try a replica, or 7 s with a lease of 3 s.

**Cause.** Such a hang-up looks like a crowded server's, so each doubled the pause. But each counted as only one of the four misses after which the replicas come first.

**Fix.** Until a replica has been tried it counts as two, as a stalled handshake does. That is so in Go and Python. The pauses are unchanged.

**Test.** The shared scenario "eighty relays that hang up…" and the next two. They now allow 5 s, and 3.5 s with the short lease.

**Cost.** If proxies really are crowded, a session's first hello to a replica is its third, where it was its fifth.
To measure that, six proxies were restarted under 2,500 clients in TLS, while all servers shared 35% of one core. No run lost a session, but the fix may put more in jeopardy for a few seconds.
The machine was very busy, and runs differed widely:

| client | most sessions in jeopardy, in each run |
|---|---|
| before | 0, 0, 17, 23, 39, 57, 130, 220, 2,500 |
| with only [probes](many-hung-servers-were-greeted-in-turn.md), of which three later runs counted 0 to 279 | 0, 408, 1,344, 1,347 |
| with only this fix | 0, 135, 359, 556 |
| with both | 72, 259 |
| with both, and [a third](client-with-one-socket-waited-at-a-hung-server.md), as kept | 46, 59, 195, 282, 330 |

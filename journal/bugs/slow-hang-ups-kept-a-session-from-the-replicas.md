# Proxies that hung up slowly kept a session from the replicas

**Found by** [a review of dialling](../runs/review-of-dialling-and-overload.md).

**How it showed.** Relays before dead proxies hung up on hellos, one of them after 0.7 s. A session took up to 14 s to try a replica, or 7 s with a lease of 3 s.

**Cause.** Such a hang-up looks like a crowded server's, so each doubled the pause. But each counted as only one of the four misses after which the replicas come first.

**Fix.** Until a replica has been tried it counts as two, as a stalled handshake does. That is so in Go and Python. The pauses are unchanged.

**Test.** The shared scenario "eighty relays that hang up…" and the next two. They now allow 5 s, and 3.5 s with the short lease.

**Cost.** If proxies really are crowded, a session's first hello to a replica is its third, where it was its fifth.

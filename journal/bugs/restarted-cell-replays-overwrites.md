# A restarted cell replayed overwrites for over 5 s

**Found by** an independent test under overload.

**How it showed.** Clients overwrote 500 small files for 28 s, and then every replica's process was restarted. A write waited 9.8 s,
and five of five sessions with a lease of 3 s and a grace period of 5 s were lost.

**Cause.** The store flushes itself by bytes saved, and the node asked for a flush only every 30 s. Overwrites save few bytes,
so a start had up to 30 s of heavy writes to apply.

**Fix.** The node also asks for a flush after each 250,000 operations that it applies (`flushEveryOps`). In one run of the same case
a write then waited 0.8 s, and no session was lost. Counting revisions was tried first and failed (7.4 s): a transaction takes
one revision however many operations it has.

**Test.** `TestStoreIsFlushedAfterManyOverwrites`.

**Cost.** One more flush for each 250,000 operations. Its effect on throughput was not measured.

**Still open.** A follower that was down must still apply all that it missed before it counts towards a majority.

# A session expired while its KeepAlive waited for a roster

**Found by** the simulator's seed 196, once a change to the timing of entries had changed what that seed does.

**How it showed.** A master was paused twice, for longer in all than a lease and its grace period. A KeepAlive reached it in between, while its log was slow. When it woke it expired that session.

**Cause.** The KeepAlive was held until the log had a roster that allowed its proxy. The sweep allowed for KeepAlives that wait for a shard, but not for those. A stall puts expiry off only to the end of the grace period.

**Fix.** The sweep goes only as far as the oldest held KeepAlive: `master.keepAlivesHeldSince`.

**Test.** `TestKeepAliveThatWaitsForARosterKeepsItsSessionThroughALongPause`.

**Cost.** While a roster is slow to commit, expiries may be up to 250 ms later.

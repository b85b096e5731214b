# An evicted session stayed in queues

**Found by** an independent test of locks.

**How it showed.** A session that waited for 1,000 locks stayed in 488 queues after its eviction.

**Cause.** An entry withdraws one step's worth of claims, and the master made only one.

**Fix.** An eviction is not answered until the session waits in no queue. The request is repeated until then, and each repeat takes a step. No entry changes its meaning.

**Test.** `TestEvictedSessionLeavesEveryQueue`.

**Cost.** `evict` takes one more round for each 512 claims.

# A large close that was fenced left a session that never ended

**Found by** an independent test of changes that no review had seen.

**How it showed.** A ZooKeeper session with over 64 KiB of ephemeral names was resumed during its close. It was never renewed again and never expired, so its nodes stayed until the master changed.

**Cause.** A large close that must invalidate more names begins afresh. That marked the session as expiring, though the log had not begun its end and could still refuse the close.

**Fix.** The mark is set only once the log has begun the end. An expiry sets it for itself.

**Test.** `TestALargeCloseThatIsFencedLeavesAnOrdinarySession`.

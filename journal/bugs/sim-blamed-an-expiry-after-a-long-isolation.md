# The simulator took a whole grace period out of reach for a lost session

The fault was the check's. The product is unchanged.

**Found by** a sweep of the simulator: seed 2852 failed L5. A sweep of the 708 seeds up to 10,000 in which only replicas and links fail added 6411 and 8033.

**How it showed.** In 2852 a session with a lease of 0.6 s and a grace period of 5 was last renewed at 1.23 s. Seven overlapping partitions parted the only proxy from the only replica from 1.30 s to 6.84 s,
and the replica was paused from 3.72 s to 7.11 s. It then expired the session, which it had kept for the lease and the whole grace period, as P6 and L5 ask.

**Cause.** The check assumes that a grace period outlasts the faults. One fault lasts 4 s at most, but they can overlap. Such a client used to have given up, which excused the expiry.
Since L6 it may wait on. The check had been taught that for [pauses](../master-logic.md#a-check-of-the-simulators-that-was-wrong), but not for partitions.

**Fix.** The time in which partitions part every proxy from every replica counts with the master's pauses, and once where they overlap. The rest is as it was: it must come to a whole grace period, after the lease,
in that master's term, and with no KeepAlive in between. It is measured from the faults and not from what the proxies did, so one that is slow to reconnect, or misses a tunnel, excuses nothing.
A first version ended that time when a replica was added, though no proxy could have learned of it. Seed 6411 showed that.

**Test.** `TestSeedsThatHaveFailed` has the three seeds, and `TestOnlyAWholeGracePeriodOutOfReachExcusesAnExpiry` the bounds. With [the held KeepAlive](held-keepalive-after-a-pause.md) put back, seed 196 still fails.

**Cost.** With no excuse at all, six of those 708 seeds fail. Pauses excused three, and now all are.

**What is left.** With `lease.Lagged` made to do nothing, the same six fail with no excuse, and no other. So these seeds do not catch that mutant, with or without the excuse. The script `stall_short` does.
Of the 1,471 such seeds up to 20,000, one still fails, as it did before: 17032. Its session expired 6.7 s after its lease, of which the whole cell was paused for 5.5 s, but two handovers lay between the pauses
and the excuse counts only within one term. L5 allows that expiry. Whether a KeepAlive reached a master in between was not checked.

# The hung sender of a restarted snapshot was kept for 8 s

**Found by** an independent test of [the fix for narrow links](snapshot-fills-a-narrow-link.md#the-transfer-now-ends), which had caused it.

**How it showed.** A follower's snapshot started again twice, and then its sender hung, with another replica. A write waited 10 to 12 s, against 1.5 s before that fix.

**Cause.** Each restart doubled the lag that a sender is allowed. That also applied to one that sent nothing, so the new master's snapshot was refused meanwhile.

**Fix.** A sender that has been silent for 2 s gives way, however often the transfer has started.

**Test.** `TestSilentSenderOfASnapshotGivesWayAsSoonAfterRestarts`.

**Cost.** On a link that stalls for over 2 s, a transfer can start again more than twice, if masters keep changing.

# Reports about leases that led to no change

**A dead holder keeps its lock while elections come less than a minute apart,** and each failover starts a lock-delay again. P6 requires the first:
a session keeps its locks through every failover's grace period. Renewals are not logged, so a new master cannot know that the last one did not renew the
session just before it died. Nor does anything tell it how much of a lock-delay had passed. Planned handovers start neither again.

**A proxy that answers heartbeats, but is too slow to pass on KeepAlives, earns its clients no grace period.** P6 gives one only where the master cannot reach
the proxy, and here the master sees what it would if the clients had died. A client leaves such a proxy while it has a sixth of its lease left.

**One tenant's watchers delayed another's by 22 s,** because all waited in one queue. Fan-outs have since come to take turns (`master/fanout.go`), and
the case that showed it, with 250,000 watches, now delays the other tenant by 0.3 s. `TestSmallFanoutDoesNotWaitForALargeOne` and
`TestLargeFanoutsDoNotDelayTheWatchersOfASmallOne` hold that.

**Two delays at full size were never traced:** up to 6 s for changes while 50,000 sessions expired, and 6.3 s for a write behind a silent cacher when the cache lease was 4 s.
Since then listings are sent as edits, which removes the suspected cause of the first, and the cache lease is 2.3 s.
An independent review measured both on four cores of an overloaded machine. In the main job at scale 0.1, with its three failovers, silent cachers held 22 changes for at most 2.35 s.
The scripts `cache_dead_cacher` and `failover_wait_often` hold that bound. While 50,000 of 56,000 sessions expired, the slowest change took 1.4 s. But changes took 3.9 s
earlier in that run, and a second run was too starved to open its sessions, so the first delay is not known to be gone.
It has no test of its own, because its suspected cause is CPU time, which the deterministic tests do not count. `TestExpiriesAreSpreadOverEntries` bounds the work in each entry.

# Shares and waits that stay open

Each was gone through again in the code. No fix was built for any of them, for the reasons given.

**An idle session keeps the memory of its peak.** The cell cannot know that a client has had a lane's result. If it dropped idle lanes by itself, a retry of a change that took effect would be
told `limit` by the lanes' bar, which is a wrong answer (P8). The design that would work: a client with no change in flight sends one that drops its lanes and raises the bar.
That takes a new kind of change, a cell version and both libraries, and is in the code that makes retries safe. The harm is only to the principal's own share.

**Greedy principals take session memory first.** [The argument](many-principals-exhaust-session-memory.md) that no rule closes this still holds.

**A tenant with five principals never rests.** The master sees exactly what five honest tenants would send. To make all of those rest [was tried before](../overload-loops.md#one-queue-one-limiter).
A smaller threshold than a quarter only changes the number. `TestKnownIssueTenantWithFivePrincipalsNeverRests` now shows it.

**Floods of small frames.** In TLS a frame must be read and decrypted to tell whether it is a KeepAlive, and that is much of its cost. To leave a principal's connections unread would cost an honest fleet its leases.
A limit for each connection is passed by opening more.

**A stranger that keeps connecting.** To evict the oldest handshake in place of the newest would pass the test. But then a fleet that logs in from one address would evict its own handshakes before they ended.

**A write's wait starts again under a master that has just restarted.** To keep declared waits in the state would tell such a master which names have stayed out of caches, but not how long ago the wait began.
It would need each master to log what is left as time passes, and a cell version. The wait is one more cache lease for each such master.

**Whether a watcher can be stuck.** [One run at full size](../region-machines.md) ended with 39 watchers behind. On three real replicas and three proxies, 1,200 sessions of two principals watched eight files that changed at different rates.
There were 135 rounds, each with a fault in the last second of its writes: one or two servers were killed or paused for up to 3 s, or the master was asked to hand over.
Every watcher had the last version within 2.4 s of the last write, and none ended. That is far below full size.

# Shares and waits that stay open

Each was gone through again in the code. No fix was built at the time, for the reasons given. [Some were built later](#attempts-that-were-built), and dropped.

**An idle session keeps the memory of its peak.** The cell cannot know that a client has had a lane's result. If it dropped idle lanes by itself, a retry of a change that took effect would be
told `limit` by the lanes' bar, which is a wrong answer (P8). The design that would work: a client with no change in flight sends one that drops its lanes and raises the bar.
That takes a new kind of change, a cell version and both libraries, and is in the code that makes retries safe. The harm is only to the principal's own share. [It was fixed later](../lanes.md#giving-lanes-back), with no change to the libraries.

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

## Attempts that were built

The loads ran on the real programs, on three cores that they shared with the cell, so the figures are noisy.

**Session memory.** We let a principal hold a third of what it leaves free, and not three times as much. The third greedy principal then got over half as much as the first.
But one alone got 22% of a pool, and `TestAMillionSessionsFitTheAdvisedReplicas` failed. Thousands of principals still exhausted the pool.

**Five principals.** They had 200 writes in flight each. These are a light writer's writes in 8 s. Beside the same load from one principal it made 2,550.

| rule | three runs |
|---|---|
| as it is: a principal with under a quarter of all does not rest | 602, 553, 735 |
| a 32nd in place of the quarter | 726, 823, 710 |
| that, and all heavy principals burst and rest together | 837, 908, 602 |

**Small frames.** A connection that had brought over 16 KiB in a second was read only in its principal's turns, as one with large frames is. That spares connections that only renew.
Beside 100 connections that fetched flat out, a light writer made 2,084 and 1,221 writes with it, and 1,739 and 1,823 without. Beside the hostile tenant's small changes it kept 6 and 10% of its writes with it, and 11 and 13% without.
Beside its requests for status it kept 8 and 4% with it, and 4 and 2% without. That is no gain for which to make busy clients' KeepAlives wait.

**A wall clock that goes back.** We judged dates by no earlier a time than the start of the holder's own certificate. That passed the known issue's test, which has one certificate.
By reading, it still refuses every caller whose certificate is newer than the server's. And a server would take up a certificate that is not yet valid, which all its callers refuse, where now it keeps its old one.

**A wall clock that jumps ahead.** We had the review of open connections disbelieve a clock by which the holder's own certificate has expired too. That passed the known issue's test.
But when both certificates have truly expired the connection then stays open, and `TestAConnectionThatHasPassedAReviewIsClosedWhenItsCertificateExpires` failed.

**A client that learns `revoked` from the cell** was not built. The list is not signed, so a stolen proxy could revoke every honest server in its clients' eyes, and keep them for itself. It needs a signed list, and a change to the protocol and both libraries.

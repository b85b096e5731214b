# Short-lived clients held up popular writes

**Found by** the recorded check, and an independent test of caches.

**How it showed.** Clients were sent on to a proxy, and closed there at once. Writes to names with 256 or more cachers then waited a cache lease, for nobody.

**Cause.** There were two. A renewal could reach the new proxy after the session's end, and was taken for a lease of an untracked cache. And if the close came before any KeepAlive, the master did not know that the session had moved, so it left the invalidation to the old proxy, which waited for the closed connection.

**Fix.** A proxy drops a renewal that comes after the end. The master counts a cacher's close by another link as a move, and so lists the cachers itself for a lease. Neither is a new rule: the model already loses any renewal, and either kind of invalidation is safe at any time.

**Test.** `TestRenewalAfterItsSessionsEndHoldsUpNoWrite` and `TestPopularWriteDoesNotWaitForACacherThatClosedAtAnotherProxy`.

**Cost.** None was seen.

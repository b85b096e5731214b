# A session's later claims kept passing one that was deferred

**Found by** [independent testing](../runs/testing-creating-claims.md) of the fix for [refused locks that had created their files](refused-lock-had-created-its-file.md).

**How it showed.** A session had 16,383 locks, and 48 callers that kept trying a busy one. With replicas 10 ms apart, a lock of a new file waited up to 2.3 s, and 9 were granted in 8 s.

**Cause.** The master defers such a claim while those ahead of it in the log could fill the session's limit. By the time that they had been applied, later ones were ahead of it.

**Fix.** The master numbers changes as they first reach the log's queue. While a claim is deferred for room, that session's claims with higher numbers are deferred too.
A claim waits only for older ones, so none waits for ever. Nothing changes in what an entry does. The same load then waited up to 67 ms, and 76 locks were granted.

**Test.** `TestClaimNearTheLimitIsNotDeferredAgainAndAgain` and `TestEveryClaimNearTheLimitIsAnswered`.

**Cost.** Near the limit, the session's other claims can take a few more rounds of the log. In that run it made 7,200 of them, where it had made 8,800. Each change in flight has 8 more bytes.

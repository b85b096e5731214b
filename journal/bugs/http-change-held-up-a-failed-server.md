# An HTTP change held up a server that had failed

**Found by** an independent test of [the fix that caused it](stopping-server-cut-off-http-changes.md).

**How it showed.** A cell of one that rebuilt its store was out for 9.1 s, not 2.2 s, while HTTP callers wrote.

**Cause.** The HTTP port waited for its changes at every stop, even after a failure, when nobody can answer them.

**Fix.** It waits for them only if the stop was asked for. After a failure every request has one second, as before.

**Test.** `TestAServerThatHasFailedDoesNotWaitForChanges`.

**Cost.** None.

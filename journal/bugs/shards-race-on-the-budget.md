# Shards read the budget of time without its lock

**Found by** an independent review of the design of `10c139ec`, by reading.

**Cause.** A reader took the cost of a deferred call to be the growth of the turn's pool, which it read without the lock while other shards wrote it.
That was a data race, and it charged a principal's turn for others' work.

**Fix.** Each reader counts what it has charged itself.

**Test.** `TestReadersTakeTheirDeferredCallsSideBySide`, under the race detector.

**Cost.** None.

# Review of shared watches, removals of interest, and revocation

An independent review attacked [the bounds on watches and interests](../watch-bounds.md) and, more briefly and by reading alone,
[revocation](../revocation.md). A poll is the read that a cache entry makes for its watches. A long poll is one that the master may hold.

## Reproduced and mended

The tests are in `internal/core/master/watch_test.go`. They run real sessions, a relay and a master in one process, and each failed before the mend.

| what happened | cause | mend |
|---|---|---|
| A client's watch was never told of an acknowledged write (P9), and a new watch never had its first event, while another client kept sending changes that failed to 130 other names that it watched. | The master holds a long poll while any change to its name is on its way, and that need never end. The held polls filled the one window. | Long polls have half the window. With each KeepAlive, those that are waiting for room become polls that are answered at once. |
| When 1,000 watches of one file began one after another during a slow write, 1,000 copies of it were sent at once. For a large file that is more than a proxy queues. | Each new watch cancelled the long poll, which freed its place in the window though the master still held it. | An abandoned poll keeps its place until it is answered. |
| An interest was left for good after a watch was closed during a slow deletion. | The entry was dropped and its interest removed. The master then resumed the cancelled poll, which committed the interest again. | The same: the entry is not dropped while the poll is in flight. |

## Tests that had become weaker

- `TestATicketMakesNobodyAServerOrAnOperator` tries more than it did, but took any error for a refusal, a timeout included. It again requires
  `PERMISSION`. Its check that an honest client resumes at every server had been lost, and is now `TestAClientResumesAtEveryServer`.
- The two tests that need very long leases keep their settings and assertions, and their build differs only in two checks of flags. But with
  `BASTION_BIN` they passed without running the given binary. They are now skipped in that case.

## What held

These were read, not run. We found no way for a watch to be told of an older state after a newer one, or of a state from before it began; for a late or repeated
removal to take a later entry's interest; or for a removal to go round the log for ever. Names in a removal need not be valid paths, and are only looked up.
The days of the ticket keys add up, and a handshake that spans a revocation counts as made under the old secret.

## Left

- While 64 of a client's long polls are held, its other watches may hear of a change only at its next KeepAlive, which by default is within 2 s.
- An application's read that is cancelled still frees its place at once, though its answer may be on the way.
- Not reproduced: whoever has an expired proxy's keys and can intercept a client's connections may be able to pose as a server to a client that holds an old
  ticket, and to keep renewing that ticket.
- With this mend, seed 948 of the simulator reports L5, and the other seeds up to 10,000 pass. The mend only changed the order of events. The fault "cell wakes before its
  proxies" strikes twice, and a client dials a paused proxy each time, 0.1 s and 0.16 s before it wakes. The simulator charges each dial its whole timeout of 1 s, so the client
  is silent for its whole lease of 2 s, and the master rightly expires it. A real kernel would accept the connection, and the proxy would answer on waking.
  The simulator has not been changed. Its model of such a dial should be.

# A late Save left a hole at every path

**Found by** a reading of the history's bounds.

**How it showed.** If over 262,144 events waited for one Save, as behind a stalled store, that replica's history lost them all, a quiet path's too. In a cell of one, or when every store stalled, `revert` and `get --at` then refused every earlier revision.

**Cause.** The state bounded the events' memory by dropping the list.

**Fix.** It hands the list to the history, which keeps a quarter as many by its usual rule: only paths that are over their share lose any, and those show a gap. Peers mend them as they do any trims.

We first thinned in the applier, which held that up for 560 ms on a crowded machine. So it is done on another goroutine, and the applier waits only if it has filled the next list before that is done.

Rejected: holding writes back, since the cell never waits for the history.

**Tests.** `TestASaveOfTooManyEventsLosesOnlyTheBusiestPaths`, `TestEventsThatWaitForAStalledStoreAreThinnedAndNotAllDropped`.

**Cost.** While a list is thinned, it and the next are both in memory. Administrators' events are all kept. A replica whose history is nearly full used to fill the hole from its peers, and now keeps the trims; a query is then answered by a peer.

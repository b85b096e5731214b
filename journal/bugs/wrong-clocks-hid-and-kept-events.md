# A master's wrong clock hid events, and kept others

**Found by** an independent test of the core, with one process's wall clock stepped.

**How it showed.** `history --since 1m` left out the events of a master that was two minutes behind, from the middle, with no gap. After one write by a master that was ahead, nothing later expired until that date had aged.

**Cause.** The time was a filter on each event. Expiry stopped at the first file that was not old.

**Fix.**
- The time now finds a position: that of the first event, at any path, that is no older (`since.go`). Each page finds it again, so 0.8's clients are served too. A Go follower drops the time once it has caught up.
- Expiry passes a file that is dated in the future. At first it passed other files once the old ones behind them spanned more time than they did, which [dropped events early](a-clock-that-was-behind-dropped-earlier-events.md).

We first passed over an event that was more than a day ahead, if old ones followed it. But at a replica whose own clock was nine days behind, the next independent test found right events passed over, with no gap.

Rejected: dating a file no later than the replica's own clock. That does nothing for the master whose clock it was, and lets a follower that is behind drop events early.

**Tests.** `TestATimeOnlySaysWhereTheHistoryBegins`, `TestAnEventFromTheFutureKeepsNoLaterOneBeyondItsAge`, `TestAMasterWhoseClockIsBehindHasNoEarlierEventDropped`.

**Cost.** A page with a time reads one more block. After a step ahead, `--since` begins too early until that date, or until those events expire.

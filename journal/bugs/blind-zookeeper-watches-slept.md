# A watch without its right slept through a write or a deletion

**Found by** the random test of [the first fix](zookeeper-watches-around-a-change-of-rights.md), which then excused it, and by an independent test of that fix.

**How it showed.** A client reconnected twice while its node was hidden, and its watch never fired for a write between the two. And `exists` gave `NoNode` for a node whose watch had not fired.

**Cause.** A client says only the last zxid that it saw, and replies about other nodes had taken that past the write. The cell sends no event if both a node and its parent are hidden.

**Fix.** With `NoAuth` the master says since when the node's ACL and its list have been as they are. The client can have seen no write after that.
The nodes of blind watches are read again before each reply with a new zxid, and after each ping.
`addWatch` on a hidden node succeeds again, as in `10c139ec`, and its watch is blind. That was tried for a recursive one too, which then silently missed the readable nodes below. So that is still refused.

That left a case, and [a note in the session](blind-watch-moved-as-its-right-returned.md) has replaced what the master said with `NoAuth`.

**Tests.** `TestABlindWatchThatMovesAgainFiresForJustTheHiddenWrites` and `TestABlindWatchOfAnIdleClientFiresWhenItsNodeHasGone`. The random test no longer excuses a watch whose node has gone.

**Cost.** One more round trip for the replies of a connection that has a blind watch.

# Quiet feeds and mirrors paid for the whole cell's changes

**Found by** an independent test of subtrees, feeds and mirrors.

**How it showed.** After one failover, 1,000 feeds of quiet subtrees delivered a tenth of their changes for as long as
2,000 writes a second went on elsewhere. With no fault, 500 mirrors' views fell from 500 a second to about 15.

**Cause.** A page was made by walking every revision of the cell since the caller's, and the caller was charged for that.
A call over its principal's budget was deferred and kept its revision, so it grew dearer while it waited, and the queue never drained.

**Fix.** Each block of the record has an index from a subtree to its revisions (`state/feedindex.go`). A page reads only those.
The index says that changes are absent, so each of its words has a parity byte (S5).

Other designs, which were not built:

- Each directory's last change. It helps a subtree that never changes, but one change brings the whole walk back.
- One walk for all deferred calls. A view is neither deferred nor held, and would still pay.
- An index made when a feed first asks. Writes would pay nothing, but shards would write to the state, and a new master would index all of the record at once.

**Tests.** `TestAFeedPaysNothingForChangesElsewhere`, `TestASubtreesFeedIsPartOfTheWholeTrees` and `TestAnAlteredIndexHidesNoChange`.

**Cost.** Each write pays a hash and a lookup for each part of its path, on every replica. The index takes up to a quarter of the record's
memory on top of it. Beyond that, as with very deep paths, it takes the place of older changes.

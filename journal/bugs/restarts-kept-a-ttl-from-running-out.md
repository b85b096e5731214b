# Restarts kept a ZooKeeper node's TTL from running out

**Found by** a review of [the fix for wrong wall clocks](wall-clock-reaped-live-nodes.md), which caused it. It was never released.

**How it showed.** If every replica restarted more often than a node's TTL, the node stayed for ever.

**Cause.** A replica counted each life on its lease clock, from when it loaded the node.

**Fix.** From cell version 7 every entry carries the cell's age (`state/age.go`), and a node keeps the age of its last change. A master carries the age on by its lease clock.
A follower notes when it applied the last entry, so the time of a failover counts. Audits make an entry every 200 ms, so no entry is added.

Other designs were reasoned about, and not built:

| design | why not |
|---|---|
| Trust the wall clock only as a node is loaded | A clock is likeliest to be wrong after a boot. |
| Have a majority's wall clocks agree | They share a time server, and a cell of one has no second opinion. |
| Log what is left of each life now and then | That writes every such node again and again. |
| A table of revisions and ages in the cell's record | It must be thinned, so long TTLs end late. |

**Tests.** `TestATTLRunsOutThoughEveryReplicaRestartsMoreOften` and `TestRestartsNeitherLengthenNorShortenALife`. The other tests of reaping now run at versions 6 and 7.

**Cost.** About 6 bytes in each entry, and 8 in each such node. An outage for which the next master was not running does not count, nor do up to 200 ms before it:
only a wall clock could measure that. Below version 7 nothing can be saved, so a restart still begins the count again there.

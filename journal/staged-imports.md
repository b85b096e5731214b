# An import is all or nothing

## The problem

An import merged into whatever was there, over many transactions. An item of a queue that is absent may have yet to be imported, or may have been
finished, and no guard can tell which. The last round added notes, a search for rivals, origins and rewrites of parents, about 1,800 lines, and
`KNOWN_ISSUES.md` still had two wrong answers and two imports that refused to go on. The contract was the bug.

## Options

Only the last was built. The others were judged by reading.

| design | why not |
|---|---|
| A lock around the import | A stopped run's items are served, and then imported again. |
| Build elsewhere, and rename | Nodes are keyed by path, so a rename is as large as the tree, and no entry may be. |
| A subtree that is listed, but *refuses* every read | Watches of names that the import will bring end with an error, and so does every walk of the parent. |
| A subtree that reads as *absent*, cacheably | Publication would have to invalidate every name in it. |
| **Absent, and never cacheable** | Chosen. |

The master already had a way for absences that may not be cached: it parks their watchers. An absence that was cached earlier is invalidated as its node
is made, as always. So publication touches only the root and the parent's listing. The master gained one function that wakes the parked watchers early,
and one query. The rest is in the state.

- **The mark is in the root's own record,** so saving, sums, audits, backups and quotas needed nothing new. A small table of roots follows from the tree.
  While it is empty an ordinary call pays a comparison for each look-up. Otherwise it pays a probe of a map for each level of its path. Neither was measured.
- **Feeds** get the publication as a directory that has become visible, which was `MISSED` already. A feed *below* the root sees no entry at all, so the state remembers publications for as long as the record of changes does.
  An import that fits in one transaction is not staged, so feeds give it as before.
- **ZooKeeper's port** gets one event for all that is below the root, and treats it as a gain of rights. It is shaped so that a proxy of `1c4515cb` takes it for having joined a list, and looks at all its watches again. [An independent check](runs/check-of-imports-and-zookeepers-port.md) ran that.
- **The state discards,** 512 nodes an entry, so nobody ever needs to read a staged tree.
- **`/` and the mount** always exist. So an import stages up to 127 children, and publishes them in one transaction. Lists cannot be staged, since they would be in force at once.

## Wrong guesses

- The first rule only kept others out. But a paused run's write, guarded by absence, would land in the tree that a rival had since published. So a transaction with a number takes effect *only* in its own staged subtrees.
- An aborted run began again, and exited 0. It had failed on the guard of a staged directory, which looked like an ordinary conflict. Pausing the real command showed that, and no unit test had.
- The random test of what clients can see never published a file below a feed's own root. A surviving mutant showed that, and it now has a directed test.
- Without its import step, the random test of rights at ZooKeeper's port drew other histories, and found an older bug. A recursive watch missed an event while a list briefly opened a node *above* it. Only the node's own readers and its parent's had been judged.

## Time

Seconds for `bastion import` of files of 100 bytes to a new path, as the median of three runs, in turn with `1c4515cb`. Each had a development cell of three replicas, all on three cores of a crowded machine.

| files | `1c4515cb` | staged |
|---|---|---|
| 10 | 0.016 | 0.015 |
| 1,000 | 0.049 | 0.059 |
| 100,000 in one directory | 2.9 | 3.0 |
| 100,000 in 1,000 directories | 4.2 | 4.1 |
| 100,000 items of a queue | 4.8 | 3.8 |

Runs differed by up to a quarter, and by more at 1,000 files, so only the last row shows a change. Items no longer have to come in order, one transaction at a time. An import from a ZooKeeper was not timed.

## What it costs

There is no second pass from a ZooKeeper, no resuming, and no import into a queue's directory. A large import costs feeds a fresh reading, and recursive ZooKeeper watches their connection.
An abandoned import holds its name and its room until it is repeated or aborted. The cell does not remove it, since it cannot tell a dead run from a slow one without a timer.

## Grants, and dead servers

An import copied SHA-256 digests and full distinguished names, which no client here can match. To shorten a name to its `CN` would widen the grant, so such an import is refused.
Given several servers, the library fails if one name does not resolve, and waits minutes for a frozen one. So each server gets a connection of its own, and the first session wins.

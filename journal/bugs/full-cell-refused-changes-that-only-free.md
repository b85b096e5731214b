# A full cell refused changes that only free, and never freed a dead ZooKeeper holder's lock

**Found by** an independent test of a cell at its bounds, on release 0.8.

**How it showed.** At the cap, the expiry of a ZooKeeper session was refused again and again, so its lock never moved. A file of 1,000 bytes could not be overwritten with 200,
nor one of 300 with 299 by a principal with a longer name. A principal at its share of session memory could not delete 20 nodes in one multi.

**Cause.** The cap judged every draft by its footprint, and a footprint can grow by a change that a user would call freeing: a container gains 8 bytes when it first loses a child,
contents of up to 256 bytes count in memory where larger ones do not, and the writer's name counts on disk. Session memory refused any multi with long results.

**Fix.** From cell version 9 the cap first asks whether a draft makes any node, contents or ACL larger (`state/freeing.go`), and does not judge it if not.

| how it could overshoot | bound |
|---|---|
| the writer's name | none is added: over the cap the file stays with its payer |
| contents that become small | none is added: over the cap in memory they stay on disk, and the node is marked. A counter's [value stays in its node](padded-counter-was-refused-at-the-cap.md), since an `ADD` needs it. |
| a container's or an imported node's age | 8 bytes a node, once |
| a multi's results | none is kept: the lane remembers only that the outcome is unknown, which a repeat across a failover is told |

Our first design let shrunk contents into memory. But a principal could fill a cell with files of 257 bytes, and shrink them all. That is 2.4 times the cap, and would have used up the reserve for everybody's lock files.
Our first design for a multi kept the results of one that succeeded, since it frees more than they take. But one principal could leave 640 KB in each of its sessions by making and deleting the same nodes.

At a full share the master also refused any change with a path of over 128 bytes, lest its error quote that. It now does so only if it expects the change to fail.

**Not changed.** When most replicas' disks have no room at all, an overwrite is still refused: it needs room in the log and the store until a compaction. A change still needs a lane, if its session has none free and its principal has used even the part of the pool that is kept for freeing.

**Tests.** `TestNoBoundOnSpaceRefusesAChangeThatOnlyFrees` (random changes to every kind of node, at each cap and quota), `TestContentsThatShrinkOverTheCapStayOutOfMemory`,
`TestSessionThatACapKeptFromEndingEndsOnceTheVersionHasRisen`, `TestLaneWithNoMemoryForgetsLongResultsAndSaysSo` and `TestPrincipalThatHasUsedItsShareMayStillDeleteAndOverwrite`.

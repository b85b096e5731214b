package consensus

// Small operations take far longer to apply than their bytes take to send, and a follower confirms nothing until it has
// applied them (V4). So the log is not kept for one that is away, however short it is, once a snapshot would be quicker.

const (
	// snapshotBytesPerOp is about how much of a snapshot is sent, at 1 Gbit/s, in the time that one operation takes to apply.
	snapshotBytesPerOp = 256
	// minReplayOps are always kept, since they may be applied within P10's 5 s, and the link may be much slower than that.
	minReplayOps = 2_000_000
	opsPerMark   = minReplayOps / 32
)

// A replayCost knows roughly how many operations this run has applied since any entry.
type replayCost struct {
	ops   int
	marks []replayMark // opsPerMark or more apart, oldest first
	// tooOld is an index before which a member is caught up sooner by a snapshot, or zero.
	tooOld uint64
}

// A replayMark has the count of operations up to an index.
type replayMark struct {
	index uint64
	ops   int
}

// CountOps says how many operations there were in an entry that has just been applied.
func (n *Node) CountOps(index uint64, ops int) {
	c := &n.log.replayCost
	c.ops += ops
	if len(c.marks) > 0 && c.ops < c.marks[len(c.marks)-1].ops+opsPerMark {
		return
	}
	c.marks = append(c.marks, replayMark{index, c.ops})
	for c.ops-c.marks[0].ops > max(n.log.limits.stateBytes/snapshotBytesPerOp, minReplayOps) {
		c.tooOld = c.marks[0].index
		c.marks = c.marks[1:]
	}
}

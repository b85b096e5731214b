package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// SetWallClock has the master stamp its entries with the time of day, and issue only what comes after the revision
// that stands for it (R2). Call it before any other method. Without it, nodes have no times and nothing is skipped.
func (m *Master) SetWallClock(timeOfDay func() time.Time) {
	b, now := m.batcher, timeOfDay()
	numbering := b.state.NumberingInUse(b.version, now)
	b.timeOfDay = timeOfDay
	b.pace = revisionPace{numbering: numbering}
	b.skipTo = numbering.RevisionAt(now)
	b.firstSkip = b.skipTo
	b.wideSkip = b.state.Numbering(state.WideRangeVersion).RevisionAt(now)
}

// shortenTickIfDue moves to the shortest tick that the version allows, once a longer one would hold an entry back.
func (b *batcher) shortenTickIfDue(now clock.Instant) {
	if now >= b.pace.allowsAt(b.state.Revision()) {
		return
	}
	if numbering := b.state.Numbering(b.version); numbering.Tick < b.pace.numbering.Tick {
		b.skipTo = max(numbering.RevisionAt(b.timeOfDay()), b.wideSkip) // mutant:R2-wideSkip
		b.pace = revisionPace{numbering: numbering}
	}
}

// maxRevisionLead is how far revisions may run ahead of the clock. It is less than a cell takes to restart and elect a master.
const maxRevisionLead = 250 * time.Millisecond

// A revisionPace keeps a master from drawing revisions faster than the time for which they stand passes. A master
// after a rollback would otherwise skip to a revision that had been issued, and leave no gap to show the loss (R2).
type revisionPace struct {
	numbering state.Numbering
	first     uint64 // the revision from which the master counts; zero until it proposes, or if it has no time of day
	began     clock.Instant
}

// allowsAt returns when a state that has reached a revision may be given another entry.
func (p revisionPace) allowsAt(revision uint64) clock.Instant {
	if p.first == 0 || revision <= p.first {
		return 0
	}
	return p.began.Add(time.Duration(revision-p.first)*p.numbering.Tick - maxRevisionLead)
}

// leastPlannedGap is more revisions than a master can draw in an hour, so a report is never so old that they reach its gap.
const leastPlannedGap = 1 << 32

// History says which revisions the cell has issued, for proxies to compare with those that they have seen.
func (m *Master) History() *pb.History {
	b := m.batcher
	history := m.state.History(b.firstSkip) // entries in flight draw revisions below a later skip
	// A past that has been lost may have moved to the short tick. So the far half of that skip is announced as a planned gap.
	reached := max(history.Revision, b.firstSkip)
	if b.wideSkip > reached+2*leastPlannedGap { // mutant:R2-planned
		history.Gaps = pb.Gaps(history.Gaps).WithPlanned(reached+(b.wideSkip-reached)/2, b.wideSkip-1) // mutant:R2-announce
	}
	return history
}

// pendingSkip returns what the next entry must skip to, or zero. Each says so until one has been applied.
func (b *batcher) pendingSkip() uint64 {
	if !b.state.WouldSkip(b.skipTo) {
		return 0
	}
	return b.skipTo
}

// stamp returns the time for an entry to carry, or zero.
func (b *batcher) stamp(batch *pb.Batch) uint64 {
	if b.timeOfDay == nil || len(batch.Commands) == 0 {
		return 0
	}
	return state.StampOf(b.timeOfDay())
}

// age returns the cell's age as an entry carries it. It asks the state only once, or each entry would lose the time of its commit.
func (b *batcher) age(now clock.Instant) uint64 {
	if b.bornAt == clock.Never {
		b.bornAt = now.Add(-max(b.state.Age(now), time.Millisecond))
	}
	return uint64(now.Sub(b.bornAt).Milliseconds())
}

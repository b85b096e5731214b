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
	m.batcher.timeOfDay = timeOfDay
	m.batcher.renumber()
	m.batcher.firstSkip = m.batcher.skipTo
}

// renumber has the next entry skip to the time of day, if its version numbers revisions in a new way.
func (b *batcher) renumber() {
	numbering := b.state.Numbering(b.version)
	if b.timeOfDay == nil || numbering == b.pace.numbering {
		return
	}
	b.skipTo = numbering.RevisionAt(b.timeOfDay())
	b.pace = revisionPace{numbering: numbering}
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

// History says which revisions the cell has issued, for proxies to compare with those that they have seen.
// Only the first skip is announced before it is applied: entries in flight draw revisions below a later one.
func (m *Master) History() *pb.History { return m.state.History(m.batcher.firstSkip) } // mutant:R2-announce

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

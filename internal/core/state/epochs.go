package state

// A client whose cache lease has lapsed can keep its cache through a failover, if its last master made no change
// after that lease could have ended (C6). So the state remembers when the last change was made, and by whom.
// master/horizon.go has the rule.

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// HorizonVersion is the first cell version whose entries carry the term clock, and whose state has the recent epochs and the waits.
	HorizonVersion = 8
	// maxRecentEpochs bounds what every renewal carries. To leave out the oldest is always safe.
	maxRecentEpochs = 4

	// AnyInterest is the number by which a master removes an interest that its session has not given up.
	AnyInterest = math.MaxUint64
)

// RecentEpochs are those of the last entries, newest first. None but the oldest of them has made a change.
type RecentEpochs struct {
	Epochs    []uint64 // never changed in place
	ChangedAt int64    // the term clock of the oldest one's last change, or zero if it made none either
}

// RecentEpochs returns none before HorizonVersion.
func (s *View) RecentEpochs() RecentEpochs {
	s.meta.verify()
	return s.meta.recentEpochs
}

// noteEpoch takes an entry that was committed in its own epoch. A rise of the version counts as a change, since it may revoke a right (A5).
// So does an interest that the master takes away: its session may still have a copy, of whose change no later master would tell it.
func (m *cellMeta) noteEpoch(b *pb.Batch, raisesVersion bool) {
	if m.version < HorizonVersion {
		return
	}
	r := &m.recentEpochs
	if len(r.Epochs) == 0 || r.Epochs[0] != b.Epoch {
		r.Epochs = slices.Concat([]uint64{b.Epoch}, r.Epochs)
	}
	if len(r.Epochs) > maxRecentEpochs {
		r.Epochs = r.Epochs[:maxRecentEpochs]
		r.ChangedAt = 0
	}
	changes := slices.ContainsFunc(b.Commands, func(c *pb.Command) bool { return len(c.Invalidated) > 0 })
	takesInterest := slices.ContainsFunc(b.RemovedInterests, func(in *pb.Interest) bool { return in.Number == AnyInterest }) // mutant:C6-takesInterest
	if changes || takesInterest || raisesVersion {                                                                           // mutant:C6-riseUntimed
		r.Epochs = r.Epochs[:1] // mutant:C6-anyEpoch
		r.ChangedAt = cmp.Or(b.TermClock, math.MaxInt64)
	}
	m.changes.mark(cellKey)
}

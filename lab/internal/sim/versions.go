package sim

// In the seeds between UpgradeSeeds and StepwiseSeeds, the cell begins with data of an older version, and raises it in the storm.

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// UpgradeSeeds is the seed after which cells begin at an older version, but for those of liveness.go.
const UpgradeSeeds = 200_000_000

// forUpgrade makes the settings those of such a seed.
func (s settings) forUpgrade(d rng) settings {
	s.firstVersion = version.Cell.Oldest + d.rand.Uint32N(version.Cell.Newest-version.Cell.Oldest)
	s.raiseAfter = d.about(s.storm / 4)
	return s
}

// firstStore returns what a new cell's founders begin with.
func (w *world) firstStore() store {
	if w.settings.firstVersion == 0 {
		return store{}
	}
	st := w.settings.newState()
	st.BeginAtLeastAt(w.settings.firstVersion)
	return store{}.with(consensus.Position{}, slices.Collect(st.TakeChanges().Records()))
}

// openNew is open for a cell that is not restored from a backup.
func (w *world) openNew() {
	first := w.firstStore()
	if l := w.ledger; first.records != nil {
		l.state, l.records = first.load(w.settings), store{records: maps.Clone(first.records), digest: first.digest}
	}
	w.open(first)
}

// checkVersion takes an entry that is about to be applied.
func (l *ledger) checkVersion(b *pb.Batch) {
	if b.Version < version.Floor {
		l.fail("V1", "a master has made an entry of cell version %d", b.Version)
	}
	if l.state.IsBelowFloor() {
		if !proto.Equal(b, &pb.Batch{Version: version.Floor}) {
			l.fail("V1", "an entry for a state of cell version %d does more than raise it: %v", l.state.Version(), b)
		}
		return
	}
	if hasCommands := len(b.Commands) > 0; hasCommands != (b.Time != 0) {
		l.fail("V1", "an entry with %d commands has the time %d", len(b.Commands), b.Time)
	}
	if b.Age == 0 {
		l.fail("V1", "an entry has no age")
	}
	if v := l.state.Version(); v >= version.Floor && b.Version > v {
		l.reach(VersionRose)
	}
}

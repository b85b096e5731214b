package master

// A new master assumes that every cache lease has just been renewed (F1). So a
// change that had waited nearly a lease for a silent cacher would wait another.
//
// But once a round has begun, no renewal prolongs a copy of its name (C5), and no
// new copy is made until a change to the name is applied (C3). So a master says in
// the log which rounds are keeping changes waiting, and each replica notes when it
// heard. Unless a change to the name follows in the log, every copy is gone a
// cache lease after that. The next master keeps it so, by contesting the name
// before it answers anything, and waits only for the rest of that lease (F5).
// journal/lapse.md has the argument in full.

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

const (
	// In parts of the cache lease: how long a round lasts before it is declared,
	// and how long a successor expects its changes to be sent again.
	declareAfter = 8
	expectFor    = 4

	maxWaits = 4096 // past it, a change may wait twice
)

// Waits is what a replica has learned from the log of changes that wait for
// cachers, and of a restore's waits. It has times in it, and so is no part of
// the replicated state. The zero Waits knows of none, which is always safe.
type Waits struct {
	index, epoch uint64 // of the last entry

	// By name, when all copies will have gone: as declared in that epoch, and in the one before it in the log.
	present, past map[string]clock.Instant

	// restoredBy is when it first applied an entry of a restored cell that was still waiting (R1), or zero.
	restoredBy clock.Instant
}

// Note takes each entry, once it is applied to the state. The batch is nil if it has none.
func (w *Waits) Note(now clock.Instant, index, term uint64, b *pb.Batch, st *state.State) {
	if index != w.index+1 {
		*w = Waits{} // a snapshot may have had the changes
	}
	if epoch := st.Epoch(term); epoch != w.epoch {
		w.epoch, w.past, w.present = epoch, w.present, map[string]clock.Instant{}
	}
	if w.restoredBy == 0 && st.Barred() {
		w.restoredBy = now
	}
	w.index = index
	for _, name := range b.GetWaiting() {
		if b.Epoch == w.epoch && len(w.present) < maxWaits {
			w.present[name] = now.Add(time.Duration(st.Leases().GetCache()))
		}
	}
	for _, c := range b.GetCommands() {
		for _, name := range c.Invalidated {
			delete(w.present, name)
		}
	}
}

// inherited is the contests that a master began with, before any change was in them.
type inherited struct {
	names []string
	until clock.Instant
}

func (m *Master) inheritWaits(w *Waits) {
	m.inherited = inherited{slices.Sorted(maps.Keys(w.past)), m.now.Add(m.cacheLeasePart(expectFor))}
	for _, name := range m.inherited.names {
		m.contested[name] = &contest{round: m.invalidate(name, w.past[name])}
	}
	w.past = nil
}

// endInheritedWaits ends the contests whose changes have not come again.
func (m *Master) endInheritedWaits() {
	if m.now < m.inherited.until {
		return
	}
	for _, name := range m.inherited.names {
		if c := m.contested[name]; c != nil && c.changes == 0 {
			delete(m.contested, name)
			m.wake(c.watchers)
		}
	}
	m.inherited.names = nil
}

// declareWait tells the log of a round that has grown old, if only the log can end its contest.
// A loss is left out: its contest counts only beside that of its list (A2).
func (m *Master) declareWait(r *round) {
	if r.declared || len(r.blocks) == 0 || r.invalidation.All || m.now.Sub(r.began) < m.cacheLeasePart(declareAfter) {
		return
	}
	r.declared = true
	p := m.filling(len(r.invalidation.Name))
	p.batch.Waiting = append(p.batch.Waiting, r.invalidation.Name)
}

func (m *Master) cacheLeasePart(n time.Duration) time.Duration {
	return time.Duration(m.leases.granted.Cache) / n
}

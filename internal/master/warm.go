package master

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A warmer adds standings, and their debts, to what a state.Warmer touches.
type warmer struct {
	state.Warmer
	writes  state.WriteWarmer
	touched int
}

// warm brings what a batch will need, but for its KeepAlives, into the processor's caches.
func (m *Master) warm(up *pb.Uplink) {
	w := &m.warmer
	for _, acks := range up.Acks {
		w.Sessions(acks.Sessions...)
	}
	for _, a := range up.Arrivals {
		w.Sessions(a.Session)
	}
	for _, call := range up.Calls {
		w.Sessions(call.Session)
		switch r := call.Request.GetRead(); {
		case r == nil:
			w.writes.Add(call.Session, call.Request.GetChange())
		case !isFirst(r):
			w.Names(r.Name)
		}
	}
	m.warmStandings()
	w.writes.Warm(m.state)
}

func (m *Master) warmReads(reads []read) {
	for _, r := range reads {
		m.warmer.Sessions(r.session)
		m.warmer.Names(r.Name)
	}
	m.warmer.Warm(m.state)
}

// warmKeepAlives is called for each of a batch's in turn. They may be a whole
// proxy's, which is more than the caches hold, so it goes a part at a time.
func (m *Master) warmKeepAlives(tokens []uint64, next int) {
	const part = state.WarmPart
	if next%part == 0 {
		m.warmer.Sessions(tokens[next:min(next+part, len(tokens))]...)
		m.warmStandings()
	}
}

func (m *Master) warmStandings() {
	w, standings := &m.warmer, &m.leases.bySlot
	slots := w.Warm(m.state)
	for _, slot := range slots {
		w.touched += int(standings.at(int(slot)).stamp)
	}
	for _, slot := range slots {
		if debts := standings.at(int(slot)).debts; len(debts) > 0 {
			w.touched += debts[0].at
		}
	}
	for _, slot := range slots {
		if debts := standings.at(int(slot)).debts; len(debts) > 0 && debts[0].due(m.now) {
			w.touched++
		}
	}
}

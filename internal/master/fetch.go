package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/state"
)

// fetchBatch is how many files one goroutine reads before it reports.
const fetchBatch = 16

// fetch parks a read until its contents are in memory. It is then decided afresh.
func (m *Master) fetch(r read, generation uint64) {
	if m.parked >= 2*maxParked {
		r.caller.fail(errOverloaded)
		return
	}
	m.parked++
	if m.fetching[r.Name] == nil {
		m.unfetched = append(m.unfetched, &state.Fetch{Path: r.Name, Generation: generation})
	}
	m.fetching[r.Name] = append(m.fetching[r.Name], r)
}

// NextFetches returns some files to be read from the store, if any are wanted.
func (m *Master) NextFetches() []*state.Fetch {
	n := min(len(m.unfetched), fetchBatch)
	batch := append([]*state.Fetch(nil), m.unfetched[:n]...)
	clear(m.unfetched[:n])
	m.unfetched = m.unfetched[n:]
	return batch
}

// Fetched takes what was read, which an earlier master may have asked for.
func (m *Master) Fetched(now clock.Instant, batch []*state.Fetch) {
	m.now = now
	for _, f := range batch {
		m.state.Fetched(f)
		reads := m.fetching[f.Path]
		delete(m.fetching, f.Path)
		m.resume(reads)
	}
}

package master

// A read of contents that are not in memory is parked while they are fetched,
// and is then decided afresh: its session, its right and its leave to cache
// may all have gone meanwhile. state/contents.go has the design.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/state"
)

// fetchRoom is how far past maxParked reads may wait for contents, since those
// cannot be answered at once instead.
const fetchRoom = 1 << 16

type fetches struct {
	waiting map[string][]read // by path
	wanted  []string          // paths that have yet to be asked for, oldest first
}

func (m *Master) awaitContents(r read) {
	f := &m.fetches
	if m.parked >= maxParked+fetchRoom || len(f.wanted) >= maxParked {
		r.caller.fail(errOverloaded)
		return
	}
	if f.waiting[r.Name] == nil {
		f.wanted = append(f.wanted, r.Name)
	}
	m.parked++
	f.waiting[r.Name] = append(f.waiting[r.Name], r)
}

// NextFetches returns up to limit of those that reads are waiting for.
func (m *Master) NextFetches(limit int) (next []*state.Fetch) {
	for f := &m.fetches; len(f.wanted) > 0 && len(next) < limit; f.wanted = f.wanted[1:] {
		if path := f.wanted[0]; f.waiting[path] != nil {
			next = append(next, m.state.Fetch(path))
		}
	}
	return next
}

// Fetched takes a verified Fetch, which an earlier master may have asked for.
func (m *Master) Fetched(now clock.Instant, f *state.Fetch) {
	m.now = now
	m.state.Fetched(f)
	m.resumeIfResident(f.Path)
}

// resumeIfResident is also called for each name that a change has touched. New
// contents are in memory, so a file that keeps changing cannot outrun its readers.
func (m *Master) resumeIfResident(name string) {
	if reads := m.fetches.waiting[name]; reads != nil && !m.state.Lookup(name).Spilled() {
		delete(m.fetches.waiting, name)
		m.resume(reads)
	}
}

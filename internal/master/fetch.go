package master

// A read of contents that are not in memory is parked while they are fetched,
// and is then decided afresh: its session, its right and its leave to cache
// may all have gone meanwhile. state/contents.go has the design.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/share"
	"github.com/tallowmere/bastion/internal/state"
)

const (
	// maxWanted bounds the paths that stay queued after a write has answered their reads.
	// Those that reads still wait for are fewer, for they are bounded by the pool.
	maxWanted = fetchesPoolBytes / readOverhead
	// fetchCost makes principals take turns, whatever the sizes of their files.
	fetchCost = 4 << 10
)

type fetches struct {
	waiting map[string][]read   // by path
	wanted  share.Queue[string] // paths that have yet to be asked for
}

func (m *Master) awaitContents(sess *state.Session, r read) {
	f := &m.fetches
	if f.wanted.Len() >= maxWanted || !m.park(m.pools.fetches, sess, &r) {
		r.caller.fail(errFetchesFull)
		return
	}
	if f.waiting[r.Name] == nil {
		f.wanted.Push(sess.Principal(), r.Name)
	}
	f.waiting[r.Name] = append(f.waiting[r.Name], r)
}

// NextFetches returns up to limit of those that reads are waiting for.
func (m *Master) NextFetches(limit int) (next []*state.Fetch) {
	for f := &m.fetches; f.wanted.Len() > 0 && len(next) < limit; {
		f.wanted.Pop(func(path string) int {
			if f.waiting[path] != nil {
				next = append(next, m.state.Fetch(path))
			}
			return fetchCost
		})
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

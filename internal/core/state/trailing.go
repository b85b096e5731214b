package state

// The index of children, the recent changes to listings, the feeds' record and the compaction of the interest log trail the state.
// Install only leaves each a list of what to do. Whoever next needs one does that first, so no query can see it
// behind (S5, P14), and nobody waits for another goroutine to be scheduled. Usually Settle has done it already.

import (
	"sync"
	"sync/atomic"
)

// A trail lets one of the queries that run side by side bring a part up to date, before any of them reads it.
type trail struct {
	isBehind atomic.Bool
	mu       sync.Mutex
}

// fallBehind is for the owner, while no query runs.
func (t *trail) fallBehind() {
	if !t.isBehind.Load() {
		t.isBehind.Store(true)
	}
}

func (t *trail) catchUp(work func()) {
	if !t.isBehind.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isBehind.Load() {
		work()
		t.isBehind.Store(false)
	}
}

// Settle does what the last Install has left. It counts as a query, and nothing depends on it but speed.
func (s *View) Settle() {
	s.feed.settle(&s.tree)
	s.recent.settle(&s.corruption)
	s.tree.index.settle()
	s.Interests.settle()
}

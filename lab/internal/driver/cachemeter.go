package driver

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion/lab/internal/system"
)

// A cacheMeter sums the statistics of sessions as they come and go.
type cacheMeter struct {
	mu   sync.Mutex
	open map[system.Session]struct{}
	gone system.Stats

	recounted atomic.Uint64
	deferred  atomic.Int64
}

// countDeferred adds hits that no session has counted, or takes away one that a session now has.
func (m *cacheMeter) countDeferred(hits int) { m.deferred.Add(int64(hits)) }

// recount turns a hit that a session has counted into a miss.
func (m *cacheMeter) recount() { m.recounted.Add(1) }

func (m *cacheMeter) add(s system.Session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[system.Session]struct{}{}
	}
	m.open[s] = struct{}{}
}

func (m *cacheMeter) remove(s system.Session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.open, s)
	m.gone.Add(s.Stats())
}

func (m *cacheMeter) sessions() []system.Session {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.open))
}

func (m *cacheMeter) len() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.open)
}

func (m *cacheMeter) sum() system.Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	sum, recounted := m.gone, m.recounted.Load()
	for s := range m.open {
		sum.Add(s.Stats())
	}
	sum.Hits, sum.Misses = sum.Hits-recounted, sum.Misses+recounted
	sum.Hits += uint64(m.deferred.Load())
	return sum
}

package share

import "sync"

// mostTries take some microseconds, which is longer than any holder needs unless it has lost its thread.
const mostTries = 8192

// A Mutex is for the tables that a master's shards share, and hold only briefly. Go's own hardly spins in a busy process,
// and whoever sleeps on it may then wait for milliseconds to be run again. A shard that did so would keep the next entry from being installed.
type Mutex struct{ mu sync.Mutex }

// Lock takes it.
func (m *Mutex) Lock() {
	for range mostTries {
		if m.mu.TryLock() {
			return
		}
	}
	m.mu.Lock()
}

// Unlock gives it up.
func (m *Mutex) Unlock() { m.mu.Unlock() }

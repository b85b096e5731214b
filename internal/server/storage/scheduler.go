package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A compactionScheduler lets Pebble run one compaction at a time, and none before start. Pebble's
// Open waits for one that has begun, which at our pace can take longer than a session's grace period.
//
// Pebble does not ask again once it has been refused, or has been handed a turn that it did not
// ask for. So whoever gives up the turn must offer it to Pebble, or no compaction ever runs again.
type compactionScheduler struct {
	db      pebble.DBForCompaction
	started sync.Once
	written atomic.Int64   // bytes, by the compaction that has the turn
	offers  sync.WaitGroup // calls into db, which Unregister waits for

	mu      sync.Mutex
	free    bool // the turn is there for the asking; until start it is not
	refused bool // Pebble has asked in vain since the latest offer began
	closed  bool
}

// start allows compactions, and begins one if it is due. Only the first call does anything.
func (s *compactionScheduler) start() { s.started.Do(s.Done) }

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *compactionScheduler) Unregister() {
	s.mu.Lock()
	s.closed, s.free = true, false
	s.mu.Unlock()
	s.offers.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.free {
		s.refused = true
		return false, nil
	}
	s.free = false
	return true, s
}

// Done gives up the turn.
func (s *compactionScheduler) Done() {
	s.written.Store(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		s.refused = false
		if s.offer() {
			return
		}
		if !s.refused {
			s.free = true
			return
		}
	}
}

// offer reports whether Pebble has taken the turn. It lets go of mu meanwhile,
// because Pebble holds its own mutex when it calls TrySchedule.
func (s *compactionScheduler) offer() bool {
	s.offers.Add(1)
	defer s.offers.Done()
	s.mu.Unlock()
	defer s.mu.Lock()
	return s.db.Schedule(s)
}

// The rest of Pebble's interfaces is for schedulers whose limit varies.

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

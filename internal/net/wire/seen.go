package wire

import "sync/atomic"

// Seen is the highest revision that a cell's answers have rested on. A hello gives it, so that a cell
// which has gone back in time is known (R2). It is safe for concurrent use.
type Seen struct{ revision atomic.Uint64 }

// Load returns the revision.
func (s *Seen) Load() uint64 { return s.revision.Load() }

// Note takes a revision that the cell itself has given.
func (s *Seen) Note(revision uint64) {
	for known := s.Load(); revision > known && !s.revision.CompareAndSwap(known, revision); {
		known = s.Load()
	}
}

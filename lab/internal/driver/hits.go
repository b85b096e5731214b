package driver

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// Nine operations in ten are cache hits, each in a session that the processor last saw half a
// second ago. Their cost is that of fetching memory, so all that the driver needs for one is
// in a workingItem, and what is shared between sessions is touched once for a batch.

// A workingItem is one item of a session's working set.
type workingItem struct {
	path string
	// hits belongs to the dispatcher of reads for as long as the session is busy.
	hits history.Tally
	item int
	// deferred is the history.Time at which the last hit that was put off began, or zero.
	deferred atomic.Int64
	kept     *keptHit // it is used only within the steps of a packed session
}

// A hitter does the reads that a cache can answer. It belongs to the dispatcher of reads.
type hitter struct {
	meter *meter
	cache *cacheMeter

	// Since the last flush.
	done     []timing
	deferred int
}

// perform does a read if it is a hit. For any other it does nothing, and returns false.
func (h *hitter) perform(a arrival) bool {
	t := timing{op: a.stream.Op, due: a.due, began: history.Now()}
	if a.session.deferHit(a, t.began) {
		t.end = t.began
		h.deferred++
	} else if a.session.hasLapsed(t.began) {
		return false
	} else if t.end = a.session.hit(a, t.began); t.end == history.Never {
		return false
	}
	h.done = append(h.done, t)
	a.session.busy.Done()
	return true
}

func (h *hitter) flush() {
	h.meter.recordEnded(h.done...)
	h.done = h.done[:0]
	if h.deferred > 0 {
		h.cache.countDeferred(h.deferred)
		h.deferred = 0
	}
}

// hit reads from the cache alone. It returns when it had the answer, or Never.
func (s *session) hit(a arrival, start history.Time) (end history.Time) {
	if a.working == nil || a.stream.Op == workload.List || a.stream.deletable {
		if _, err := s.read(ended, a.target()); err != nil {
			return history.Never
		}
		return history.Now()
	}
	f, err := s.conn.Read(ended, a.working.path)
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return history.Never
	}
	end = history.Now()
	s.recorder.Repeat(&a.working.hits, history.Call{Session: s.id, Start: start, End: end}, a.working.path, valueOf(f))
	return end
}

// settleHits completes the history of a session that is no longer busy.
func (s *session) settleHits() {
	for i := range s.working {
		s.recorder.Settle(&s.working[i].hits, s.working[i].path)
	}
}

// ended is a context that has.
var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

package driver

import (
	"unsafe"

	"github.com/tallowmere/bastion/internal/prefetch"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// prefetchHead asks for the part of a session that a hit needs, or a look at its lease.
func (s *session) prefetchHead() {
	prefetch.Object((*sessionHead)(unsafe.Pointer(s))) // to take the field's address would wait for it, in a check for nil
}

// prefetchClient follows prefetchHead. The system's own client comes one step later.
func (s *session) prefetchClient() {
	prefetch.Object(s.client)
	s.connMemory.Fetch()
}

// findWorkingItems turns places in working sets into items, and asks for all that their hits will need.
// It makes one pass for each step of the way, so that the processor waits for the whole batch at once.
func (s *stream) findWorkingItems(batch []arrival) {
	for i := range batch {
		a := &batch[i]
		a.working = &a.session.working[s.firstWorking+a.item]
		prefetch.Object(a.working)
		if a.session.hitsUntil.Load() == 0 {
			a.session.prefetchClient()
		}
	}
	for i := range batch {
		a := &batch[i]
		a.item = a.working.item
		prefetch.String(a.working.path)
		if c := a.session.prefetcher; c != nil {
			c.Prefetch()
		}
	}
	for steps, more := 0, s.Op == workload.Read || s.Op == workload.Leader; more; steps++ {
		more = false
		for i := range batch {
			if a := &batch[i]; a.session.prefetcher != nil {
				more = a.session.prefetcher.PrefetchHit(a.working.path, steps) || more
			}
		}
	}
}

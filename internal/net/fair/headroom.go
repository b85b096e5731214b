// Package fair shares out what is bounded among callers that may be greedy. How depends on whether it can be taken back:
//
//   - Connections and buffers can be. An EvictingPool lends all that is idle, and evicts from whoever holds most.
//   - A call in progress cannot be. A HeadroomLimiter refuses early, so that some places stay free for others.
//   - Time on the CPU is spent at once. A CPUScheduler decides who goes next, and a DutyCycle caps each group's part.
package fair

import "sync"

// A HeadroomLimiter lets a caller in only while it holds fewer places than are free. So
// one alone gets half of them, the next half of the rest, and it takes a dozen
// to fill thousands of places. It is safe for concurrent use.
type HeadroomLimiter struct {
	mu   sync.Mutex
	free int
	held map[string]int // by caller
}

// NewHeadroomLimiter returns a limiter with all its places free.
func NewHeadroomLimiter(places int) *HeadroomLimiter {
	return &HeadroomLimiter{free: places, held: map[string]int{}}
}

// Enter reports whether the caller has been given a place, which it must then Leave.
func (r *HeadroomLimiter) Enter(caller string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held[caller] >= r.free {
		return false
	}
	r.held[caller]++
	r.free--
	return true
}

// Leave gives back one of the caller's places.
func (r *HeadroomLimiter) Leave(caller string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free++
	if r.held[caller]--; r.held[caller] == 0 {
		delete(r.held, caller)
	}
}

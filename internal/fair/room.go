// Package fair shares out what is bounded among callers that may be greedy: connections
// and bytes (Pool), time on the CPU (Lane), and calls that cannot be evicted (Room).
package fair

import "sync"

// A Room lets a caller in only while it holds fewer places than are free. So
// one alone gets half of them, the next half of the rest, and it takes a dozen
// to fill a room of thousands. It is safe for concurrent use.
type Room struct {
	mu   sync.Mutex
	free int
	held map[string]int // by caller
}

// NewRoom returns an empty room.
func NewRoom(places int) *Room { return &Room{free: places, held: map[string]int{}} }

// Enter reports whether the caller has been given a place, which it must then Leave.
func (r *Room) Enter(caller string) bool {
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
func (r *Room) Leave(caller string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free++
	if r.held[caller]--; r.held[caller] == 0 {
		delete(r.held, caller)
	}
}

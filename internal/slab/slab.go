// Package slab allocates short-lived objects some dozens at a time.
//
// A large server's new memory is in none of the processor's caches, and neither are the allocator's own records of it.
// So each allocation waits for several misses, and a slab of fifty objects costs about as much as ten single ones.
//
// No memory is used twice, so nothing can go wrong but this: an object that is kept also keeps the
// rest of its slab, and all that those refer to. So whoever keeps one for long should keep a copy.
package slab

import "unsafe"

const (
	// maxBytes is the most that a slab has, unless one Take needs more.
	maxBytes = 8<<10 - 8 // the allocator adds a header
	// maxCharge is about the most that all but the last of a slab's objects refer to.
	maxCharge = 32 << 10
)

// Of hands out zero Ts. Its slabs begin small, and double while they are used up. The zero Of is ready.
type Of[T any] struct {
	free    []T
	taken   int // from the current slab
	charged int
}

// New returns one T.
func (s *Of[T]) New() *T { return &s.Take(1)[0] }

// Take returns n of them, with no room for more.
func (s *Of[T]) Take(n int) []T {
	if n > len(s.free) {
		var t T
		*s = Of[T]{free: make([]T, max(n, min(2*s.taken, maxBytes/int(unsafe.Sizeof(t)))))}
	}
	taken := s.free[:n:n]
	s.free = s.free[n:]
	s.taken += n
	return taken
}

// Charge says that the latest objects refer to so many bytes. Once that is too much, the slab is given up.
func (s *Of[T]) Charge(bytes int) {
	if s.charged += bytes; s.charged > maxCharge || len(s.free) == 0 {
		s.free = nil
	}
}

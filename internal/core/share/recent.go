package share

import "github.com/tallowmere/bastion/internal/clock"

// Recent knows, in constant space, whether any principal or session but a given one is active.
type Recent[K comparable] struct {
	last       K // the one that was noted last
	lastUntil  clock.Instant
	otherUntil clock.Instant // of the last that was another
}

// Note counts one as active until a time, which should not be before the last.
func (r *Recent[K]) Note(key K, until clock.Instant) {
	if key != r.last {
		r.last, r.otherUntil = key, r.lastUntil
	}
	r.lastUntil = until
}

// Several reports whether more than one is active.
func (r *Recent[K]) Several(now clock.Instant) bool { return now < r.otherUntil }

// Besides reports whether any other than the given one is active.
func (r *Recent[K]) Besides(now clock.Instant, key K) bool {
	return r.Several(now) || key != r.last && now < r.lastUntil
}

package share

import "github.com/tallowmere/bastion/internal/clock"

// Recent knows, in constant space, whether any principal but a given one is active.
type Recent struct {
	last       string // the principal that was noted last
	lastUntil  clock.Instant
	otherUntil clock.Instant // of the last that was another
}

// Note counts a principal as active until a time, which should not be before the last.
func (r *Recent) Note(principal string, until clock.Instant) {
	if principal != r.last {
		r.last, r.otherUntil = principal, r.lastUntil
	}
	r.lastUntil = until
}

// Several reports whether more than one principal is active.
func (r *Recent) Several(now clock.Instant) bool { return now < r.otherUntil }

// Besides reports whether a principal other than the given one is active.
func (r *Recent) Besides(now clock.Instant, principal string) bool {
	return r.Several(now) || principal != r.last && now < r.lastUntil
}

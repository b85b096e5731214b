package state

// The cell's age is a clock that outlasts restarts, and that no wall clock moves. Each master carries it on by its
// lease clock, and puts it in its entries. Between two entries it rises by no more than the time that has passed.
// It leaves out only an outage for which the next master was not running.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// AgeVersion is the first cell version whose entries carry the cell's age. That counts from the rise to it.
const AgeVersion = 7

// An age is in milliseconds. Zero is one that was not recorded.
type age uint64

func (a age) duration() time.Duration { return time.Duration(a) * time.Millisecond }

// An ageReading is the latest age that this replica has applied, and when it first saw that. No entry's result depends on it.
type ageReading struct {
	age age
	at  clock.Instant
}

func (m *cellMeta) raiseAge(to age) {
	if to > m.age {
		m.age = to
		m.changes.mark(cellKey)
	}
}

// Age returns the least that the cell's age can be now, or zero if no entry has carried one.
func (s *State) Age(now clock.Instant) time.Duration {
	if s.ageReading.age != s.meta.age || s.meta.age == 0 {
		s.ageReading = ageReading{s.meta.age, now}
	}
	return s.meta.age.duration() + now.Sub(s.ageReading.at)
}

package session

// A change that a proxy sheds has been encoded, sent, decoded and answered, which
// costs its client as much as one that is made. So once one has been shed, the session
// keeps its queue from growing for a while, and itself turns away those that
// would be shed too. They are never sent, so they certainly have no effect (P8).

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// The limit is eased by degrees, twice as much after each easeEvery. Were it lifted
	// at once, the session would flood its proxy for as long as the next refusal took to come.
	easeEvery = 100 * time.Millisecond
	// After so many of those it is over pb.MaxLanes.
	maxEasings = 11
	// fewChanges in flight are no queue, whatever became of another.
	fewChanges = 8
)

// A shedLimit is what the last change that was shed says of the next. The zero value refuses nothing.
type shedLimit struct {
	at       clock.Instant
	inFlight int           // were too many
	timeout  time.Duration // for a caller with this long to wait
}

func newShedLimit(now clock.Instant, inFlight int, timeout time.Duration) shedLimit {
	return shedLimit{now, max(inFlight, fewChanges), timeout}
}

// refuses reports whether a new call would only be shed. One with a far longer timeout, or none, is let try.
func (l shedLimit) refuses(now, deadline clock.Instant, inFlight int) bool {
	easings := now.Sub(l.at) / easeEvery
	if deadline == 0 || l.timeout == 0 || easings >= maxEasings {
		return false
	}
	return inFlight >= l.inFlight+1<<easings-1 && deadline.Sub(now)/2 <= l.timeout
}

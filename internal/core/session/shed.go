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
	// shedFor is how long one refusal speaks for the proxy.
	shedFor = 100 * time.Millisecond
	// fewChanges in flight are no queue, whatever became of another.
	fewChanges = 8
)

// A shedLimit is what the last change that was shed says of the next. The zero value refuses nothing.
type shedLimit struct {
	until    clock.Instant
	inFlight int           // were too many
	timeout  time.Duration // for a caller with this long to wait
}

func newShedLimit(now clock.Instant, inFlight int, timeout time.Duration) shedLimit {
	return shedLimit{now.Add(shedFor), max(inFlight, fewChanges), timeout}
}

// refuses reports whether a new call would only be shed. One with a far longer timeout, or none, is let try.
func (l shedLimit) refuses(now, deadline clock.Instant, inFlight int) bool {
	return deadline != 0 && now < l.until && inFlight >= l.inFlight && deadline.Sub(now)/2 <= l.timeout
}

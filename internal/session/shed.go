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

// A ceiling is what the last change that was shed says of the next.
type ceiling struct {
	until    clock.Instant
	inFlight int           // were too many
	patience time.Duration // for a caller with this much
}

// shed fails a change that a proxy has turned away.
func (s *Session) shed(c *Call) {
	s.finish(c, nil, ErrOverloaded)
	s.calls.ceiling = ceiling{s.now.Add(shedFor), max(s.calls.changes.taken(), fewChanges), time.Duration(c.request.Patience)}
}

// hopeless reports whether a new call would only be shed. One that is far more patient is let try.
func (s *Session) hopeless(c *Call) bool {
	last := s.calls.ceiling
	return c.deadline != 0 && s.now < last.until && s.calls.changes.taken() >= last.inFlight && c.deadline.Sub(s.now)/2 <= last.patience
}

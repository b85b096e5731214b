package session

// A change can wait where no proxy sees it: in the session's own queue, or in a narrow connection. Under a standing queue
// every change would then be sent just in time to be made after its caller had given up. So the session times
// its changes, and turns away unsent those that have too little time left (P8).

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// briefTrip is believed at once. What is believed may then double in each trip, so that one outage or one silent cacher says little.
const briefTrip = 50 * time.Millisecond

// A tripMeter times changes from their dispatch to their answer.
type tripMeter struct {
	took       time.Duration // of the last to be answered, or zero
	among      int           // changes that were on their way with that one, itself included
	longest    time.Duration // that is believed, until a change is answered that was dispatched after measuredAt
	measuredAt clock.Instant
	heardAt    clock.Instant // when a change was last answered, in time or not

	givenUp int // changes that were cancelled, and that this connection has yet to answer
}

func (m *tripMeter) noteAnswered(now clock.Instant, c *Call) {
	if c.request.Change == nil {
		return
	}
	m.heardAt = now
	if c.dispatchedAt >= m.measuredAt {
		m.longest = max(2*m.took, briefTrip)
		m.measuredAt = now
	}
	m.took = min(now.Sub(c.dispatchedAt), m.longest)
	m.among = max(c.among, 1)
}

func (m *tripMeter) noteLateReply(now clock.Instant) {
	if m.givenUp > 0 {
		m.givenUp--
		m.heardAt = now
	}
}

// expected returns how long a new change should be allowed, behind so many that are in flight. It is zero unless
// they make a queue that moves. The trip is taken to grow with their number, but to no more than twice the last.
func (m *tripMeter) expected(now clock.Instant, inFlight int) time.Duration {
	ahead := inFlight + m.givenUp
	if ahead < fewChanges || now.Sub(m.heardAt) >= m.took {
		return 0
	}
	trip := m.took * time.Duration(min(ahead, 2*m.among)) / time.Duration(m.among)
	return trip + trip/4
}

// isTooLate reports whether a change has spent over half of its time in the session's queue, and has too little left to be sure of an answer.
func (m *tripMeter) isTooLate(now clock.Instant, c *Call) bool {
	return c.deadline != 0 && c.deadline.Sub(now) < min(2*m.took, c.timeout/2)
}

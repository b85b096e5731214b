package session

// A change that a proxy sheds has been encoded, sent, decoded and answered, which costs nearly as much
// as one that is made. One that waits in its connection until its caller has given up is worse: the proxy cannot
// tell, and the session's KeepAlives wait behind it. So after either, the session limits its changes in
// flight, and itself turns away those over the limit. They are never sent, so they certainly have no effect (P8).
//
// The limit rises with each prompt answer and falls with each slow one. So the session
// sends what the cell can do in time, however much it is offered.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// shedFor is how long a limit lasts after it has last turned a change away.
	shedFor = time.Second
	// fewChanges in flight are no queue, whatever became of another.
	fewChanges = 4
	// Fewer timeouts in a row than this are put down to what was written, such as a file with a silent cacher.
	manyTimeouts = 2 * fewChanges
)

// A shedLimit is what the fate of a session's changes says of its next. The zero value refuses nothing.
type shedLimit struct {
	until    clock.Instant
	inFlight int           // are enough
	timeout  time.Duration // for a caller with this long to wait
	timeouts int           // changes that were given up unanswered, since one was last answered
}

// impose halves what is in flight.
func (l *shedLimit) impose(now clock.Instant, inFlight int) {
	l.until = now.Add(shedFor)
	l.inFlight = max(inFlight/2, fewChanges)
}

func (l *shedLimit) noteShed(now clock.Instant, c *Call, inFlight int) {
	l.timeout = c.timeout
	l.impose(now, inFlight)
}

func (l *shedLimit) noteCancelled(now clock.Instant, c *Call) {
	if c.unanswered && c.deadline.Sub(now) < c.timeout/2 {
		l.timeout = c.timeout
		l.timeouts++
	}
}

// noteLateReply takes the reply to a call that was cancelled. It shows that the cell is serving, and so that timeouts are not for an outage.
func (l *shedLimit) noteLateReply(now clock.Instant, inFlight int) {
	if l.timeouts >= manyTimeouts && inFlight > 0 {
		l.impose(now, inFlight)
	}
}

func (l *shedLimit) noteAnswered(now clock.Instant, c *Call) {
	if c.deadline == 0 {
		return
	}
	l.timeouts = 0
	switch waited := now.Sub(c.dispatchedAt); {
	case waited < c.timeout/4:
		l.inFlight++
	case waited > c.timeout/2:
		l.inFlight = max(l.inFlight-1, fewChanges)
	}
}

// admit reports whether a new call may be sent. One with a far longer timeout than was too short, or none, is let try.
func (l *shedLimit) admit(now, deadline clock.Instant, inFlight int) bool {
	isPatient := deadline == 0 || deadline.Sub(now)/2 > l.timeout
	if isPatient || now >= l.until || inFlight < l.inFlight {
		return true
	}
	l.until = now.Add(shedFor)
	return false
}

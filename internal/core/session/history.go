package session

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// AskHistory makes a request that has a HistoryQuery. It may take seconds, which says nothing against the proxy.
// In jeopardy it fails, unless its caller follows the history: then it waits, as a feed does.
func (s *Session) AskHistory(now clock.Instant, r *pb.Request, follows bool, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	c := &Call{request: r, mayBlock: true, done: done}
	if !follows {
		c.window = &s.calls.reads
	}
	return s.calls.submit(c)
}

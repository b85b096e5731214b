package session

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// AskHistory makes a request that has a HistoryQuery. It may take seconds, which says nothing against the proxy.
func (s *Session) AskHistory(now clock.Instant, r *pb.Request, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	return s.calls.submit(&Call{request: r, window: &s.calls.reads, mayBlock: true, done: done})
}

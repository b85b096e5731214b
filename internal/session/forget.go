package session

// The cell keeps a session's interest in a name until it is told to forget it, and
// allows a session only so many. So removals go in a request, which like any other
// is sent again until it is answered, and not in a frame that a fault could lose.

import "github.com/tallowmere/bastion/internal/pb"

// forget removes any interest that we have shown so far in a name without an
// entry. A later entry has a higher number, and is safe from it (C1).
func (s *Session) forget(name string) {
	s.cache.forgets = append(s.cache.forgets, &pb.Forget{Name: name, Interest: s.calls.lastID})
}

// sendForgets starts the call for the next batch of removals, unless one is in flight.
func (s *Session) sendForgets() {
	c := &s.cache
	if c.forgetting || len(c.forgets) == 0 || !s.open() {
		return
	}
	n := min(len(c.forgets), pb.MaxForgets)
	batch := c.forgets[:n:n]
	c.forgets, c.forgetting = c.forgets[n:], true
	s.start(&Call{request: &pb.Request{Forgets: batch}, patient: true, done: func(reply *pb.Reply, _ error) {
		c.forgetting = false
		if reply.GetError().GetCode() == pb.Code_INVALID { // the master is too old to know this request
			f := s.frame()
			f.Forgets = append(f.Forgets, batch...)
		}
	}})
}

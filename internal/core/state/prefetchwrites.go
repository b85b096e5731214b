package state

import "github.com/tallowmere/bastion/internal/pb"

// A WritePrefetcher is a Prefetcher for changes: their lanes, and the nodes that their
// first operations name. The zero value is ready, and its buffer is used again.
type WritePrefetcher struct {
	writes []prefetchedWrite
	paths  []string
	sink   int
}

type prefetchedWrite struct {
	token  uint64
	change *pb.Change

	last *pb.Reply // in its lane
}

// Add notes a session's change, which may be nil and need not be valid.
func (p *WritePrefetcher) Add(token uint64, c *pb.Change) {
	if c != nil {
		p.writes = append(p.writes, prefetchedWrite{token: token, change: c})
	}
}

// Prefetch touches what has been noted.
func (p *WritePrefetcher) Prefetch(s *State) {
	all := p.writes
	for i := range all {
		if ops := all[i].change.Txn.GetOps(); len(ops) > 0 {
			p.paths = append(p.paths, ops[0].GetPath())
			p.sink += loadEnds(ops[0].GetPath())
		}
	}
	for i := range all {
		if sess, lane := s.Session(all[i].token), all[i].change.Lane; sess != nil && lane < uint32(len(sess.lanes)) {
			all[i].last = sess.lanes[lane].Reply
		}
	}
	p.sink += s.tree.nodes.prefetch(p.paths)
	for i := range all {
		p.sink += int(all[i].last.GetId())
	}
	clear(all) // they would keep contents alive
	clear(p.paths)
	p.writes = all[:0]
	p.paths = p.paths[:0]
}

func (s *State) prefetchCommands(commands []*pb.Command) {
	for _, c := range commands {
		s.writePrefetcher.Add(c.Session, c.Change)
	}
	s.writePrefetcher.Prefetch(s)
}

package state

import "github.com/tallowmere/bastion/internal/pb"

// A WriteWarmer is a Warmer for changes: their lanes, and the nodes that their
// first operations name. The zero WriteWarmer is ready, and its room is used again.
type WriteWarmer struct {
	writes  []write
	touched int
}

type write struct {
	token  uint64
	change *pb.Change

	path string
	node *node
	last *pb.Reply // in its lane
}

// Add notes a session's change, which may be nil and need not be valid.
func (w *WriteWarmer) Add(token uint64, c *pb.Change) {
	if c != nil {
		w.writes = append(w.writes, write{token: token, change: c})
	}
}

// Warm touches what has been noted.
func (w *WriteWarmer) Warm(s *State) {
	all := w.writes
	for i := range all {
		if ops := all[i].change.Txn.GetOps(); len(ops) > 0 {
			all[i].path = ops[0].GetPath()
			w.touched += touch(all[i].path)
		}
	}
	for i := range all {
		if sess, lane := s.Session(all[i].token), all[i].change.Lane; sess != nil && lane < uint32(len(sess.lanes)) {
			all[i].last = sess.lanes[lane]
		}
	}
	for i := range all {
		all[i].node = s.tree.nodes[all[i].path]
	}
	for i := range all {
		w.touched += int(all[i].last.GetId() + all[i].node.version() + all[i].node.listingVersion())
	}
	clear(all) // they would keep contents alive
	w.writes = all[:0]
}

func (s *State) warmCommands(commands []*pb.Command) {
	for _, c := range commands {
		s.writeWarmer.Add(c.Session, c.Change)
	}
	s.writeWarmer.Warm(s)
}

package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"
)

// Cell returns the id of the cell whose log this is, or zero if its founders had not yet met.
func (p Position) Cell() uint64 { return p.founding.cell() }

// Replay is for reading a stopped replica's log without a Node. Given the entry
// that follows p, it returns the next Position, and the Entry as a Node would hand
// it out once committed. Whether it was committed, the log alone cannot tell.
func (p Position) Replay(e *raftpb.Entry) (Position, Entry, error) {
	next, data, err := p.after(e)
	return next, Entry{Index: next.Index, Term: next.Term, Data: data, members: next.members}, cmp.Or(err, verify(e))
}

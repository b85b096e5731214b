package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/pb"
)

// Cell returns the id of the cell whose log this is, or zero if its founders had not yet met.
func (p Position) Cell() uint64 { return p.founding.cell() }

// ParseEarlyPosition reads the index and term of a position from before cells and
// members had ids. The result has no members, and is good only for Replay and Marshal.
func ParseEarlyPosition(b []byte) (Position, error) {
	var m pb.PeerPosition
	err := m.UnmarshalVT(b)
	return Position{Index: m.Index, Term: m.Term}, err
}

// Replay is for reading a stopped replica's log without a Node. Given the entry
// that follows p, it returns the next Position, and the Entry as a Node would hand
// it out once committed. Whether it was committed, the log alone cannot tell.
func (p Position) Replay(e *raftpb.Entry) (Position, Entry, error) {
	if isEarly := p.Index > 0 && len(p.members) == 0; isEarly && changesMembers(e) {
		e = &raftpb.Entry{Index: e.Index, Term: e.Term}
	}
	next, data, err := p.after(e)
	return next, Entry{Index: next.Index, Term: next.Term, Data: data, members: next.members}, cmp.Or(err, verify(e))
}

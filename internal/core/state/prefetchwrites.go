package state

import (
	"encoding/binary"

	"github.com/tallowmere/bastion/internal/pb"
)

// A WritePrefetcher is a Prefetcher for changes: their lanes, and the nodes that their
// first operations name. The zero value is ready, and its buffer is used again.
type WritePrefetcher struct {
	sessions Prefetcher
	writes   []prefetchedWrite
	paths    []string
	sink     int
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
		p.sessions.Sessions(all[i].token)
	}
	p.sessions.prefetchLanes(&s.Sessions)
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

// prefetchRecords touches the sessions whose records are about to be saved.
func (p *Prefetcher) prefetchRecords(sessions *SessionTable, records []changedRecord) {
	for _, r := range records {
		if r.key[0] == kindSession {
			p.Sessions(binary.BigEndian.Uint64([]byte(r.key[1:])))
		}
	}
	p.prefetchLanes(sessions)
	for _, slot := range p.sessions {
		lanes := sessions.bySlot[slot].lanes
		for _, l := range lanes[:min(len(lanes), pageLanes)] {
			p.sink += int(l.Id + l.Revision + l.Fingerprint)
		}
	}
}

// prefetchLanes touches the sessions that have been noted, and their first lanes.
func (p *Prefetcher) prefetchLanes(sessions *SessionTable) {
	p.prefetchSessions(sessions)
	p.tokens = p.tokens[:0]
	for _, slot := range p.sessions {
		if lanes := sessions.bySlot[slot].lanes; len(lanes) > 0 {
			p.sink += int(lanes[0].sum)
		}
	}
}

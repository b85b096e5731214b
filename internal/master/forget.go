package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A removal is a request to forget some of a session's interests.
type removal struct {
	caller   caller
	session  uint64
	forgets  []*pb.Forget
	proposed bool // it has been through the log
}

// removeInterests answers a removal once its interests are gone. It always goes through
// the log, and is then checked against the state, because an interest may still be on
// its way: if the two share an entry, the removal is applied first and must be repeated.
func (m *Master) removeInterests(r removal) {
	sess := m.state.Session(r.session)
	if sess == nil {
		r.caller.fail(state.ErrExpired)
		return
	}
	remains := func(f *pb.Forget) bool { return m.state.Lookup(f.Name).WouldForget(sess, f.Interest) }
	if r.proposed && !slices.ContainsFunc(r.forgets, remains) {
		r.caller.reply(&pb.Reply{})
		return
	}
	var p *proposal
	for _, f := range r.forgets {
		p = m.filling(len(f.Name) + interestOverhead)
		p.batch.Lost = append(p.batch.Lost, &pb.Interest{Session: r.session, Name: f.Name, Number: f.Interest})
	}
	r.proposed = true
	p.removals = append(p.removals, r)
}

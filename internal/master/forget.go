package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
	"github.com/tallowmere/bastion/internal/state"
)

// A removal is a request to forget some of a session's interests.
type removal struct {
	caller   caller
	session  uint64
	forgets  []*pb.Forget
	charge   share.Charge // while it waits for the log
	proposed bool         // it has been through the log
}

// removeInterests answers a removal once its interests are gone. Only those that exist
// are logged, so to forget costs the log no more than the interests did. But one may still
// be on its way, so the removal always waits for an entry, and is then checked again.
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
	size := readOverhead
	for _, f := range r.forgets {
		size += f.SizeVT() + opOverhead
	}
	var ok bool
	r.charge, ok = m.pools.reads.Take(sess.Principal(), size)
	switch {
	case !ok:
		r.caller.fail(errReadsFull)
		return
	case !slices.ContainsFunc(r.forgets, remains) && !m.rates.admitsFutile(m.now, sess.Principal(), m.state.Quota(sess)):
		r.charge.Release()
		r.caller.fail(errFutileRate)
		return
	}
	for _, f := range r.forgets {
		m.includeLoss(sess, f.Name, f.Interest)
	}
	r.proposed = true
	p := m.filling(interestOverhead)
	p.removals = append(p.removals, r)
}

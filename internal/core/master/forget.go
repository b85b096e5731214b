package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A removal is a request to forget some of a session's interests.
type removal struct {
	caller   link.Caller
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
		r.caller.Fail(state.ErrExpired)
		return
	}
	remains := func(f *pb.Forget) bool { return m.state.Interests.WouldForget(sess, f.Name, f.Interest) }
	if r.proposed && !slices.ContainsFunc(r.forgets, remains) { // mutant:C1-removeInterests
		r.caller.Reply(&pb.Reply{})
		return
	}
	size := readOverhead
	for _, f := range r.forgets {
		size += f.SizeVT() + opOverhead
	}
	var ok bool
	r.charge, ok = m.admission.pools.reads.Take(sess.Principal(), size)
	switch {
	case !ok:
		r.caller.Fail(m.admission.pools.errReadsFull)
		return
	case !slices.ContainsFunc(r.forgets, remains) && !m.admission.admitsNoOpRemoval(m.now, sess):
		r.charge.Release()
		r.caller.Fail(errNoOpRemovalRate)
		return
	}
	for _, f := range r.forgets {
		m.batcher.removeInterest(sess, f.Name, f.Interest)
	}
	r.proposed = true
	m.batcher.addRemoval(r)
}

// resumeRemovals looks again at removals whose entry has been applied.
func (m *Master) resumeRemovals(removals []removal) {
	for _, r := range removals {
		r.charge.Release()
		m.removeInterests(r)
	}
}

package master

// A proxy tells the master who its clients are, and can send anything in the name of a
// session that it carries. So that a stolen proxy's key is not an administrator's, an
// administrator's session never passes through a proxy that stands alone (revocation).
// Such a proxy sends administrators to the replicas, and the master does not rely on that.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

var errAdminByProxy = pb.Errorf(pb.Code_PERMISSION, "an administrator must connect to a replica, not to a proxy")

// RefuseAdministrators removes from a batch all that is done as an administrator, and fails
// those calls. Call it before Receive for a link that was made with a proxy's certificate.
// Reads, KeepAlives and acknowledgements are refused later, when a shard finds their session.
func (m *Master) RefuseAdministrators(from LinkID, up *pb.Uplink) {
	l := m.links.Find(from)
	if l == nil || up.Epoch != m.epoch {
		return
	}
	l.Standalone = true
	m.prefetchUnlessDone(up)
	isAdmin := func(token uint64) bool {
		sess := m.state.Session(token)
		return sess != nil && sess.Admin()
	}
	wasBulk := up.IsBulk()
	up.Calls = slices.DeleteFunc(up.Calls, func(call *pb.Call) bool {
		refused := needsAdministrator(call.Request) || call.Request.GetRead() == nil && isAdmin(call.Session) // mutant:revocation-RefuseAdministrators
		if refused {
			l.CallerOf(call).Fail(errAdminByProxy)
		}
		return refused
	})
	up.Forgets = slices.DeleteFunc(up.Forgets, func(i *pb.Interest) bool { return isAdmin(i.Session) })
	if wasBulk && !up.IsBulk() && !up.Reads {
		l.TakenCalls++ // Receive gives no credit for what is left
	}
	up.Locations = slices.DeleteFunc(up.Locations, func(a *pb.SessionLocation) bool { return isAdmin(a.Session) })
}

// needsAdministrator reports whether a request is an administrator's, whichever session it names.
func needsAdministrator(r *pb.Request) bool {
	question := r.GetQuestion()
	return r.GetOpen().GetPrincipal().GetRole() == pb.Principal_ADMIN || question != nil && !question.Stats
}

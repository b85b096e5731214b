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

// RefuseAdministrators has all that a batch does as an administrator refused. Call it before Receive for a link
// that was made with a proxy's certificate. Calls, KeepAlives and acknowledgements are refused when their session is found.
func (m *Master) RefuseAdministrators(from LinkID, up *pb.Uplink) {
	l := m.links.Find(from)
	if l == nil || up.Epoch != m.epoch {
		return
	}
	if !l.Standalone {
		m.meet()
		l.Standalone = true
	}
	up.Unread = slices.DeleteFunc(up.Unread, m.isAdmin)
	up.Locations = slices.DeleteFunc(up.Locations, func(a *pb.SessionLocation) bool { return m.isAdmin(a.Session) })
}

func (m *Master) isAdmin(token uint64) bool {
	sess := m.state.Session(token)
	return sess != nil && sess.Admin()
}

func (m *Master) isAdministrators(call *pb.Call) bool {
	return needsAdministrator(call.Request) || m.isAdmin(call.Session) // mutant:revocation-RefuseAdministrators
}

// needsAdministrator reports whether a request is an administrator's, whichever session it names.
func needsAdministrator(r *pb.Request) bool {
	question := r.GetQuestion()
	return r.GetOpen().GetPrincipal().GetRole() == pb.Principal_ADMIN || question != nil && !question.Stats
}

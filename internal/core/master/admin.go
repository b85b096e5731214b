package master

// A proxy tells the master who its clients are, and can send anything in the name of a
// session that it carries. So that a stolen proxy's key is not an administrator's, an
// administrator's session never passes through a proxy that stands alone (revocation).
// Such a proxy sends administrators to the replicas, and the master does not rely on that.

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

var errAdminByProxy = pb.Errorf(pb.Code_PERMISSION, "an administrator must connect to a replica, not to a proxy")

// RefuseAdministrators has all that comes by a link as an administrator's refused. Call it after LinkUp, for a link
// that was made with a proxy's certificate. Calls, KeepAlives and acknowledgements are refused when their session is found.
func (m *Master) RefuseAdministrators(id LinkID) {
	m.StopShards()
	m.links.Find(id).Standalone = true
}

func isAdmin(st *state.View, token uint64) bool {
	sess := st.Session(token)
	return sess != nil && sess.Admin()
}

func isAdministrators(st *state.View, call *pb.Call) bool {
	return needsAdministrator(call.Request) || isAdmin(st, call.Session) // mutant:revocation-RefuseAdministrators
}

// needsAdministrator reports whether a request is an administrator's, whichever session it names.
func needsAdministrator(r *pb.Request) bool {
	question := r.GetQuestion()
	return r.GetOpen().GetPrincipal().GetRole() == pb.Principal_ADMIN || question != nil && !question.Stats
}

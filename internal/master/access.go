package master

import (
	"cmp"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// permitRead refuses a read that the session has no right to (A1). It comes
// before all else, and again whenever a read that waited goes on, so neither a
// known version nor another caller's answer is a way round it.
//
// It returns the contest, if any, that keeps the answer out of the session's
// cache: over the name, or over the session's right to it (C3, A2).
func (m *Master) permitRead(sess *state.Session, name string, found state.Lookup) (*contest, *pb.Error) {
	list, err := m.state.PermitRead(sess, found)
	if c := m.contested[name]; c != nil || list == "" || m.contested[list] == nil {
		return c, err
	}
	return cmp.Or(m.contested[state.Loss(list, sess.Principal())], m.contested[state.Loss(list, pb.Everyone)]), nil
}

package master

import (
	"net/netip"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// whereabouts are where a session last connected from. They stay when the
// connection goes, for it is the dead that operators ask about. They are apart
// from the standing, which every KeepAlive touches, and hold no pointer.
type whereabouts struct {
	session uint64 // its ID, since slots are used again
	stamp   int64  // of the connection's newest KeepAlive
	ip      [16]byte
	port    uint16
}

// arrive notes the addresses that a proxy reports.
func (m *Master) arrive(arrivals []*pb.Arrival) {
	for _, a := range arrivals {
		var from netip.AddrPort
		sess := m.state.Session(a.Session)
		if sess == nil || from.UnmarshalBinary(a.Address) != nil {
			continue
		}
		if w := m.logbook.whereabouts.at(sess.Slot); w.session != sess.ID || pb.Supersedes(a.Stamp, w.stamp) {
			*w = whereabouts{sess.ID, a.Stamp, from.Addr().As16(), from.Port()}
		}
	}
}

func (m *Master) address(sess *state.Session) string {
	w := m.logbook.whereabouts.at(sess.Slot)
	if w.session != sess.ID {
		return ""
	}
	return netip.AddrPortFrom(netip.AddrFrom16(w.ip).Unmap(), w.port).String()
}

package lease

import (
	"net/netip"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A location is where a session last connected from. It stays when the
// connection goes, for it is the dead that operators ask about. It is apart
// from the Record, which every KeepAlive touches, and holds no pointer. That one's lock guards it.
type location struct {
	session uint64 // its ID, since slots are used again
	stamp   int64  // of the connection's newest KeepAlive
	ip      [16]byte
	port    uint16
}

// Locate notes the addresses that a proxy reports. Shards may call it.
func (t *Table) Locate(locations []*pb.SessionLocation) {
	for _, a := range locations {
		var from netip.AddrPort
		sess := t.state.Session(a.Session)
		if sess == nil || from.UnmarshalBinary(a.Address) != nil {
			continue
		}
		t.Of(sess).Lock()
		if loc := t.locations.at(sess.Slot); loc.session != sess.ID || pb.Supersedes(a.Stamp, loc.stamp) {
			*loc = location{sess.ID, a.Stamp, from.Addr().As16(), from.Port()}
		}
		t.Of(sess).Unlock()
	}
}

// Address returns where a session last connected from, or "".
func (t *Table) Address(sess *state.Session) string {
	t.Of(sess).Lock()
	defer t.Of(sess).Unlock()
	loc := t.locations.at(sess.Slot)
	if loc.session != sess.ID {
		return ""
	}
	return netip.AddrPortFrom(netip.AddrFrom16(loc.ip).Unmap(), loc.port).String()
}

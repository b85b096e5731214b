package relay

// A gateway makes a connection for each KeepAlive call, and a caller whose call is late makes another beside it. If only
// the session's newest connection were answered, then on a slow link each repeat would cost the last its renewal, for ever.
// So a connection that wants only the session lease gets the answers to its own KeepAlives, whoever has overtaken it.
// It still gets no answer to another's (L2). One that caches is answered only while it is current, as invalidations go there.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxRenewers bounds the search for a renewal's connection. Java has at most about half as many calls under way.
const maxRenewers = 16

// renewers are the connections that want only the session lease: by token, oldest first.
type renewers map[uint64][]*client

func (rs renewers) add(c *client) {
	if c.isRenewer {
		return
	}
	if others := rs[c.token]; len(others) == maxRenewers {
		rs.remove(others[0])
	}
	c.isRenewer = true
	rs[c.token] = append(rs[c.token], c)
}

func (rs renewers) remove(c *client) {
	if !c.isRenewer {
		return
	}
	c.isRenewer = false
	rs[c.token] = slices.DeleteFunc(rs[c.token], func(other *client) bool { return other == c })
	if len(rs[c.token]) == 0 {
		delete(rs, c.token)
	}
}

// toOvertaken gives a session's end to its renewers that are not current, or a renewal to the one that asked for it.
func (r *Relay) toOvertaken(token uint64, f *pb.ServerFrame) {
	for _, c := range r.clients.renewers[token] {
		if r.clients.isCurrent(c) {
			continue
		}
		if f.Ended || f.Renewal != nil && c.acceptRenewal(f.Renewal.KeepAlive) {
			r.sendLeaseFrame(c, f)
			if !f.Ended {
				return
			}
		}
	}
}

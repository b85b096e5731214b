package relay

// A fleet may share one principal, so no number of connections is too many for
// one. But sessions have a quota. So a crowded proxy hangs up on the connections
// that are not some live session's one. A client that was only frozen, or slow,
// connects again and loses nothing by it (L4).

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// timeToSettle is how long a new connection has to open a session, or to renew one.
const timeToSettle = 2 * time.Second

// settle notes that the master has granted leases to a connection's session.
func (c *client) settle(now clock.Instant, leases *pb.Leases) {
	c.settledUntil = max(c.settledUntil, now.Add(time.Duration(leases.GetSession())))
}

// Squatters returns, in order, the connections that serve no live session.
// Nobody can prove to have one until a master has had time to renew it, and so long it returns none.
func (r *Relay) Squatters() (ids []ClientID) {
	if r.master == "" || r.now.Sub(r.pending.began) <= timeToSettle {
		return nil
	}
	for id, c := range r.clients {
		live := r.bySession[c.token] == c && r.now < c.settledUntil
		if !live && r.now.Sub(c.came) > timeToSettle {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

package relay

import (
	"net/netip"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Tick reports minArrivals, or one in arrivalShare of those waiting if that is
// more. A new master must hear of every client, but has better things to do first.
const (
	minArrivals  = 8
	arrivalShare = 1024
)

// Locate says where a client has connected from, for the master to tell operators.
func (r *Relay) Locate(id ClientID, from netip.AddrPort) { r.clients[id].from = from }

// queueArrival is for when a connection's session becomes known, and for a new master.
func (r *Relay) queueArrival(c *client) {
	if r.master != "" && c.token != 0 && c.from.IsValid() {
		r.pending.arrivals = append(r.pending.arrivals, c)
	}
}

func (r *Relay) flushArrivals() {
	waiting := r.pending.arrivals
	if len(waiting) == 0 {
		return
	}
	up := &pb.Uplink{Epoch: r.epoch}
	n := min(len(waiting), max(minArrivals, len(waiting)/arrivalShare))
	for _, c := range waiting[:n] {
		address, _ := c.from.MarshalBinary() // never fails
		up.Arrivals = append(up.Arrivals, &pb.Arrival{Session: c.token, Stamp: c.stamp, Address: address})
	}
	clear(waiting[:n])
	r.pending.arrivals = waiting[n:]
	r.out.ToReplica(r.master, up)
}

package relay

import (
	"net/netip"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A client is one connection.
type client struct {
	id    ClientID
	who   *pb.Principal
	from  netip.AddrPort
	token uint64 // 0 until its session is open

	came, settledUntil clock.Instant // see squatter.go

	calls map[uint64]*call // unanswered, by id
	bytes int
	lines [kinds]line // those of them that this master has not had

	stamp           int64 // of its newest KeepAlive
	unrenewed       bool  // which has not been answered
	keepAliveQueued bool

	pingedIn clock.Instant // the end of the last period in which it did

	owes int // invalidations passed to it, less acknowledgements passed on
}

// Connect adds a client, with the secret of its session if it has one.
func (r *Relay) Connect(id ClientID, who *pb.Principal, secret uint64) {
	r.vitals.Connects++
	r.clients[id] = &client{id: id, who: who, token: pb.Token(secret, who), came: r.now, calls: map[uint64]*call{}}
}

// Disconnect removes a client. Its session is the master's business (L4).
func (r *Relay) Disconnect(id ClientID) {
	c := r.clients[id]
	delete(r.clients, id)
	if r.bySession[c.token] == c {
		delete(r.bySession, c.token)
	}
	for _, k := range c.calls {
		k.charge.Release()
	}
	c.calls, c.lines = nil, [kinds]line{} // it may stay in a queue for a while
}

// FromClient takes a frame from a client.
func (r *Relay) FromClient(now clock.Instant, id ClientID, f *pb.ClientFrame) {
	r.advance(now)
	c := r.clients[id]
	if f.Ping && !f.Routine {
		r.countPing(c)
	}
	if f.Ping {
		r.out.ToClient(id, r.pong(), true)
	}
	if f.KeepAlive > c.stamp && c.token != 0 {
		if c.stamp == 0 {
			r.queueArrival(c)
		}
		c.stamp, c.unrenewed = f.KeepAlive, true
		if other := r.bySession[c.token]; other == nil || pb.Supersedes(c.stamp, other.stamp) {
			r.bySession[c.token] = c
		}
		r.queueKeepAlive(c)
	}
	for _, ack := range f.Acks[:min(len(f.Acks), c.owes)] { // so that a flood goes no further
		c.owes--
		r.queueAck(c, ack)
	}
	r.queueForgets(c, f.Forgets)
	for _, request := range f.Requests {
		r.call(c, request)
	}
}

// toSession sends a frame about a session's leases, if the session is here.
func (r *Relay) toSession(token uint64, f *pb.ServerFrame) {
	c := r.bySession[token]
	if c == nil {
		return
	}
	r.vitals.Invalidations += uint64(len(f.Invalidations))
	c.owes += len(f.Invalidations) + len(f.Renewal.GetOwed())
	c.settle(r.now, f.Renewal.GetLeases())
	if f.Ended || f.Renewal.GetKeepAlive() >= c.stamp {
		c.unrenewed = false
	}
	r.out.ToClient(c.id, f, !f.Ended) // the end must not overtake the last replies
}

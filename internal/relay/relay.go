// Package relay is a proxy's logic: it gathers many clients' frames into
// batches for the master, and deals the master's batches out again.
//
// Nothing here is needed for safety. A relay never renews a lease or
// acknowledges for a client, so it may die, hang or replay at any moment.
// What it adds is that clients need not notice a failover: it remembers what
// is unanswered, and sends that to the next master (F3).
package relay

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A ClientID names one client's connection. It is never used again.
type ClientID uint64

// An Outbox takes what a Relay sends. It must not block or call back.
type Outbox interface {
	ToClient(id ClientID, f *pb.ServerFrame, urgent bool)
	ToReplica(name string, batch *pb.Uplink)
}

// Relay is the state of one proxy. It is not safe for concurrent use.
type Relay struct {
	out       Outbox
	id        uint64        // see Identify
	now       clock.Instant // of the last Tick, or frame from a client
	clients   map[ClientID]*client
	bySession map[uint64]*client
	pools     pools

	cell    cell
	self    self
	usher   usher
	master  string // the linked replica that claims the highest epoch, if any
	epoch   uint64
	outage  bool // other proxies have no master either
	jammed  bool // answers are waiting for the network
	pings   pings
	pending pending
	shelf   shelf
	vitals  Vitals

	reach     reach
	isolation isolation
}

// New returns a relay with no clients and no replicas.
func New(out Outbox) *Relay {
	return &Relay{
		out:       out,
		clients:   map[ClientID]*client{},
		bySession: map[uint64]*client{},
		pools:     newPools(),
		cell:      cell{reports: map[string]*pb.Report{}},
	}
}

// Identify gives the proxy an id, which must be random and not zero. By it the
// master knows the proxy on any link, and so whether its clients can be heard (P6).
func (r *Relay) Identify(id uint64) { r.id = id }

// Master returns the name of the replica that is being sent to, or "".
func (r *Relay) Master() string { return r.master }

// SetOutage says whether the other proxies that were last asked had no master.
func (r *Relay) SetOutage(outage bool) { r.outage = outage }

// Shared reports whether several principals have lately made calls, here or through other proxies.
func (r *Relay) Shared() bool { return r.pending.shared(r.now) }

// HoldReads says whether answers come faster than they can be sent on. If so
// the reads wait here, where clients take turns, and cost the master nothing.
func (r *Relay) HoldReads(jammed bool) { r.jammed = jammed }

// FromReplica takes a batch from a replica. A master that has since been
// replaced checked its lease before it sent, so its word on leases is passed on too.
func (r *Relay) FromReplica(name string, d *pb.Downlink) {
	if d.Report != nil && r.cell.isForeign(d.Report) {
		r.LinkDown(name)
		return
	}
	if d.Report != nil {
		r.cell.reports[name] = d.Report
		r.follow()
		r.learnReplicas(name, d.Report)
		r.answerStatus()
		r.echo(name)
	}
	r.dealLeases(d)
	// A call must have one reply, so the old master's are dropped once a new one is asked. Or a
	// client could use its id again between the two, and have one read's answer shelved as another's.
	if r.master == "" || d.Epoch == r.epoch {
		for _, replies := range d.Replies {
			r.deal(replies)
		}
		r.dealVersions(d.Versions)
	}
	for _, token := range d.Ended {
		r.toSession(token, &pb.ServerFrame{Ended: true})
	}
	if name == r.master && d.Epoch == r.epoch {
		r.pending.credit(r.now, d.Bulk, int(d.Taken))
		if d.Shared {
			r.pending.sharedUntil = r.now.Add(callingFor)
		}
	}
}

// echo answers the master's heartbeat. It goes after the KeepAlives that a new master is sent again.
func (r *Relay) echo(to string) {
	if to == r.master && r.id != 0 {
		r.out.ToReplica(to, &pb.Uplink{Epoch: r.epoch, ProxyId: r.id, Echo: true})
	}
}

// dealLeases passes on invalidations and renewals.
func (r *Relay) dealLeases(d *pb.Downlink) {
	for _, f := range d.Fanouts {
		frame := &pb.ServerFrame{Invalidations: []*pb.Invalidation{f.Invalidation}}
		for _, token := range f.Sessions {
			r.toSession(token, frame)
		}
	}
	for i, token := range d.Renewed.GetSessions()[:min(len(d.Renewed.GetSessions()), len(d.Renewed.GetStamps()))] {
		r.toSession(token, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: d.Renewed.Stamps[i], Leases: d.Leases}, Busy: r.busy()})
	}
	for _, sr := range d.Renewals {
		r.toSession(sr.Session, &pb.ServerFrame{Renewal: sr.Renewal, Busy: r.busy()})
	}
}

// deal passes on a reply to all who asked for it.
func (r *Relay) deal(replies *pb.Replies) {
	for i, id := range replies.Ids[:min(len(replies.Ids), len(replies.Clients))] {
		c := r.clients[ClientID(replies.Clients[i])]
		if a := replies.Reply.GetAnswer(); a != nil {
			r.shelf.put(c.read(id), a)
		}
		if c != nil && replies.Reply.GetError().GetCode() == pb.Code_OVERLOADED {
			r.pending.large.charge(r.now, c.who.GetName(), c.calls[id], refusalFactor)
		}
		r.reply(c, id, replies.Reply)
	}
}

// Tick sends the KeepAlives that have gathered. Call it every few milliseconds.
func (r *Relay) Tick(now clock.Instant) {
	r.advance(now)
	r.flushKeepAlives()
	r.flushArrivals()
	r.pending.large.release(now, r.pending.shared(now), r.queueCall)
	r.answerStatus()
	r.probe()
	r.announce()
	r.spread()
}

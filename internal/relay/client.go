package relay

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Past these, requests are refused, and the library asks again later.
const (
	maxClientCalls = 1 << 15
	maxClientBytes = 32 << 20
	maxRelayBytes  = 512 << 20
	callOverhead   = 256
	opOverhead     = 192 // in memory, though it may be two bytes on the wire
)

var errOverloaded = &pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED, Shed: true, Message: "the cell is overloaded; try again"}}

var errNotAdmin = &pb.Reply{Error: pb.Errorf(pb.Code_PERMISSION, "only an administrator may ask that")}

// A client is one connection.
type client struct {
	id    ClientID
	who   *pb.Principal
	from  netip.AddrPort
	token uint64 // 0 until its session is open

	calls map[uint64]*call // unanswered, by id
	bytes int
	lines [kinds]line // those of them that this master has not had

	stamp           int64 // of its newest KeepAlive
	unrenewed       bool  // which has not been answered
	keepAliveQueued bool

	owes int // invalidations passed to it, less acknowledgements passed on
}

// A call is a request that has not been answered.
type call struct {
	*pb.Request
	size int
	came clock.Instant
	sent bool       // to any master
	kept *pb.Answer // what the master has been told that we have
}

// Connect adds a client, with the secret of its session if it has one.
func (r *Relay) Connect(id ClientID, who *pb.Principal, secret uint64) {
	r.vitals.Connects++
	r.clients[id] = &client{id: id, who: who, token: pb.Token(secret, who), calls: map[uint64]*call{}}
}

// Disconnect removes a client. Its session is the master's business (L4).
func (r *Relay) Disconnect(id ClientID) {
	c := r.clients[id]
	delete(r.clients, id)
	if r.bySession[c.token] == c {
		delete(r.bySession, c.token)
	}
	r.bytes -= c.bytes
	c.calls, c.lines = nil, [kinds]line{} // it may stay in a queue for a while
}

// FromClient takes a frame from a client.
func (r *Relay) FromClient(now clock.Instant, id ClientID, f *pb.ClientFrame) {
	r.now = now
	c := r.clients[id]
	if f.Ping {
		r.out.ToClient(id, &pb.ServerFrame{Pong: true, Adrift: r.master == "", Outage: r.master == "" && r.outage}, true)
	}
	if f.KeepAlive > c.stamp && c.token != 0 {
		if c.stamp == 0 {
			r.queueArrival(c)
		}
		c.stamp, c.unrenewed = f.KeepAlive, true
		// Of a session's connections, the live one has the newest stamp.
		if other := r.bySession[c.token]; other == nil || other.stamp <= c.stamp {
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
		r.call(now, c, request)
	}
}

func (r *Relay) call(now clock.Instant, c *client, request *pb.Request) {
	if c.calls[request.Id] != nil {
		return
	}
	if request.Open != nil {
		request.Open.Principal = c.who
	}
	size := request.SizeVT()
	r.vitals.Requests++
	r.vitals.RequestBytes += uint64(size)
	size += callOverhead + opOverhead*len(request.Change.GetTxn().GetOps())
	if q := request.Question; q != nil && !q.Pulse && c.who.GetRole() != pb.Principal_ADMIN {
		r.send(c, request.Id, errNotAdmin)
		return
	}
	if len(c.calls) >= maxClientCalls || c.bytes+size > maxClientBytes || r.bytes+size > maxRelayBytes || r.hopeless(c, request) {
		r.send(c, request.Id, errOverloaded)
		return
	}
	k := &call{Request: request, size: size, came: now}
	c.calls[request.Id] = k
	c.bytes += size
	r.bytes += size
	if request.Status {
		r.askStatus(now, c, request.Id)
		return
	}
	r.queueCall(c, k)
}

// requeue gives a new master all of a client's calls.
func (r *Relay) requeue(c *client) {
	c.lines = [kinds]line{}
	if len(c.calls) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.calls)) {
		if k := c.calls[id]; !k.Status {
			k.came = r.now // a failover says nothing of how long the queue is
			r.queueCall(c, k)
		}
	}
}

// reply passes on the first reply to a call, if the client (maybe nil) is still here.
func (r *Relay) reply(c *client, id uint64, reply *pb.Reply) {
	if c == nil || c.calls[id] == nil || reply == nil {
		return
	}
	size := c.calls[id].size
	delete(c.calls, id)
	c.bytes -= size
	r.bytes -= size
	if reply.Opened != nil && c.token == 0 {
		c.token = pb.Token(reply.Opened.Secret, c.who)
		r.bySession[c.token] = c
		r.queueArrival(c)
	}
	r.send(c, id, reply)
}

// send gives a client its own copy of a reply that others may share.
func (r *Relay) send(c *client, id uint64, shared *pb.Reply) {
	r.vitals.countReply(shared)
	r.out.ToClient(c.id, &pb.ServerFrame{Replies: []*pb.Reply{{
		Id: id, Error: shared.Error, Opened: shared.Opened, Answer: shared.Answer,
		Revision: shared.Revision, Grant: shared.Grant, Lock: shared.Lock, Status: shared.Status, Findings: shared.Findings, Usage: shared.Usage,
	}}}, false)
}

// toSession sends a frame about a session's leases, if the session is here.
func (r *Relay) toSession(token uint64, f *pb.ServerFrame) {
	c := r.bySession[token]
	if c == nil {
		return
	}
	r.vitals.Invalidations += uint64(len(f.Invalidations))
	c.owes += len(f.Invalidations) + len(f.Renewal.GetOwed())
	if f.Ended || f.Renewal.GetKeepAlive() >= c.stamp {
		c.unrenewed = false
	}
	r.out.ToClient(c.id, f, !f.Ended) // the end must not overtake the last replies
}

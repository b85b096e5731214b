package relay

import (
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
)

// A call is a request that has not been answered.
type call struct {
	*pb.Request
	size   int
	charge share.Charge // for that size
	came   clock.Instant
	paced  bool       // it has waited for its principal's pace of large changes
	sent   bool       // to any master
	kept   *pb.Answer // what the master has been told that we have
}

// call keeps a request until it is answered, unless it has it already.
func (r *Relay) call(c *client, request *pb.Request) {
	if c.calls[request.Id] != nil {
		return
	}
	if request.Open != nil {
		request.Open.Principal = c.who
	}
	if request.Read != nil && r.now >= c.settledUntil {
		request.Read.First = false // the master would log it without asking if there is a session
	}
	r.pending.callers.Note(c.who.GetName(), r.now.Add(callingFor)) // even if it is refused, or is for status
	size := request.SizeVT()
	r.vitals.Requests++
	r.vitals.RequestBytes += uint64(size)
	size += overhead(request)
	if refusal := r.refusal(c, request, size); refusal != nil {
		r.send(c, request.Id, refusal)
		return
	}
	charge, ok := r.pools.take(c.who.GetName(), request, size)
	if !ok {
		r.send(c, request.Id, errPoolFull)
		return
	}
	k := &call{Request: request, size: size, charge: charge, came: r.now}
	c.calls[request.Id] = k
	c.bytes += size
	if request.Status {
		r.askStatus(c, request.Id)
	} else {
		r.queueCall(c, k)
	}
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
	k := c.calls[id]
	delete(c.calls, id)
	c.bytes -= k.size
	k.charge.Release()
	if reply.Opened != nil && c.token == 0 {
		c.token = pb.Token(reply.Opened.Secret, c.who)
		r.bySession[c.token] = c
		c.settle(r.now, reply.Opened.Leases)
		r.queueArrival(c)
	}
	r.send(c, id, reply)
}

// send gives a client a reply that others may share.
func (r *Relay) send(c *client, id uint64, shared *pb.Reply) {
	r.vitals.countReply(shared)
	r.out.ToClient(c.id, &pb.ServerFrame{Replies: []*pb.Reply{shared.For(id)}, Busy: r.busy()}, false)
}

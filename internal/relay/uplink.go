package relay

import "github.com/tallowmere/bastion/internal/pb"

const (
	// window is how many bulk batches the master may have from us at once.
	// It keeps the master's queue short, so that it always reads on and finds
	// the urgent batches (L5). The rest waits here, in each client's own queue.
	window     = 8
	batchCalls = 256
	batchBytes = 512 << 10
	maxForgets = 4096 // past it they are dropped, and clients send them again
)

// pending is what has yet to go to the present master.
type pending struct {
	keepAlives []*client
	arrivals   []*client
	acks       []*pb.Acks
	ackOf      map[uint64]*pb.Acks // by round

	turns   []*client // those with unsent calls, who send one each in turn
	forgets []*pb.Interest
	credit  int
}

func (r *Relay) queueKeepAlive(c *client) {
	if r.master != "" && c.unrenewed && !c.keepAliveQueued {
		c.keepAliveQueued = true
		r.pending.keepAlives = append(r.pending.keepAlives, c)
	}
}

func (r *Relay) queueAck(c *client, ack *pb.Ack) {
	if r.master == "" || ack.Epoch != r.epoch {
		return // it counts for no other master (C7)
	}
	p := &r.pending
	acks := p.ackOf[ack.Round]
	if acks == nil {
		if p.ackOf == nil {
			p.ackOf = map[uint64]*pb.Acks{}
		}
		acks = &pb.Acks{Ack: &pb.Ack{Epoch: ack.Epoch, Round: ack.Round}}
		p.ackOf[ack.Round], p.acks = acks, append(p.acks, acks)
	}
	acks.Sessions = append(acks.Sessions, c.token)
}

func (r *Relay) queueForgets(c *client, forgets []*pb.Forget) {
	for _, f := range forgets {
		if r.master != "" && len(r.pending.forgets) < maxForgets && len(f.Name) <= pb.MaxName {
			r.pending.forgets = append(r.pending.forgets, &pb.Interest{Session: c.token, Name: f.Name, Number: f.Interest})
		}
	}
}

func (r *Relay) takeTurn(c *client) {
	if r.master != "" && len(c.unsent) > 0 && !c.inTurn {
		c.inTurn = true
		r.pending.turns = append(r.pending.turns, c)
	}
}

func (p *pending) bulk() bool { return p.credit > 0 && len(p.turns)+len(p.forgets) > 0 }

// Flush sends what somebody is waiting for. KeepAlives wait for Tick.
func (r *Relay) Flush() {
	p := &r.pending
	if len(p.acks) > 0 {
		r.out.ToReplica(r.master, &pb.Uplink{Epoch: r.epoch, Acks: p.acks})
		p.acks, p.ackOf = nil, nil
	}
	for p.bulk() {
		batch := &pb.Uplink{Epoch: r.epoch, Calls: r.nextCalls(), Forgets: p.forgets}
		if p.forgets = nil; batch.IsBulk() {
			p.credit--
			r.out.ToReplica(r.master, batch)
		}
	}
}

func (r *Relay) nextCalls() []*pb.Call {
	var calls []*pb.Call
	p := &r.pending
	for size := 0; len(p.turns) > 0 && len(calls) < batchCalls && size < batchBytes; {
		c := p.turns[0]
		p.turns, c.inTurn = p.turns[1:], false
		if len(c.unsent) == 0 {
			continue // it has left
		}
		request := c.unsent[0]
		c.unsent[0] = nil
		c.unsent = c.unsent[1:]
		calls = append(calls, &pb.Call{Client: uint64(c.id), Session: c.token, Request: request})
		size += request.SizeVT()
		r.takeTurn(c)
	}
	return calls
}

func (r *Relay) flushKeepAlives() {
	if len(r.pending.keepAlives) == 0 {
		return
	}
	ka := &pb.KeepAlives{}
	for _, c := range r.pending.keepAlives {
		c.keepAliveQueued = false
		ka.Sessions, ka.Stamps = append(ka.Sessions, c.token), append(ka.Stamps, c.stamp)
	}
	r.pending.keepAlives = nil
	r.out.ToReplica(r.master, &pb.Uplink{Epoch: r.epoch, KeepAlives: ka})
}

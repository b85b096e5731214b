package relay

import "github.com/tallowmere/bastion/internal/pb"

const (
	// window is how many batches of one kind the master may have from us at once.
	// It keeps the master's queue short, so that it always reads on and finds
	// the urgent batches (L5). The rest waits here, in each client's own queue.
	window     = 4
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

	queues  [kinds]queue
	forgets []*pb.Interest // they go with reads
}

// Reads wait apart from other calls. A fleet with cold caches has a million
// of them, and their answers are large: no change should queue behind that.
const (
	kindPrompt = iota
	kindRead
	kinds
)

func kindOf(read bool) int {
	if read {
		return kindRead
	}
	return kindPrompt
}

// A queue is the calls of one kind.
type queue struct {
	turns []*client // those with unsent calls, who send one each in turn
	out   int       // batches that the master has yet to take
}

// A line is one client's part of a queue. It has a turn unless it is empty.
type line []*call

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

func (r *Relay) queueCall(c *client, k *call) {
	if r.master == "" {
		return // the next is given it
	}
	kind := kindOf(k.Read != nil)
	if c.lines[kind] = append(c.lines[kind], k); len(c.lines[kind]) == 1 {
		r.pending.queues[kind].turns = append(r.pending.queues[kind].turns, c)
	}
}

// Flush sends what somebody is waiting for. KeepAlives wait for Tick.
func (r *Relay) Flush() {
	p := &r.pending
	if len(p.acks) > 0 {
		r.out.ToReplica(r.master, &pb.Uplink{Epoch: r.epoch, Acks: p.acks})
		p.acks, p.ackOf = nil, nil
	}
	for kind := range p.queues {
		for q := &p.queues[kind]; q.out < window && (len(q.turns) > 0 || kind == kindRead && len(p.forgets) > 0); {
			batch := &pb.Uplink{Epoch: r.epoch, Calls: r.nextCalls(kind), Reads: kind == kindRead}
			if batch.Reads {
				batch.Forgets, p.forgets = p.forgets, nil
			}
			if batch.IsBulk() {
				q.out++
				r.out.ToReplica(r.master, batch)
			}
		}
	}
}

func (r *Relay) nextCalls(kind int) []*pb.Call {
	var calls []*pb.Call
	q := &r.pending.queues[kind]
	for size := 0; len(q.turns) > 0 && len(calls) < batchCalls && size < batchBytes; {
		c := q.turns[0]
		q.turns = q.turns[1:]
		line := c.lines[kind]
		if len(line) == 0 {
			continue // it has left
		}
		k := line[0]
		if line[0], c.lines[kind] = nil, line[1:]; len(line) > 1 {
			q.turns = append(q.turns, c)
		}
		if k.tooLate(r.now) {
			r.reply(c, k.Id, errOverloaded)
			continue
		}
		k.kept, k.sent = r.shelf.get(k.Read), true
		calls = append(calls, &pb.Call{Client: uint64(c.id), Session: c.token, Request: k.Request, Kept: k.kept.GetVersion()})
		size += k.size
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

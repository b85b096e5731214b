package relay

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
)

const (
	maxForgets = 4096 // of those that came in frames, not in requests; past it they are dropped

	// Many proxies send smaller batches of reads, so that the master's queue has
	// about cellReads in all. There they wait in order, and none can overtake.
	cellReads  = 16 << 10
	leastReads = 32
)

// pending is what has yet to go to the present master.
type pending struct {
	began   clock.Instant // when we turned to it
	takenAt clock.Instant // when it last gave credit

	keepAlives []*client
	arrivals   []*client
	acks       []*pb.Acks
	ackOf      map[uint64]*pb.Acks // by round

	// turns has the clients with unsent calls. Principals get equal bytes, and
	// within a principal the clients send one call each in turn.
	turns   [kinds]share.Queue[*client]
	large   largeChanges
	callers share.Recent
	forgets []*pb.Interest // they go with reads

	prompt, reads batchWindow
	sharedUntil   clock.Instant // the master has said that several principals are calling
}

// shared reports whether several principals are calling. Those at other proxies count, since they wait in the same queue at the master.
func (p *pending) shared(now clock.Instant) bool {
	return now < p.sharedUntil || p.callers.Several(now)
}

// Reads wait apart from other calls. A fleet with cold caches has a million
// of them, and their answers are large: no change should queue behind that.
// Nor should a read that fills no cache, for it is often the first half of a change.
const (
	kindPrompt = iota
	kindFetch
	kindFill
	kinds
)

func kindOf(request *pb.Request) int {
	switch {
	case request.Revalidate != nil, len(request.Forgets) > 0: // a Forget stays behind the read that showed its interest
		return kindFill
	case request.Read == nil:
		return kindPrompt
	case request.Read.Interest == 0:
		return kindFetch
	}
	return kindFill
}

// readers returns about how many principals have reads to send.
func (p *pending) readers() int {
	return max(p.turns[kindFetch].Principals(), p.turns[kindFill].Principals())
}

// credit notes that the master has taken batches.
func (p *pending) credit(now clock.Instant, reads bool, taken int) {
	if taken > 0 {
		p.takenAt = now
	}
	if reads {
		p.reads.taken(taken)
	} else {
		p.prompt.taken(taken)
	}
}

// A line is one client's calls of one kind. It has a turn unless it is empty.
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
	r.pending.callers.Note(c.who.GetName(), r.now.Add(callingFor))
	kind := kindOf(k.Request)
	if c.lines[kind] = append(c.lines[kind], k); len(c.lines[kind]) == 1 {
		r.pending.turns[kind].Push(c.who.GetName(), c)
	}
}

// Flush sends what somebody is waiting for. KeepAlives wait for Tick.
func (r *Relay) Flush() {
	p := &r.pending
	if len(p.acks) > 0 {
		r.out.ToReplica(r.master, &pb.Uplink{Epoch: r.epoch, Acks: p.acks})
		p.acks, p.ackOf = nil, nil
	}
	shared := p.shared(r.now)
	for p.prompt.open(r.now, shared, p.turns[kindPrompt].Principals()) && p.turns[kindPrompt].Len() > 0 {
		r.sendCalls(&pb.Uplink{Calls: r.takeCalls(nil, kindPrompt, batchCalls)}, &p.prompt)
	}
	for !r.jammed && p.reads.open(r.now, shared, p.readers()) && p.turns[kindFetch].Len()+p.turns[kindFill].Len()+len(p.forgets) > 0 {
		r.sendCalls(&pb.Uplink{Reads: true, Calls: r.takeReads(), Forgets: p.forgets}, &p.reads)
		p.forgets = nil
	}
}

func (r *Relay) sendCalls(batch *pb.Uplink, w *batchWindow) {
	if batch.Epoch = r.epoch; batch.IsBulk() {
		w.sent(r.now)
		r.out.ToReplica(r.master, batch)
	}
}

// takeReads gives each kind of read half a batch, and what the other leaves.
func (r *Relay) takeReads() []*pb.Call {
	most := min(max(cellReads/window/max(len(r.cell.proxies), 1), leastReads), batchCalls)
	calls := r.takeCalls(nil, kindFetch, most/2)
	calls = r.takeCalls(calls, kindFill, most)
	return r.takeCalls(calls, kindFetch, most)
}

// takeCalls adds calls of one kind to a batch, until it has so many.
func (r *Relay) takeCalls(calls []*pb.Call, kind, most int) []*pb.Call {
	p := &r.pending
	turns, w := &p.turns[kind], &p.reads
	if kind == kindPrompt {
		w = &p.prompt
	}
	limit := w.limit(r.now, p.shared(r.now), turns.Principals())
	for size := 0; turns.Len() > 0 && len(calls) < most && size < limit; {
		turns.Pop(func(c *client) (cost int) {
			k := r.takeCall(c, kind)
			if k == nil {
				return 0
			}
			k.kept, k.sent = r.shelf.get(k.Read), true
			calls = append(calls, &pb.Call{Client: uint64(c.id), Session: c.token, Request: k.Request, Kept: k.kept.GetVersion()})
			size += k.size
			return k.size
		})
	}
	return calls
}

// takeCall takes the first call from a client's line, and queues the client again
// if it has more. It returns nil if the client has left, or the call is held or shed.
func (r *Relay) takeCall(c *client, kind int) *call {
	line, principal := c.lines[kind], c.who.GetName()
	if len(line) == 0 {
		return nil
	}
	k := line[0]
	line[0], c.lines[kind] = nil, line[1:]
	if len(line) > 1 {
		r.pending.turns[kind].Push(principal, c)
	}
	if k.tooLate(r.now) {
		r.reply(c, k.Id, errOverloaded)
		return nil
	}
	if !r.pending.large.admit(r.now, r.pending.shared(r.now), c, k) {
		return nil
	}
	return k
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
	r.out.ToReplica(r.master, &pb.Uplink{Epoch: r.epoch, ProxyId: r.id, KeepAlives: ka})
}

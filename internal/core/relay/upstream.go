package relay

// The way from a client to the master: a frame comes in, its requests are admitted and
// queued on the uplink, and Flush sends the batches for which the master has given credit.

import (
	"net/netip"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Connect adds a client, with the secret of its session if it has one.
func (r *Relay) Connect(id ClientID, principal *pb.Principal, secret uint64) {
	r.stats.Connects++
	r.clients.add(r.now, id, principal, pb.Token(secret, principal))
	c := r.clients.byID[id]
	c.cache.tracked = secret == 0 // mutant:C10-Connect
	r.lists.add(c)
	r.fanouts.lanes.add(c)
}

// SetClientAddr says where a client has connected from, for the master to tell operators.
func (r *Relay) SetClientAddr(id ClientID, addr netip.AddrPort) { r.clients.byID[id].addr = addr }

// SetClientRoundTrip says how long the network takes to reach a client and come back, at the least.
func (r *Relay) SetClientRoundTrip(c Handle, d time.Duration) { c.roundTrip = d }

// Disconnect removes a client. Its session is the master's business (L4).
func (r *Relay) Disconnect(id ClientID) {
	c := r.clients.byID[id]
	shared := c.sharedCalls()
	if c.opening != nil {
		r.endLogin(c)
	}
	r.scouts.noteLeft(r.now, c)
	r.clients.remove(id)
	r.fanouts.lanes.remove(c)
	r.lists.noteLeft(r.latest, c)
	for _, k := range shared {
		r.finishShared(k, nil)
	}
}

// SessionlessConns returns, in order, the connections that serve no live session.
// Nobody can prove to have one until a master has had time to renew it, and so long it returns none.
func (r *Relay) SessionlessConns() []ClientID {
	if r.uplink.master == "" || r.now.Sub(r.uplink.startedAt) <= sessionlessTimeout {
		return nil
	}
	return r.clients.sessionless(r.now)
}

// FromClient takes a frame from a client.
func (r *Relay) FromClient(now clock.Instant, id ClientID, f *pb.ClientFrame) {
	r.FromHandle(now, r.Handle(id), f)
}

// A Handle points to what the relay keeps of a client. It saves a lookup for each frame, and can be prefetched.
type Handle = *client

// Handle returns a client's, which is good until Disconnect.
func (r *Relay) Handle(id ClientID) Handle { return r.clients.byID[id] }

// SetReadWait says how long the client's connection waited to be read, for the frames that follow.
func (r *Relay) SetReadWait(c Handle, wait time.Duration) { c.readWait = wait }

// FromHandle is FromClient for a caller that has the client's Handle.
func (r *Relay) FromHandle(now clock.Instant, c Handle, f *pb.ClientFrame) {
	r.advance(now)
	if c.sawLostPast { // mutant:R2-FromClient
		return
	}
	if f.Ping && !f.Routine {
		r.busy.notePing(now, &c.lastPingPeriod, r.clients.len(), r.uplink.master != "")
	}
	if f.Ping {
		r.out.ToClient(c.id, r.pongFor(c), true)
	}
	if f.KeepAlive > c.stamp && c.token != 0 {
		r.lists.noteWaiting(c)
		if !c.unrenewed {
			c.cache.askedAt = r.nextEvent()
		}
		if c.stamp == 0 {
			r.uplink.queueLocation(c)
		}
		r.clients.noteKeepAlive(c, f.KeepAlive)
		if f.SessionLeaseOnly {
			r.clients.renewers.add(c)
		}
		r.uplink.queueKeepAlive(c)
		r.uplink.isRenewalAwaited = r.uplink.isRenewalAwaited || c.awaitsRenewals
	}
	if len(f.Acks) > 0 || f.Receipt {
		c.givesReceipts = f.Receipt
		r.fanouts.noteReply(now, c)
	}
	for _, ack := range f.Acks[:min(len(f.Acks), c.pendingAcks)] { // so that a flood goes no further
		c.pendingAcks--
		if !r.takeWideAck(c, ack) {
			r.uplink.queueAck(c.token, ack)
		}
	}
	for _, request := range f.Requests {
		r.startCall(c, request)
	}
}

// startCall keeps a request until it is answered, unless it has it already.
// The requests of every port enter here, so the rest of the relay meets only valid ones (P11).
func (r *Relay) startCall(c *client, request *pb.Request) {
	if err := request.Validate(); err != nil {
		if request.IsAltered() {
			err = pb.ErrAltered // it may have been valid when it was sent (S4)
		}
		r.sendReply(c, request.GetId(), &pb.Reply{Error: err})
		return
	}
	if request.Open != nil && !c.mayOpen(request) {
		r.sendReply(c, request.Id, errSecondOpen)
		return
	}
	if c.findCall(request.Id) != nil {
		return
	}
	if request.Open != nil {
		request.Open.Principal = c.principal
	}
	if request.Change.GetZk().GetAttach() {
		c.awaitsRenewals = true
	}
	if request.Read.GetFirst() && r.now >= c.leaseUntil {
		request.Read.First = false // the master would log it without asking if there is a session
	}
	size := request.SizeVT()
	r.uplink.terms.measure(r.now, &c.tenant.demand)
	demand := c.noteRequest(r.now, request, size)
	r.uplink.contention.Note(r.now, c.principal.GetName(), demand) // even if it is refused, or is for status
	r.stats.Requests++
	r.stats.RequestBytes += uint64(size)
	r.displaceWaits(c, request, size)
	k, refusal, retryAfter := r.admission.admit(r.now, c, request, size, r.uplink.creditAt)
	if refusal != nil {
		c.waiting.noteRefused(request) // mutant:trim-noteRefused
		r.refuse(c, r.replyFrame(request.Id, refusal), retryAfter)
		return
	}
	k.demand = demand
	k.arrivedAt = r.nextEvent()
	r.lists.noteWaiting(c)
	r.noteForgets(c, request.Forgets)
	c.addCall(k)
	c.waiting.noteHeld(request)
	switch {
	case request.Open != nil:
		r.startLogin(c)
	case request.Status:
		r.statusQueries.add(r.now, c.id, request.Id)
	default:
		r.forward(c, k)
	}
}

func (r *Relay) refuse(c *client, f *pb.ServerFrame, retryAfter time.Duration) {
	f.RetryAfterMillis = millis(retryAfter)
	r.out.ToClient(c.id, f, false)
}

// Flush sends what somebody is waiting for. Most KeepAlives wait for Tick.
func (r *Relay) Flush() {
	if r.uplink.isRenewalAwaited {
		r.uplink.isRenewalAwaited = false
		r.sendKeepAlives()
	}
	r.endNotices()
	r.askForLatecomers()
	for _, batch := range r.uplink.takeAcks() {
		r.toMaster(batch)
	}
	r.uplink.pause(r.now, r.holdsReads)
	for _, q := range [...]*callQueue{&r.uplink.priority, &r.uplink.reads} {
		for r.uplink.canSend(r.now, q, r.Proxies()) {
			r.sendCalls(r.uplink.takeBatch(r.now, q, &r.contents, r.Proxies()))
		}
	}
}

func (r *Relay) sendKeepAlives() {
	untracked, tracked := r.uplink.takeKeepAlives(r.now, r.id)
	if untracked != nil || tracked != nil {
		r.busy.noteKeepAlivesSent(r.now)
	}
	r.toMaster(untracked)
	r.toMaster(tracked)
}

// sendCalls sends a batch, which may be nil, and refuses the calls that were shed from it.
func (r *Relay) sendCalls(batch *pb.Uplink, shed []callRef) {
	for _, ref := range shed {
		k := ref.client.findCall(ref.id)
		if k == nil { // an earlier refusal has ended it
			continue
		}
		ref.client.waiting.noteRefused(k.Request)
		r.refuse(ref.client, r.endCall(ref.client, k, errOverloaded), r.now.Sub(k.queuedAt))
	}
	r.toMaster(batch)
}

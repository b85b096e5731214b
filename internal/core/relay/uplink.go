package relay

import (
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxForgets = 4096 // of those that came in frames, not in requests; past it they are dropped

	// Many proxies send smaller batches of reads, so that the master's queue has
	// about cellReads in all. There they wait in order, and none can overtake.
	cellReads     = 16 << 10
	minBatchReads = 32

	// A Tick reports minLocations, or one in locationShare of those waiting if that is
	// more. A new master must hear of every client, but has better things to do first.
	minLocations  = 8
	locationShare = 1024
)

// An uplink queues what has yet to go to one master by one link, and makes batches of it. With
// no master it queues nothing: the clients keep what is unanswered, for the next uplink to requeue.
// Each take method returns a batch for the caller to send, or nil if there is none.
type uplink struct {
	master    string // the linked replica that claims the highest epoch, if any
	epoch     uint64
	startedAt clock.Instant
	creditAt  clock.Instant // when the master last gave credit

	keepAlives []*client
	unlocated  []*client // whose addresses the master has yet to be told
	acks       []*pb.Acks
	acksOf     map[uint64]*pb.Acks // the same, by the number of the invalidation
	forgets    []*pb.Interest      // they go with reads

	// turns has the clients with unsent calls. Principals get equal bytes, and
	// within a principal the clients send one call each in turn.
	turns           [classes]share.Queue[*client]
	large           largeChangePacer
	priority, reads batchWindow

	callers     share.Recent
	sharedUntil clock.Instant // the master has said that several principals are calling
}

// unsent is what one client has in the uplink's queues.
type unsent struct {
	calls     [classes][]*call // oldest first; the client has a turn in each class that is not empty
	keepAlive bool
}

// Reads wait apart from other calls. A fleet with cold caches has a million
// of them, and their answers are large: no change should queue behind that.
// Nor should a read that fills no cache, for it is often the first half of a change.
const (
	classPriority = iota // all but reads
	classUncachedRead
	classCacheFill
	classes
)

func classOf(request *pb.Request) int {
	switch {
	case request.Revalidate != nil, len(request.Forgets) > 0: // a Forget stays behind the read that showed its interest
		return classCacheFill
	case request.Read == nil:
		return classPriority
	case request.Read.Interest == 0:
		return classUncachedRead
	}
	return classCacheFill
}

// shared reports whether several principals are calling. Those at other proxies count, since they wait in the same queue at the master.
func (u *uplink) shared(now clock.Instant) bool {
	return now < u.sharedUntil || u.callers.Several(now) // mutant:B3-shared
}

func (u *uplink) noteCaller(now clock.Instant, c *client) {
	u.callers.Note(c.principal.GetName(), now.Add(callingFor))
}

// noteRefused slows a principal's large changes, if the master has refused one for overload.
func (u *uplink) noteRefused(now clock.Instant, c *client, k *call) {
	u.large.charge(now, c.principal.GetName(), k, refusalFactor)
}

// credit notes what the master says of its queue: the batches that it has taken, and whether it is shared.
func (u *uplink) credit(now clock.Instant, d *pb.Downlink) {
	if d.Taken > 0 {
		u.creditAt = now
	}
	if d.Bulk {
		u.reads.taken(int(d.Taken))
	} else {
		u.priority.taken(int(d.Taken))
	}
	if d.Shared {
		u.sharedUntil = now.Add(callingFor)
	}
}

// requeue gives a new uplink all that a client has unanswered. Current says that its session still uses this connection.
func (u *uplink) requeue(now clock.Instant, c *client, current bool) {
	c.unsent = unsent{}
	if current { // no renewal ever reaches a connection that its session has left
		u.queueKeepAlive(c)
	}
	u.queueLocation(c)
	if len(c.calls) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.calls)) {
		if k := c.calls[id]; !k.Status {
			k.queuedAt = now // a failover says nothing of how long the queue is
			u.queueCall(now, c, k)
		}
	}
}

func (u *uplink) queueKeepAlive(c *client) {
	if u.master != "" && c.unrenewed && !c.unsent.keepAlive {
		c.unsent.keepAlive = true
		u.keepAlives = append(u.keepAlives, c)
	}
}

func (u *uplink) takeKeepAlives(proxyID uint64) *pb.Uplink {
	if len(u.keepAlives) == 0 {
		return nil
	}
	ka := &pb.KeepAlives{}
	for _, c := range u.keepAlives {
		c.unsent.keepAlive = false
		ka.Sessions, ka.Stamps = append(ka.Sessions, c.token), append(ka.Stamps, c.stamp)
	}
	u.keepAlives = nil
	return &pb.Uplink{Epoch: u.epoch, ProxyId: proxyID, KeepAlives: ka}
}

// queueLocation is for when a connection's session becomes known, and for a new master.
func (u *uplink) queueLocation(c *client) {
	if u.master != "" && c.token != 0 && c.addr.IsValid() {
		u.unlocated = append(u.unlocated, c)
	}
}

func (u *uplink) takeLocations() *pb.Uplink {
	waiting := u.unlocated
	if len(waiting) == 0 {
		return nil
	}
	batch := &pb.Uplink{Epoch: u.epoch}
	n := min(len(waiting), max(minLocations, len(waiting)/locationShare))
	for _, c := range waiting[:n] {
		address, _ := c.addr.MarshalBinary() // never fails
		batch.Locations = append(batch.Locations, &pb.SessionLocation{Session: c.token, Stamp: c.stamp, Address: address})
	}
	clear(waiting[:n])
	u.unlocated = waiting[n:]
	return batch
}

func (u *uplink) queueAck(token uint64, ack *pb.Ack) {
	if u.master == "" || ack.Epoch != u.epoch {
		return // it counts for no other master (C7)
	}
	acks := u.acksOf[ack.Id]
	if acks == nil {
		if u.acksOf == nil {
			u.acksOf = map[uint64]*pb.Acks{}
		}
		acks = &pb.Acks{Ack: &pb.Ack{Epoch: ack.Epoch, Id: ack.Id}}
		u.acksOf[ack.Id], u.acks = acks, append(u.acks, acks)
	}
	acks.Sessions = append(acks.Sessions, token)
}

// takeAcks returns as many batches as it takes for none to have more parts than the master accepts.
func (u *uplink) takeAcks() (batches []*pb.Uplink) {
	for acks := range slices.Chunk(u.acks, pb.MaxUplinkAcks) {
		batches = append(batches, &pb.Uplink{Epoch: u.epoch, Acks: acks})
	}
	u.acks, u.acksOf = nil, nil
	return batches
}

func (u *uplink) queueForgets(token uint64, forgets []*pb.Forget) {
	for _, f := range forgets {
		if u.master != "" && len(u.forgets) < maxForgets && len(f.Name) <= pb.MaxName {
			u.forgets = append(u.forgets, &pb.Interest{Session: token, Name: f.Name, Number: f.Interest})
		}
	}
}

func (u *uplink) queueCall(now clock.Instant, c *client, k *call) {
	if u.master == "" {
		return // the next is given it
	}
	u.noteCaller(now, c)
	class := classOf(k.Request)
	c.unsent.calls[class] = append(c.unsent.calls[class], k)
	if len(c.unsent.calls[class]) == 1 {
		u.turns[class].Push(c.principal.GetName(), c)
	}
}

// releaseLargeChanges queues again the large changes that have waited long enough.
func (u *uplink) releaseLargeChanges(now clock.Instant) {
	for _, ref := range u.large.release(now, u.shared(now)) {
		u.queueCall(now, ref.client, ref.client.calls[ref.id])
	}
}

// canSendPriority reports whether calls other than reads are waiting, and the window has room for them.
func (u *uplink) canSendPriority(now clock.Instant) bool {
	turns := &u.turns[classPriority]
	return u.priority.open(now, u.shared(now), turns.Principals()) && turns.Len() > 0
}

// pauseReads keeps back the reads of some principals, until the next call.
func (u *uplink) pauseReads(of func(principal string) bool) {
	u.turns[classUncachedRead].Pause(of)
	u.turns[classCacheFill].Pause(of)
}

// canSendReads is canSendPriority for reads and Forgets.
func (u *uplink) canSendReads(now clock.Instant) bool {
	uncached, fills := &u.turns[classUncachedRead], &u.turns[classCacheFill]
	readers := max(uncached.Principals(), fills.Principals()) // about
	return u.reads.open(now, u.shared(now), readers) && uncached.Len()+fills.Len()+len(u.forgets) > 0
}

// A callBatch is a batch in the making, with the calls that were found to have waited too long for it.
type callBatch struct {
	calls []*pb.Call
	shed  []callRef // the caller must refuse them
}

func (u *uplink) takePriority(now clock.Instant) (batch *pb.Uplink, shed []callRef) {
	var b callBatch
	u.takeCalls(now, &b, nil, classPriority, maxBatchCalls)
	return u.seal(now, &pb.Uplink{Calls: b.calls}, &u.priority), b.shed
}

// takeReads gives each class of read half a batch, and what the other leaves. Proxies is how many the cell has.
func (u *uplink) takeReads(now clock.Instant, contents *contentCache, proxies int) (batch *pb.Uplink, shed []callRef) {
	var b callBatch
	most := min(max(cellReads/maxInflight/max(proxies, 1), minBatchReads), maxBatchCalls)
	u.takeCalls(now, &b, contents, classUncachedRead, most/2)
	u.takeCalls(now, &b, contents, classCacheFill, most)
	u.takeCalls(now, &b, contents, classUncachedRead, most)
	batch = &pb.Uplink{Reads: true, Calls: b.calls, Forgets: u.forgets}
	u.forgets = nil
	return u.seal(now, batch, &u.reads), b.shed
}

// seal counts a batch against its window, or returns nil if it is empty.
func (u *uplink) seal(now clock.Instant, batch *pb.Uplink, w *batchWindow) *pb.Uplink {
	if !batch.IsBulk() {
		return nil
	}
	batch.Epoch = u.epoch
	w.sent(now)
	return batch
}

// takeCalls adds calls of one class to a batch, until it has so many. Only reads need the contents.
func (u *uplink) takeCalls(now clock.Instant, b *callBatch, contents *contentCache, class, most int) {
	turns, w, shared := &u.turns[class], &u.reads, u.shared(now)
	if class == classPriority {
		w = &u.priority
	}
	limit := w.limit(now, shared, turns.Principals())
	for size := 0; turns.Len() > 0 && len(b.calls) < most && size < limit; {
		turns.Pop(func(c *client) (cost int) {
			k := u.popCall(c, class)
			switch {
			case k == nil:
				return 0
			case k.tooLate(now):
				b.shed = append(b.shed, callRef{c, k.Id})
				return 0
			case !u.large.admit(now, shared, c, k):
				return 0
			case k.Read != nil:
				k.cached = contents.get(k.Read)
			}
			k.sent, w.queuedAt = true, k.queuedAt
			b.calls = append(b.calls, &pb.Call{Client: uint64(c.id), Session: c.token, Request: k.Request, CachedVersion: k.cached.GetVersion(), Packed: k.Read.GetPacked()})
			size += k.size
			return k.size
		})
	}
}

// popCall takes a client's oldest call of a class, and gives the client another
// turn if it has more. It returns nil if the client has left.
func (u *uplink) popCall(c *client, class int) *call {
	calls := c.unsent.calls[class]
	if len(calls) == 0 {
		return nil
	}
	k := calls[0]
	calls[0], c.unsent.calls[class] = nil, calls[1:]
	if len(calls) > 1 {
		u.turns[class].Push(c.principal.GetName(), c)
	}
	return k
}

package relay

// Calls wait here until the master has room for them, and so this is where overload piles up.
//
// Principals take turns. Within a principal the kinds of call take turns, because a fleet is often
// one principal, and a herd is many of its clients making the same kind of call at once: those that
// log in, or lock, or list, must not hold up those that do something else. Within a kind, clients take turns.

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// From largeChange on, a change costs more to carry than to decide. It delays all behind it on the link, even if it
	// is then refused. So a principal's are paced whenever the master refuses them.
	largeChange    = 4 << 10
	largePerSecond = 16 << 20
	largeBurst     = 250 * time.Millisecond
	// A change that was refused counts so many times, since it did nobody any good.
	refusalFactor = 4
)

// A client's calls of one class are sent in order.
type class uint8

const (
	classCall        class = iota
	classLargeChange       // so that releases and small changes pass those that are paced
	// Reads have batches of their own. A fleet with cold caches has a million
	// of them, and their answers are large: no change should queue behind that.
	classCacheFill
	classUncachedRead // nor should this, for it is often the first half of a change
	classes
)

func (k *call) class() class {
	switch {
	case k.Change != nil && k.size >= largeChange && !k.Change.Frees():
		return classLargeChange
	case k.Revalidate != nil, len(k.Forgets) > 0: // a Forget stays behind the read that showed its interest
		return classCacheFill
	case k.Feed != nil, k.ZkRead != nil:
		return classUncachedRead
	case k.Read == nil:
		return classCall
	case k.Read.Interest == 0:
		return classUncachedRead
	}
	return classCacheFill
}

// A kind of call has its own turns within its principal's.
type kind uint8

const (
	kindQuery kind = iota
	kindOpen
	kindClaim
	kindRemoval
	kindJoin // it makes an ephemeral file
	kindWrite
	kindLargeChange

	kindUncachedRead
	kindListing
	kindFirstRead
	kindRefresh // of what has been cached before, as by a watcher
)

func (k *call) kind() kind {
	switch class := k.class(); {
	case class == classLargeChange:
		return kindLargeChange
	case k.Change != nil:
		return kindOfChange(k.Change)
	case k.Open != nil:
		return kindOpen
	case k.Read == nil:
		return kindQuery
	case class == classUncachedRead:
		return kindUncachedRead
	case strings.HasSuffix(k.Read.Name, "/"):
		return kindListing
	case k.Read.First:
		return kindFirstRead
	}
	return kindRefresh
}

func kindOfChange(c *pb.Change) kind {
	switch {
	case c.Acquire != nil:
		return kindClaim
	case c.Frees():
		return kindRemoval
	case slices.ContainsFunc(c.Txn.GetOps(), (*pb.Op).GetEphemeral), slices.ContainsFunc(c.Zk.GetOps(), (*pb.ZKOp).IsEphemeral):
		return kindJoin
	}
	return kindWrite
}

// A turn is a client's place in a queue, for its oldest unsent call of a class.
type turn struct {
	client *client
	class  class
}

// call returns nil if the client has left.
func (t turn) call() *call {
	if calls := t.client.unsent.calls[t.class]; len(calls) > 0 {
		return calls[0]
	}
	return nil
}

// A callQueue has the reads that have yet to be sent, or the other calls.
type callQueue struct {
	creditWindow
	turns share.Queue[kind, turn]
}

// push gives a client a turn, if it has a call for one.
func (q *callQueue) push(t turn) {
	if k := t.call(); k != nil {
		q.turns.Push(t.client.principal.GetName(), k.kind(), t)
	}
}

// shared reports whether busy principals are to be held back for another's sake. Callers at other proxies count, since they wait in the same queue at the master.
func (u *uplink) shared(now clock.Instant) bool {
	return now < u.terms.sharedUntil || u.contention.Terms(now).IsContended()
}

// noteRefused slows a principal's large changes, if the master has refused one for overload.
func (u *uplink) noteRefused(now clock.Instant, c *client, k *call) {
	if k.class() == classLargeChange {
		u.largeChanges.Charge(now, c.principal.GetName(), share.Cost(refusalFactor*k.size, largePerSecond))
	}
}

// credit notes what the master says of its queues: the batches that it has taken, whether they are shared, and by whom they are filled.
func (u *uplink) credit(now clock.Instant, d *pb.Downlink) {
	if d.Taken > 0 {
		u.creditAt = now
	}
	u.terms.hear(now, d)
	waited := time.Duration(d.WaitedMicros) * time.Microsecond
	if d.Bulk {
		u.reads.taken(now, int(d.Taken), waited, u.terms.shortQueue)
	} else {
		age := u.priority.age(now)
		u.large.noteTaken(now, age, u.priority.taken(now, int(d.Taken), waited, u.terms.shortQueue).largeBytes)
	}
	if d.Throttled != nil {
		u.creditAt = now // it is busy, and not stalled
		u.throttled = d.Throttled.Principals
		u.throttledUntil = now.Add(stalledAfter)
	}
}

func (u *uplink) queueCall(now clock.Instant, c *client, k *call) {
	if u.master == "" {
		return // the next is given it
	}
	u.contention.Note(now, c.principal.GetName(), k.demand)
	class := k.class()
	c.unsent.push(class, k)
	if len(c.unsent.calls[class]) == 1 {
		u.queueOf(class).push(turn{c, class})
	}
}

func (u *uplink) queueOf(class class) *callQueue {
	if class >= classCacheFill {
		return &u.reads
	}
	return &u.priority
}

// pause keeps back the calls that must wait, until the next call. HoldsReads may be nil.
func (u *uplink) pause(now clock.Instant, holdsReads func(principal string) bool) {
	if !u.priority.turns.IsEmpty() {
		u.pausePriority(now)
	}
	if !u.reads.turns.IsEmpty() {
		u.reads.turns.Pause(func(t turn) bool {
			return u.terms.rests(now, t) || holdsReads != nil && holdsReads(t.client.principal.GetName())
		})
	}
}

func (u *uplink) pausePriority(now clock.Instant) {
	u.large.findFirst(now, &u.priority, func(principal string) bool { return u.isThrottled(now, principal) || u.isOverPace(now, principal) })
	u.priority.turns.Pause(func(t turn) bool { return u.mustWait(now, t) })
}

func (u *uplink) isThrottled(now clock.Instant, principal string) bool {
	return now < u.throttledUntil && slices.Contains(u.throttled, principal)
}

func (u *uplink) isOverPace(now clock.Instant, principal string) bool {
	return u.largeChanges.Debt(now, principal) > largeBurst
}

// mustWait reports whether a call other than a read is over its principal's pace.
func (u *uplink) mustWait(now clock.Instant, t turn) bool {
	k, principal := t.call(), t.client.principal.GetName()
	switch {
	case k == nil, k.tooLate(now): // it only goes on to be shed, at no cost to those behind it
		return false
	case u.terms.rests(now, t):
		return true
	case k.Change == nil && k.Open == nil:
		return false
	case u.isThrottled(now, principal):
		return true
	}
	return t.class == classLargeChange && (u.isOverPace(now, principal) || u.large.mustWait(now, principal))
}

// canSend reports whether calls are waiting in a queue, and its window has room for them. Proxies is how many the cell has.
func (u *uplink) canSend(now clock.Instant, q *callQueue, proxies int) bool {
	return q.turns.Len() > 0 && q.isOpen(now, proxies)
}

// takeBatch returns a batch from a queue, or nil, and the calls that have waited too long for it, which the caller must refuse.
func (u *uplink) takeBatch(now clock.Instant, q *callQueue, contents *contentCache, proxies int) (_ *pb.Uplink, shed []callRef) {
	limit, sent := q.limit(proxies), sentBatch{at: now}
	var calls []*pb.Call
	for q.turns.Len() > 0 && !sent.fillsBatch() && q.out.isWithin(limit) {
		isLarge, first := false, u.large.first
		q.turns.Pop(func(t turn) (cost int) {
			isLarge = t.class == classLargeChange
			c, k := t.client, t.call()
			if k == nil {
				return 0
			}
			c.unsent.pop(t.class)
			q.push(t)
			switch {
			case c.findCall(k.Id) != k: // an earlier copy's answer has ended it
				return 0
			case k.tooLate(now):
				shed = append(shed, callRef{c, k.Id})
				return 0
			case k.Read != nil:
				k.cached = contents.get(k.Read)
			}
			k.sent = true
			calls = append(calls, k.message(now, c))
			l := loadOf(k)
			sent.add(l, 1)
			q.out.add(l, 1)
			q.queued = now.Sub(k.queuedAt)
			if isLarge {
				u.large.noteSent(c.principal.GetName(), k.size)
			}
			return k.size
		})
		if isLarge && (first != nil || u.large.isFull(now)) {
			u.pausePriority(now)
		}
		if first != nil && u.large.first != first {
			break // its turn is over, and the master would take none of it until the next one's had come too
		}
	}
	if len(calls) == 0 {
		return nil, shed
	}
	q.batches = append(q.batches, sent)
	q.isFull = !q.out.isWithin(limit)
	return &pb.Uplink{Epoch: u.epoch, Reads: q == &u.reads, Calls: calls}, shed
}

package lease

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A CacherList has the sessions that one invalidation waits for.
type CacherList struct {
	Message *pb.Invalidation
	Cachers []Cacher // cut short as those at its end are done with
}

// A Cacher is a session that may have a copy of the name.
type Cacher struct {
	Session *state.Session
	until   atomic.Int64 // it changes only under the lock of the session's Record
}

// Until returns when that copy is certain to have expired. It is zero once the session has acknowledged, or is noted to have missed the invalidation.
func (c *Cacher) Until() clock.Instant { return clock.Instant(c.until.Load()) }

// A pendingAck is a session's place among the cachers of an invalidation.
type pendingAck struct {
	cacher  *Cacher
	message *pb.Invalidation
	id      uint64 // of that
}

func (a pendingAck) compare(id uint64) int { return cmp.Compare(a.id, id) }

func (a pendingAck) settled() bool { return a.cacher.Until() == 0 }

// settle stops waiting for a session in some invalidations. It adds their ids to settled, for the caller to advance.
func settle(acks []pendingAck, settled []uint64) []uint64 {
	for _, a := range acks {
		if a.cacher.until.Swap(0) == 0 {
			continue
		}
		if n := len(settled); n == 0 || settled[n-1] != a.id {
			settled = append(settled, a.id)
		}
	}
	return settled
}

// Acknowledge takes the session's word that it has dropped a name, or all. It adds to settled as settle does.
func (l *Record) Acknowledge(id uint64, settled []uint64) []uint64 {
	if id&summaryBit != 0 {
		return settleSummary(l, id, settled)
	}
	l.settleMissed(id, id)
	i, ok := slices.BinarySearchFunc(l.pendingAcks, id, pendingAck.compare)
	if !ok {
		return settled
	}
	settled = settle(l.pendingAcks[i:i+1], settled)
	if i == 0 { // there may be tens of thousands, so the next renewal sweeps out any other
		l.dropPendingAcks(1)
	}
	return settled
}

// ListCachers returns those of the sessions that an invalidation must wait for, and tells each one's
// lease of its place in that list. It waits for none past expiredBy. Shards may be running.
func (t *Table) ListCachers(now clock.Instant, message *pb.Invalidation, sessions []*state.Session, expiredBy clock.Instant) []Cacher {
	for _, sess := range sessions {
		prefetch.Object(t.Of(sess))
	}
	cachers, n := make([]Cacher, len(sessions)), 0
	for _, sess := range sessions {
		if t.waitFor(now, message, sess, expiredBy, &cachers[n]) {
			n++
		}
	}
	return cachers[:n]
}

// waitFor gives a session a place, with the time at which its cached copy is certain to have expired. If that time has
// passed the write need not wait: it notes that the session has missed it, and reports false.
//
// It is all one hold of the lock. A renewal in between would extend the cache without carrying the invalidation (C5).
func (t *Table) waitFor(now clock.Instant, message *pb.Invalidation, sess *state.Session, expiredBy clock.Instant, place *Cacher) bool {
	lease := t.Of(sess)
	lease.Lock()
	defer lease.Unlock()
	until := min(t.CacheUntil(sess), expiredBy)
	if now >= until {
		lease.noteMissed(sess, message.Id) // mutant:C6-waitFor
		return false
	}
	place.Session = sess
	place.until.Store(int64(until))
	lease.pendingAcks = append(lease.pendingAcks, pendingAck{place, message, message.Id})
	return true
}

// DropDone cuts from the end of a list the cachers that have acknowledged, or whose copies have expired. Shards may be running.
func (t *Table) DropDone(now clock.Instant, list *CacherList) {
	for len(list.Cachers) > 0 {
		c := &list.Cachers[len(list.Cachers)-1]
		switch until := c.Until(); {
		case now < until:
			return
		case until != 0:
			t.giveUpOn(c, list.Message.Id)
		}
		list.Cachers = list.Cachers[:len(list.Cachers)-1]
	}
}

func (t *Table) giveUpOn(c *Cacher, id uint64) {
	lease := t.Of(c.Session)
	lease.Lock()
	defer lease.Unlock()
	if c.until.Swap(0) != 0 {
		lease.noteMissed(c.Session, id) // mutant:C6-advance
	}
}

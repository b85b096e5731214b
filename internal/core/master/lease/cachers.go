package lease

import (
	"cmp"
	"slices"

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
	Until   clock.Instant // when that copy is certain to have expired; zero once it has acknowledged
}

// A pendingAck is a session's place among the cachers of an invalidation.
type pendingAck struct {
	invalidation *CacherList
	at           int
	id           uint64 // of its message
}

func (a pendingAck) compare(id uint64) int { return cmp.Compare(a.id, id) }

// settled reports whether the session has acknowledged the invalidation, or is noted to have missed it.
func (a pendingAck) settled() bool {
	return a.at >= len(a.invalidation.Cachers) || a.invalidation.Cachers[a.at].Until == 0
}

// settle stops waiting for a session in some invalidations. It adds their ids to settled, for the caller to advance.
func settle(acks []pendingAck, settled []uint64) []uint64 {
	for _, a := range acks {
		if a.settled() {
			continue
		}
		a.invalidation.Cachers[a.at].Until = 0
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

// ListCachers returns those of the sessions that an invalidation must wait for. It waits for none past expiredBy.
func (t *Table) ListCachers(now clock.Instant, message *pb.Invalidation, sessions []*state.Session, expiredBy clock.Instant) []Cacher {
	for _, sess := range sessions {
		prefetch.Object(t.Of(sess))
	}
	cachers := make([]Cacher, 0, len(sessions))
	for _, sess := range sessions {
		if c, ok := t.waitFor(now, message, sess, expiredBy); ok {
			cachers = append(cachers, c)
		}
	}
	return cachers
}

// waitFor returns when the session's cached copy is certain to have expired. If that
// time has passed the write need not wait: it notes that the session has missed it, and reports false.
func (t *Table) waitFor(now clock.Instant, message *pb.Invalidation, sess *state.Session, expiredBy clock.Instant) (Cacher, bool) {
	until := min(t.CacheUntil(sess), expiredBy)
	if now >= until {
		t.Of(sess).noteMissed(sess, message.Id) // mutant:C6-waitFor
	}
	return Cacher{sess, until}, now < until
}

// Register tells each cacher's lease of its place in a list, which must then not move.
func (t *Table) Register(list *CacherList) {
	for i, c := range list.Cachers {
		lease := t.Of(c.Session)
		lease.pendingAcks = append(lease.pendingAcks, pendingAck{list, i, list.Message.Id})
	}
}

// DropDone cuts from the end of a list the cachers that have acknowledged, or whose copies have expired.
func (t *Table) DropDone(now clock.Instant, list *CacherList) {
	for len(list.Cachers) > 0 && now >= list.Cachers[len(list.Cachers)-1].Until {
		if c := list.Cachers[len(list.Cachers)-1]; c.Until != 0 {
			t.Of(c.Session).noteMissed(c.Session, list.Message.Id) // mutant:C6-advance
		}
		list.Cachers = list.Cachers[:len(list.Cachers)-1]
	}
}

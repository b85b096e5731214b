package master

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/wide"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// An invalidation removes one name from every cache that may hold it.
//
// It ends when each cacher has acknowledged, or the cache lease that it held
// at the start has lapsed (C2). Renewals do not prolong the wait, for each
// carries the invalidation with it (C5). A session whose lease has lapsed is
// told only by its next renewal (missed.go).
type invalidation struct {
	message *pb.Invalidation
	// cachers is cut short as those at its end are done with, so the invalidation
	// is open exactly while any are left, or it has a wide one in their place.
	cachers []cacher
	wide    *wide.Invalidation
	blocked []*change
	began   clock.Instant

	sending bool // it is in the fanoutQueue
	sent    int  // to so many cachers, from the first
	offers  int  // see maxOffers

	declared       bool          // to the log (F5)
	inheritedUntil clock.Instant // when the wait of an earlier master ends; zero unless this is one
}

// A cacher is a session that may have a copy of the name.
type cacher struct {
	session *state.Session
	until   clock.Instant // when that copy is certain to have expired; zero once it has acknowledged
}

// A pendingAck is a session's place among the cachers of an invalidation.
type pendingAck struct {
	invalidation *invalidation
	at           int
}

func (inv *invalidation) open() bool { return inv != nil && (len(inv.cachers) > 0 || inv.wide != nil) }

// size returns the memory that a new invalidation, which may be nil, will hold.
func (inv *invalidation) size() int {
	if inv == nil {
		return 0
	}
	return cap(inv.cachers) * cacherOverhead
}

func (a pendingAck) compare(id uint64) int { return cmp.Compare(a.invalidation.message.Id, id) }

// settled reports whether the session has acknowledged the invalidation, or is noted to have missed it.
func (a pendingAck) settled() bool {
	return a.at >= len(a.invalidation.cachers) || a.invalidation.cachers[a.at].until == 0
}

// start starts an invalidation, or returns nil if no cache can hold the name. It
// waits for nobody past expiredBy, when all copies are known to have expired.
func (iv *invalidator) start(now clock.Instant, name string, expiredBy clock.Instant) *invalidation {
	switch most := iv.state.Interests.MaxCachers(name); {
	case most == 0:
		return nil
	case !iv.shouldList(now, most):
		return iv.startWide(now, name, expiredBy, most)
	}
	var cachers []cacher
	message := iv.newMessage(name)
	for sess := range iv.state.Interests.Cachers(name) {
		if c, ok := iv.waitFor(now, message, sess, expiredBy); ok {
			cachers = append(cachers, c)
		}
	}
	if len(cachers) == 0 {
		return nil
	}
	inv := iv.newInvalidation(now, message, cachers)
	iv.stats.CachersInvalidated += uint64(len(cachers))
	for i, c := range cachers {
		lease := iv.sessions.of(c.session)
		lease.pendingAcks = append(lease.pendingAcks, pendingAck{inv, i})
	}
	iv.budget.spend(now, len(cachers), iv.proxies())
	iv.fanouts.addInvalidation(inv)
	return inv
}

// waitFor returns when the session's cached copy is certain to have expired. If that
// time has passed the write need not wait: it notes that the session has missed it, and reports false.
func (iv *invalidator) waitFor(now clock.Instant, message *pb.Invalidation, sess *state.Session, expiredBy clock.Instant) (cacher, bool) {
	until := min(iv.sessions.cacheUntil(sess), expiredBy)
	if now >= until {
		iv.sessions.of(sess).noteMissed(sess, message.Id) // mutant:C6-waitFor
	}
	return cacher{sess, until}, now < until
}

func (iv *invalidator) newMessage(name string) *pb.Invalidation {
	iv.lastID++
	message := &pb.Invalidation{Epoch: iv.epoch, Id: iv.lastID, Name: name, All: state.IsRevocation(name)}
	iv.recent.add(message)
	return message
}

func (iv *invalidator) newInvalidation(now clock.Instant, message *pb.Invalidation, cachers []cacher) *invalidation {
	inv := &invalidation{message: message, cachers: cachers, began: now}
	iv.active = append(iv.active, inv)
	return inv
}

// send sends an invalidation to up to so many more of its cachers, and returns how many frames that took.
//
// A cacher whose route is not known is offered to every proxy. That is all
// of them just after a failover, and spares us a roll call.
func (iv *invalidator) send(now clock.Instant, inv *invalidation, most int) (sent int) {
	for ; inv.sent < len(inv.cachers) && sent < most; inv.sent++ {
		c := inv.cachers[inv.sent]
		if now >= c.until {
			continue
		}
		switch lease := iv.sessions.of(c.session); {
		case lease.reachable():
			lease.route.invalidate(inv.message, c.session.Token)
		case inv.offers < maxOffers:
			inv.offers += len(iv.links.open)
			for _, l := range iv.links.open {
				l.invalidate(inv.message, c.session.Token)
			}
		}
		sent++
	}
	return sent
}

// settle stops waiting for a session in some invalidations. It adds those to settled, for the caller to advance.
func settle(acks []pendingAck, settled []*invalidation) []*invalidation {
	for _, a := range acks {
		if a.settled() {
			continue
		}
		a.invalidation.cachers[a.at].until = 0
		if n := len(settled); n == 0 || settled[n-1] != a.invalidation {
			settled = append(settled, a.invalidation)
		}
	}
	return settled
}

// acknowledge takes the session's word that it has dropped a name, or all. It adds to settled as settle does.
func (l *sessionLease) acknowledge(id uint64, settled []*invalidation) []*invalidation {
	if id&summaryBit != 0 {
		return settleSummary(l, id, settled)
	}
	l.settleMissed(id, id)
	// There may be tens of thousands, so we neither scan nor remove: the next renewal sweeps them.
	if i, ok := slices.BinarySearchFunc(l.pendingAcks, id, pendingAck.compare); ok {
		return settle(l.pendingAcks[i:i+1], settled)
	}
	return settled
}

// advance drops the cachers that are done with, and after the last of them
// makes the invalidation's changes ready.
func (iv *invalidator) advance(now clock.Instant, inv *invalidation) {
	if len(inv.cachers) == 0 {
		return
	}
	last := inv.cachers[len(inv.cachers)-1]
	for len(inv.cachers) > 0 && now >= inv.cachers[len(inv.cachers)-1].until {
		if c := inv.cachers[len(inv.cachers)-1]; c.until != 0 {
			iv.sessions.of(c.session).noteMissed(c.session, inv.message.Id) // mutant:C6-advance
		}
		inv.cachers = inv.cachers[:len(inv.cachers)-1]
	}
	if inv.open() {
		return
	}
	iv.countEnd(now, inv, last.session, last.until != 0)
	iv.unblock(inv)
}

// countEnd takes an invalidation as it ends, with the last cacher that it waited for if that is known.
func (iv *invalidator) countEnd(now clock.Instant, inv *invalidation, last *state.Session, timedOut bool) {
	iv.stats.InvalidationsEnded++
	if timedOut {
		iv.stats.InvalidationsTimedOut++
	}
	if took := now.Sub(inv.began); took >= slowAfter {
		iv.ready.slow = append(iv.ready.slow, slowInvalidation{inv.message.Name, took, len(inv.blocked), last, timedOut})
	}
}

func (iv *invalidator) unblock(inv *invalidation) {
	for _, ch := range inv.blocked {
		ch.blockedBy--
		if ch.blockedBy == 0 {
			iv.blocked--
			iv.ready.changes = append(iv.ready.changes, ch)
		}
	}
	inv.cachers, inv.blocked = nil, nil
}

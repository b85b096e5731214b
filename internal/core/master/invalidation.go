package master

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/slow"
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
	// It is open exactly while any cachers are left, or it has a wide one in their place.
	lease.CacherList
	wide    *wide.Invalidation
	blocked []*change
	began   clock.Instant

	sending bool // it is in the fanoutQueue
	sent    int  // to so many cachers, from the first

	declared       bool          // to the log (F5)
	inheritedUntil clock.Instant // when the wait of an earlier master ends; zero unless this is one
	inheritedFor   time.Duration // about how long that had lasted, for operators
}

func (inv *invalidation) open() bool { return inv != nil && (len(inv.Cachers) > 0 || inv.wide != nil) }

// size returns the memory that a new invalidation, which may be nil, will hold.
func (inv *invalidation) size() int {
	if inv == nil {
		return 0
	}
	return cap(inv.Cachers) * cacherOverhead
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
	message := iv.ledger.NewMessage(name)
	iv.found = slices.AppendSeq(iv.found[:0], iv.state.Interests.Cachers(name))
	cachers := iv.sessions.ListCachers(now, message, iv.found, expiredBy)
	clear(iv.found)
	if len(cachers) == 0 {
		return nil
	}
	inv := iv.newInvalidation(now, message, cachers)
	iv.stats.CachersInvalidated += uint64(len(cachers))
	iv.budget.spend(now, len(cachers), iv.proxies())
	if len(cachers) <= sentAtOnce {
		iv.send(now, inv, len(cachers))
	} else {
		iv.fanouts.addInvalidation(inv)
	}
	return inv
}

func (iv *invalidator) newInvalidation(now clock.Instant, message *pb.Invalidation, cachers []lease.Cacher) *invalidation {
	inv := &invalidation{CacherList: lease.CacherList{Message: message, Cachers: cachers}, began: now}
	iv.active = append(iv.active, activeInvalidation{invalidation: inv, id: message.Id})
	return inv
}

// send sends an invalidation to up to so many more of its cachers, and returns to how many it did.
//
// A cacher whose route is not known is offered to every proxy. That is all
// of them just after a failover, and spares us a roll call.
func (iv *invalidator) send(now clock.Instant, inv *invalidation, most int) (sent int) {
	for ; inv.sent < len(inv.Cachers) && sent < most; inv.sent++ {
		c := &inv.Cachers[inv.sent]
		if now >= c.Until() {
			continue
		}
		if route := iv.sessions.RouteOf(c.Session); route != nil {
			route.Invalidate(inv.Message, c.Session.Token)
		} else {
			iv.links.Offer(inv.Message, c.Session.Token)
		}
		sent++
	}
	return sent
}

// advance drops the cachers that are done with, and after the last of them
// makes the invalidation's changes ready.
func (iv *invalidator) advance(now clock.Instant, inv *invalidation) {
	if len(inv.Cachers) == 0 {
		return
	}
	last := &inv.Cachers[len(inv.Cachers)-1]
	isSilent := last.Until() != 0
	iv.sessions.DropDone(now, &inv.CacherList)
	if inv.open() {
		return
	}
	iv.countEnd(now, inv, last.Session, isSilent)
	iv.unblock(inv)
}

// countEnd takes an invalidation as it ends, with the last cacher that it waited for if that is known.
func (iv *invalidator) countEnd(now clock.Instant, inv *invalidation, last *state.Session, timedOut bool) {
	iv.stats.InvalidationsEnded++
	if timedOut {
		iv.stats.InvalidationsTimedOut++
	}
	if took := now.Sub(inv.began); took >= slow.Threshold {
		iv.ready.slow = append(iv.ready.slow, slowInvalidation{inv.Message.Name, took, inv.inheritedFor, inv.blocked, last, timedOut, inv.wide.Awaited()})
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
	inv.Cachers, inv.blocked = nil, nil
}

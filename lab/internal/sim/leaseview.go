package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A stale cache or a second holder may last a microsecond, and a workload would
// seldom look just then. But what a client believes changes only in its own
// steps, or fades with time, and the truth changes only with the ledger. So
// comparing the two after each of those compares them at every instant.

// rounding is the error in turning a clock's reading into true time and back.
const rounding = time.Microsecond

// A leaseView is what a client thinks, and has reason to think, in true time.
type leaseView struct {
	openedAt  clock.Instant // when it first sent its Open
	safeUntil time.Duration // it says that it is Safe until then
	epoch     uint64        // of the last renewal that it was given

	// Each is when the renewals that it has received may end, if the master
	// counted from the KeepAlive's sending and has the fastest clock.
	cacheUntil, sessionUntil, graceUntil time.Duration
}

// deliver gives the session a frame, and notes whether that has brought back a cache that lapsed under another master (C6).
func (c *client) deliver(now clock.Instant, f *pb.ServerFrame) {
	hadLapsed, voided := now >= c.session.CacheUntil(), c.session.Stats().Voided
	c.session.Receive(now, f)
	if f.Renewal == nil {
		return
	}
	isBack := hadLapsed && now < c.session.CacheUntil() && c.session.Stats().Voided == voided
	if isBack && c.session.Stats().Hits > 0 && slices.Contains(f.Renewal.Horizon.GetEarlierEpochs(), c.leaseView.epoch) {
		c.reach(CacheOutlivedMaster)
	}
	c.leaseView.epoch = f.Renewal.Epoch
}

// observeFrame notes what a frame entitles the client to.
func (c *client) observeFrame(f *pb.ServerFrame) {
	if r := f.Renewal; r != nil {
		if c.now > c.leaseView.cacheUntil {
			c.reach(CacheLeaseLapsed)
		}
		c.extendLeases(clock.Instant(r.KeepAlive), r.Leases)
	}
	if len(f.Invalidations) > 0 && f.Invalidations[0].All {
		c.reach(CacheRevoked)
	}
	for _, r := range f.Replies {
		switch {
		case r.Opened != nil && r.Opened.Secret == c.session.Secret():
			c.extendLeases(c.leaseView.openedAt, r.Opened.Leases)
			c.ledger.owners[c.token()] = c
		case r.Error.GetCode() == pb.Code_OVERLOADED:
			c.reach(Refused)
		case r.Answer.GetListing().GetSince() != 0:
			c.checkChanges(r.Answer)
		case r.Answer.GetUnchanged():
			c.reach(Revalidated)
		case slices.Contains(r.Revalidated.GetGood(), false):
			c.reach(RevalidatedBad)
		case r.Revalidated != nil:
			c.reach(RevalidatedGood)
		}
	}
}

func (c *client) extendLeases(sent clock.Instant, l *pb.Leases) {
	b, from := &c.leaseView, c.trueTime(sent)
	b.cacheUntil = max(b.cacheUntil, from+onFastestClock(time.Duration(l.Cache)))
	b.sessionUntil = max(b.sessionUntil, from+onFastestClock(time.Duration(l.Session)))
	b.graceUntil = max(b.graceUntil, from+onFastestClock(time.Duration(l.Session+l.Grace)))
}

// checkClient asks the session what it believes, at the end of one of its steps.
func (c *client) checkClient(now clock.Instant) {
	b := &c.leaseView
	b.safeUntil = 0
	if state, until := c.session.Lease(now); state == session.Safe {
		b.safeUntil = max(c.trueTime(until), c.reading.at)
	}
	if b.safeUntil > b.sessionUntil+rounding {
		c.fail("L2", "%s counts on its session until %v, but its lease may end at %v", c.name, b.safeUntil, b.sessionUntil)
	}
	for _, cl := range c.claims {
		cl.held = cl.grant != nil && c.session.Holding(now, cl.claim) == nil
		if cl.held && b.safeUntil == 0 {
			c.fail("L3", "%s acts as holder of %s, though its session is not safe", c.name, cl.grant.Path)
		}
	}
	c.checkAgainstModel()
	c.checkCacheLease(now)
}

func (c *client) checkCacheLease(now clock.Instant) {
	b := &c.leaseView
	lapsed := c.clockAt(max(c.now, b.cacheUntil+rounding))
	for _, name := range c.ledger.names {
		if c.state >= session.Expired && c.session.Cached(now, name, true) != nil {
			c.fail("L4", "%s would answer for %s from its cache, though its session is over", c.name, name)
		}
		if c.session.Cached(lapsed, name, true) != nil {
			c.fail("P5", "%s would answer for %s from its cache after its lease may have ended, at %v", c.name, name, b.cacheUntil)
		}
	}
}

// checkAgainstModel compares what the client would say at this instant with the truth.
func (c *client) checkAgainstModel() {
	if !c.up {
		return
	}
	now := c.clockAt(c.now)
	for _, name := range c.ledger.names {
		if a := c.session.Cached(now, name, true); a != nil && a.Version != c.ledger.current(name).version {
			c.fail("P4", "%s has version %d of %s in its cache, but the cell has %+v", c.name, a.Version, name, c.ledger.current(name))
		} else if a != nil && c.isDenied(c.ledger.current(name)) {
			c.fail("A2", "%s has %s in its cache, though %s may no longer read it", c.name, name, c.who.Name)
		}
	}
	if c.now >= c.leaseView.safeUntil {
		return
	}
	for _, cl := range c.claims {
		if cl.held {
			c.checkHolder(cl)
		}
	}
	if !c.ledger.model.isOpen(c.token()) {
		c.fail("P6", "%s is safe until %v, but its session has ended", c.name, c.leaseView.safeUntil)
	}
}

func (c *client) checkHolder(cl *claim) {
	for _, other := range c.clients {
		if !other.up || c.now >= other.leaseView.safeUntil {
			continue
		}
		for _, rival := range other.claims {
			if rival != cl && rival.held && rival.grant.Path == cl.grant.Path && !(rival.grant.Shared && cl.grant.Shared) {
				c.fail("P2", "%s and %s both act as holders, with %v and %v", c.name, other.name, cl.grant, rival.grant)
			}
		}
	}
	if !c.ledger.model.isHeld(cl.grant) {
		c.fail("P2", "%s acts as holder with %v, which no longer stands", c.name, cl.grant)
	}
}

// checkTransition holds a client to its grace period (L3).
func (c *client) checkTransition(to session.State) {
	if to == session.Expired {
		c.checkSessionKept()
	}
	switch {
	case to == session.Jeopardy:
		c.reach(Jeopardy)
	case to == session.Safe && c.state == session.Jeopardy:
		c.reach(SafeAgain)
	case to == session.Expired && c.ledger.model.isOpen(c.token()):
		c.reach(GraceRanOut)
		if c.now+rounding < c.leaseView.graceUntil {
			c.fail("L3", "%s gave up its session, whose grace lasts until %v", c.name, c.leaseView.graceUntil)
		}
	}
}

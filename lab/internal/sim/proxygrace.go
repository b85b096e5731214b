package sim

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// This file has the faults and oracles for a session whose proxy is cut off (P6), and for
// handovers, which must neither cut its grace period short nor keep a dead holder's lock.

var leaseBounds = master.LeaseBounds{Min: 600 * ms, Max: 3 * time.Second, MinGrace: 400 * ms}

// proxyLost is a silence after which, given those bounds, every master must take a proxy to be out of reach.
const proxyLost = 310 * ms

// A lastContact is how a session was last heard by the cell's master, in true time.
type lastContact struct {
	proxy        uint64        // its id
	epoch        uint64        // of the last master that could reach that proxy
	reachedUntil time.Duration // and when it last could
	lost         bool          // a master has been unable to for a while, since before the lease ended
	overlookedAt clock.Instant // on the master's clock, when that stopped with nobody to see; or zero
	grace        time.Duration // the shortest that has been committed since, but no less than granted
	granted      time.Duration // the grace period of its last renewal

	// Any KeepAlive may be old, and so is no sign of where its client is. The contact
	// before it still counts, with the lease that had been promised by then.
	earlier  *lastContact
	promised time.Duration // set once it is an earlier one
}

// leaseEnd returns the end of the lease that was promised through this contact.
func (h *lastContact) leaseEnd(l *ledger, token uint64) time.Duration {
	return cmp.Or(h.promised, l.promised[token])
}

// observeUplink takes a batch that a replica has been given in this step, by the proxy with that id.
func (l *ledger) observeUplink(r *replica, proxy uint64, up *pb.Uplink) {
	if up.Epoch == 0 || up.Epoch != r.node.Status(r.reading.now).Epoch || !l.isLatest(up.Epoch) {
		return
	}
	at := r.reading.at
	l.opens.observe(at, proxy, up)
	l.zkHeard(at, up.KeepAlives)
	for _, token := range up.KeepAlives.GetSessions() {
		h := &lastContact{proxy: up.ProxyId, epoch: up.Epoch, reachedUntil: at, grace: l.graceOf(token, time.Duration(l.state.Leases().GetGrace()))}
		l.replaceContact(token, h)
		l.noteKeepAlive(token, at)
		r.heard = append(r.heard, token)
	}
	if up.Echo {
		l.observeEcho(at, up)
		l.handovers.observe(up)
		if !r.hostsProxy(up.ProxyId) {
			r.outsideEchoAt = at
			l.revealStops(at, clock.Instant(up.ReportSentAt))
		}
	}
}

func (l *ledger) observeEcho(at time.Duration, up *pb.Uplink) {
	for token, h := range l.contacts {
		for ; h != nil; h = h.earlier {
			if h.proxy == up.ProxyId {
				h.lost = h.lost || h.epoch == up.Epoch && at-h.reachedUntil > proxyLost && h.reachedUntil < h.leaseEnd(l, token)
				h.epoch, h.reachedUntil = up.Epoch, at
			}
		}
	}
}

// handoverGaps has how long proxies have gone, by their own clocks, from their last answer to one master until their first to the next.
type handoverGaps struct {
	epochs  map[uint64]uint64 // by proxy, of its last answer
	longest time.Duration
}

func (g *handoverGaps) observe(echo *pb.Uplink) {
	if last, ok := g.epochs[echo.ProxyId]; ok && last != echo.Epoch {
		g.longest = max(g.longest, time.Duration(echo.EchoedAt-echo.LastEchoedAt))
	}
	g.epochs[echo.ProxyId] = echo.Epoch
}

// replaceContact takes a KeepAlive. It forgets the earlier contacts that outlasted their leases, and so have earned nothing.
func (l *ledger) replaceContact(token uint64, h *lastContact) {
	before := l.contacts[token]
	l.contacts[token] = h
	if before == nil || l.promised[token] == 0 {
		return
	}
	h.earlier = before
	before.promised = l.promised[token]
	for h.earlier != nil {
		if e := h.earlier; !e.lost && e.reachedUntil >= e.promised {
			h.earlier = e.earlier
		} else {
			h = e
		}
	}
}

// drawGrace returns the grace period for which a new client asks.
func (w *world) drawGrace() time.Duration {
	if w.settings.replicaFaultsOnly {
		return 0 // the cell's is just long enough to outlast those faults
	}
	return pick(w.rng, 0, 0, 0, 100*ms, 1500*ms, time.Hour)
}

// chooseGrace notes the grace period that a new session has chosen, if any.
func (l *ledger) chooseGrace(token uint64, grace time.Duration) {
	if grace != 0 {
		l.reach(OwnGrace)
		l.ownGraces[token] = grace
	}
}

// graceOf returns the grace period that a session is owed, given the cell's.
func (l *ledger) graceOf(token uint64, cells time.Duration) time.Duration {
	return min(cmp.Or(l.ownGraces[token], cells), cells)
}

// isLatest reports whether no later master than that of the epoch has been seen in office.
func (l *ledger) isLatest(epoch uint64) bool {
	for _, o := range l.masterTerms {
		if o.taken && l.state.Epoch(o.term) > epoch {
			return false
		}
	}
	return true
}

// endContacts ends a replica's step. If it has left office, nothing shows whether it heard these sessions before or after.
func (l *ledger) endContacts(r *replica, observeMaster bool) {
	for _, token := range r.heard {
		if !observeMaster {
			delete(l.contacts, token)
		}
	}
	r.heard = nil
}

func (l *ledger) commitGrace(grace time.Duration) {
	for _, h := range l.contacts {
		for ; h != nil; h = h.earlier {
			h.grace = max(min(h.grace, grace), h.granted)
		}
	}
}

// checkProxyGrace holds the expiry of a session to the last sentence of P6.
func (l *ledger) checkProxyGrace(token uint64) {
	for h := l.contacts[token]; h != nil; h = h.earlier {
		promised := h.leaseEnd(l, token)
		if !h.lost && h.reachedUntil+rounding >= promised {
			continue
		}
		l.reach(ProxyGraceRanOut)
		if until := promised + onFastestClock(h.grace); l.now+rounding < until {
			l.fail("P6", "session %d has expired, though its proxy was out of reach and its grace period lasts until %v", l.model.sessions[token], until)
		}
	}
	delete(l.contacts, token)
}

// cutOffProxies parts one proxy or all from the master, or from every replica.
func (f *networkFaults) cutOffProxies() {
	proxies, replicas := f.world.proxies, f.world.replicas
	if f.chance(0.3) {
		proxies = []*proxy{f.world.someProxy()}
	}
	if f.chance(0.5) {
		replicas = []*replica{f.victims.victim()}
	}
	var side []*machine
	for _, p := range proxies {
		if p.host == nil {
			side = append(side, p.machine)
		}
	}
	f.count("proxies cut off")
	f.world.cut(f.across(side, machinesOf(replicas)))
	if f.chance(0.5) {
		f.world.handOverOften()
	}
}

// handOverOften has the mastership move several times in each lease, for a while.
func (w *world) handOverOften() {
	w.count("frequent handovers")
	over := false
	w.undo(func() { over = true })
	w.handOverUntil(400*ms, func() bool { return over })
}

func (w *world) handOverUntil(every time.Duration, over func() bool) {
	w.after(w.about(every), func() {
		if !over() {
			w.handOverTo("")
			w.handOverUntil(every, over)
		}
	})
}

// checkDeadHolder ends a sheltered run, whose grace period is much longer than its leases. Behind
// a healthy proxy a client that dies must lose its session within about a lease, through any handovers that each take under half of it.
func (rc *recoveryCheck) checkDeadHolder() {
	const every = 500 * ms
	t := rc.world.settings.timing
	rc.pass(leaseBounds.Max + t.grace + time.Second) // for the last failover's
	rc.world.handOverUntil(every, func() bool { return false })
	c := rc.world.someClient()
	token, lease := c.token(), c.session.Granted()
	c.exit(rc.chance(0.5))
	gaps, diedAt := &rc.world.ledger.handovers, rc.now
	gaps.longest = 0
	var grace time.Duration
	for ; rc.world.ledger.model.isOpen(token); rc.pass(recoveryPoll) {
		if gaps.longest > lease/2 {
			grace = t.grace // its proxy was out of reach for so long that a live client might not have been renewed (P6)
		}
		// The first handover may start the lease again, and time stands still while each one lasts.
		if limit := 2*(lease+grace+every) + 500*ms; rc.now > diedAt+limit {
			rc.fail("handover", "%s had a lease of %v, and its session is still open %v after it died", c.name, lease, limit)
		}
	}
	if grace == 0 {
		rc.reach(ExpiredThroughHandovers)
	}
}

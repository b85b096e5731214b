package sim

import (
	"time"

	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// This file has the faults and oracles for a session whose proxy is cut off (P6), and for
// handovers, which must neither cut its grace period short nor keep a dead holder's lock.

var leaseBounds = master.LeaseBounds{Min: 600 * ms, Max: 3 * time.Second}

// proxyLost is a silence after which, given those bounds, every master must take a proxy to be out of reach.
const proxyLost = 310 * ms

// A hearing is how a session was last heard by the cell's master, in true time.
type hearing struct {
	proxy        uint64        // its id
	epoch        uint64        // of the last master that could reach that proxy
	reachedUntil time.Duration // and when it last could
	lost         bool          // a master has been unable to for a while, since before the lease ended
	grace        time.Duration // the shortest that has been committed since
}

// hearProxy takes a batch that a replica has been given in this step.
func (l *ledger) hearProxy(r *replica, up *pb.Uplink) {
	if up.Epoch == 0 || up.Epoch != r.node.Status(r.reading.now).Epoch || !l.isLatest(up.Epoch) {
		return
	}
	at := r.reading.at
	for _, token := range up.KeepAlives.GetSessions() {
		l.hearings[token] = &hearing{proxy: up.ProxyId, epoch: up.Epoch, reachedUntil: at, grace: time.Duration(l.state.Leases().GetGrace())}
		r.heard = append(r.heard, token)
	}
	for token, h := range l.hearings {
		if up.Echo && h.proxy == up.ProxyId {
			h.lost = h.lost || h.epoch == up.Epoch && at-h.reachedUntil > proxyLost && h.reachedUntil < l.promised[token]
			h.epoch, h.reachedUntil = up.Epoch, at
		}
	}
}

// isLatest reports whether no later master than that of the epoch has been seen in office.
func (l *ledger) isLatest(epoch uint64) bool {
	for _, o := range l.offices {
		if o.taken && l.state.Epoch(o.term) > epoch {
			return false
		}
	}
	return true
}

// endHearings ends a replica's step. If it has left office, nothing shows whether it heard these sessions before or after.
func (l *ledger) endHearings(r *replica, inOffice bool) {
	for _, token := range r.heard {
		if !inOffice {
			delete(l.hearings, token)
		}
	}
	r.heard = nil
}

func (l *ledger) commitGrace(grace time.Duration) {
	for _, h := range l.hearings {
		h.grace = min(h.grace, grace)
	}
}

// checkProxyGrace holds the expiry of a session to the last sentence of P6.
func (l *ledger) checkProxyGrace(token uint64) {
	h, promised := l.hearings[token], l.promised[token]
	delete(l.hearings, token)
	if h == nil || !h.lost && h.reachedUntil+rounding >= promised {
		return
	}
	l.reach(ProxyGraceRanOut)
	if until := promised + onFastestClock(h.grace); l.now+rounding < until {
		l.fail("P6", "session %d has expired, though its proxy was out of reach and its grace period lasts until %v", l.model.sessions[token], until)
	}
}

// cutOffProxies parts one proxy or all from the master, or from every replica.
func (w *world) cutOffProxies() {
	proxies, replicas := w.proxies, w.replicas
	if w.chance(0.3) {
		proxies = []*proxy{w.someProxy()}
	}
	if w.chance(0.5) {
		replicas = []*replica{w.victim()}
	}
	var side []*machine
	for _, p := range proxies {
		if p.host == nil {
			side = append(side, p.machine)
		}
	}
	w.count("proxies cut off")
	w.cut(w.across(side, machinesOf(replicas)))
	if w.chance(0.5) {
		w.handOverOften()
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
// a healthy proxy a client that dies must lose its session within about a lease, through any handovers.
func (w *world) checkDeadHolder() {
	const every = 500 * ms
	t := w.settings.timing
	w.pass(leaseBounds.Max + t.grace + time.Second) // for the last failover's
	w.handOverUntil(every, func() bool { return false })
	c := w.someClient()
	token, lease := c.token(), c.session.Granted()
	c.exit(w.chance(0.5))
	// The first handover may start the lease again, and time stands still while each one lasts.
	limit := 2*(lease+every) + 500*ms
	for deadline := w.now + limit; w.ledger.model.isOpen(token); w.pass(recoveryPoll) {
		if w.now > deadline {
			w.fail("handover", "%s had a lease of %v, and its session is still open %v after it died", c.name, lease, limit)
		}
	}
	w.reach(ExpiredThroughHandovers)
}

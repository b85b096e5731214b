package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// stopClock pauses a replica's whole machine, as a live migration does: its clock then goes on from where it was.
// That is outside the bound on drift. Only a cell whose masters poll is promised to bear it (L1).
func (f *processFaults) stopClock() {
	r := f.victims.victim()
	if !r.up || r.paused || r.state.Version() == 0 {
		return
	}
	f.count("clock stops")
	d, stoppedAt := f.world.outage(), r.clockAt(f.now)
	terms := len(f.world.ledger.masterTerms)
	isUnseen := len(r.node.Replicas()) == 1 && f.now-r.outsideEchoAt > proxyLost
	r.later(d, func() { // just before it wakes
		// Something on the machine may have woken sooner, and no clock goes back.
		missed := r.clockAt(f.now).Sub(max(stoppedAt, r.machine.read))
		r.origin = r.origin.Add(-missed)
		r.alarmAt = 0
		if isUnseen {
			f.world.ledger.overlookStop(r, missed)
		}
		if f.world.master() == r && len(f.world.ledger.masterTerms) == terms {
			f.world.ledger.zkLeasesStoodStill(onFastestClock(missed))
		}
		if f.world.master() != r && r.status.Epoch != 0 {
			f.reach(WokeWithOldClock)
		}
	})
	r.pause(atOnce, d)
	for _, p := range f.world.proxies {
		if p.host == r {
			p.pause(atOnce, d)
		}
	}
}

func (r *replica) hostsProxy(id uint64) bool {
	return slices.ContainsFunc(r.world.proxies, func(p *proxy) bool { return p.host == r && p.id == id })
}

// overlookStop takes the stop of a cell of one that no other machine was answering. No system could notice that,
// so as yet it is no break for the sessions behind the replica's own proxy: see "A clock that stops" in docs/guarantees.md.
func (l *ledger) overlookStop(r *replica, missed time.Duration) {
	for token, h := range l.contacts {
		for ; h != nil; h = h.earlier {
			if !r.hostsProxy(h.proxy) {
				continue
			}
			if missed > proxyLost && h.reachedUntil < h.leaseEnd(l, token) {
				h.overlookedAt = r.clockAt(l.now)
			}
			h.reachedUntil += missed
		}
	}
}

// revealStops takes another machine's answer to a report that was sent at that time on the master's clock.
// If that was after a stop, the stop is overlooked no longer, for the sessions whose leases still run.
func (l *ledger) revealStops(at time.Duration, sentAt clock.Instant) {
	for token, h := range l.contacts {
		for ; h != nil; h = h.earlier {
			if h.overlookedAt != 0 && sentAt > h.overlookedAt && at < h.leaseEnd(l, token) {
				h.lost = true
			}
		}
	}
}

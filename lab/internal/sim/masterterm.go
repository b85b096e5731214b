package sim

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A masterTerm is one term's mastership, in true time. A master acts at the
// instant at which it read its clock, however long it is then paused.
type masterTerm struct {
	term       uint64
	handedOver bool       // its predecessor gave up its lease
	leases     *pb.Leases // as committed when the term began
	longest    *pb.Leases // committed then or since
	inherited  uint64     // sessions up to this ID were opened before

	taken      bool
	master     *replica      // that took it
	from       time.Duration // when it was taken
	lastServed time.Duration // when it made the last answer that it has let out
	graceUntil time.Duration // inherited sessions have their leases beyond it
	graceFrom  time.Duration // or beyond their own grace periods, counted from this

	keepAlives map[uint64][]time.Duration // when each session's reached it, in runs where only replicas fail
}

// followTerm notes an entry that begins a term.
func (l *ledger) followTerm(e *raftpb.Entry) {
	o := &masterTerm{term: e.GetTerm(), leases: l.state.Leases(), longest: l.state.Leases(), inherited: l.model.revision}
	if n := len(l.entries); n > 0 {
		last := l.entries[n-1].GetTerm()
		if last == o.term {
			return
		}
		o.handedOver = l.released[last] && last+1 == o.term
	}
	l.masterTerms = append(l.masterTerms, o)
}

func (o *masterTerm) allow(l *pb.Leases) {
	o.longest = &pb.Leases{Session: max(o.longest.Session, l.Session), Cache: max(o.longest.Cache, l.Cache), Grace: max(o.longest.Grace, l.Grace)}
}

// noteRelease takes a message that r sends or receives. A successor that was not told
// of a handover owes the sessions that it finds a whole grace period.
func (r *replica) noteRelease(m *pb.PeerMessage) {
	if m.Released {
		r.released = max(r.released, m.Term)
	}
}

// observeMaster takes a step of a master's. It may not serve once a later one has begun (L1).
func (l *ledger) observeMaster(r *replica, term uint64) {
	i := len(l.masterTerms) - 1
	for l.masterTerms[i].term != term {
		i--
	}
	o := l.masterTerms[i]
	if !o.taken {
		o.master = r
		o.handedOver = o.handedOver && r.released == term-1
		l.take(i, r.reading.at)
		l.maybeInjectAt(r)
		if l.restored && l.neighbour.master() != nil {
			l.reach(RestoredBeside)
		}
	}
	if g := r.granted; g.GetSession() > o.longest.Session || g.GetCache() > o.longest.Cache || g.GetGrace() > o.longest.Grace {
		l.fail("L1", "%s grants %v, but only %v is committed", r.name, g, o.longest)
	}
	o.lastServed = max(o.lastServed, r.served)
	for j, other := range l.masterTerms {
		if j < i && other.lastServed > o.from || j > i && other.taken && o.lastServed > other.from {
			l.fail("L1", "the masters of terms %d and %d have served at once", other.term, o.term)
		}
		if j > i && other.taken {
			l.reach(TwoInOffice)
		}
	}
}

// take works out how long a new master must spare the sessions that it finds (F1, F2).
func (l *ledger) take(i int, at time.Duration) {
	o := l.masterTerms[i]
	o.taken, o.from = true, at
	o.graceUntil = at + onFastestClock(time.Duration(o.leases.Grace))
	o.graceFrom = at
	if o.handedOver && l.masterTerms[i-1].taken {
		o.graceFrom = l.masterTerms[i-1].graceFrom
		l.reach(HandedOver)
		o.inherited, o.graceUntil = l.masterTerms[i-1].inherited, min(o.graceUntil, l.masterTerms[i-1].graceUntil)
	} else if o.leases.Session != 0 {
		l.reach(Failover)
		l.zkFailedOver(at)
	}
}

// observeDownlink notes the leases that a master grants, whether or not they arrive.
func (l *ledger) observeDownlink(by *replica, d *pb.Downlink) {
	grant := func(token uint64, stamp int64, leases *pb.Leases) {
		by.granted = leases
		l.zkGranted(token, stamp)
		if own := l.ownLeases[token]; own != 0 {
			if leases.Session != int64(own) || leases.Cache > leases.Session {
				l.fail("own lease", "%s grants %v to a session whose lease is %v", by.name, leases, own)
			}
			by.granted = &pb.Leases{Cache: leases.Cache, Grace: leases.Grace}
		}
		if own := l.ownGraces[token]; own != 0 && leases.Grace > int64(own) {
			l.fail("own grace", "%s grants %v to a session whose grace period is %v", by.name, leases, own)
		}
		if h := l.contacts[token]; h != nil {
			h.granted = time.Duration(leases.Grace)
		}
		if c := l.owners[token]; c != nil {
			until := c.trueTime(clock.Instant(stamp)) + onFastestClock(time.Duration(leases.Session))
			l.promised[token] = max(l.promised[token], until)
		}
	}
	for i, token := range d.Renewed.GetSessions() {
		grant(token, d.Renewed.Stamps[i], d.Leases)
	}
	for _, r := range d.Renewals {
		if len(r.Renewal.Unacknowledged) > 0 {
			l.reach(RenewalWithInvalidation)
		}
		grant(r.Session, r.Renewal.KeepAlive, r.Renewal.Leases)
	}
}

// open notes when a new session began, and the lease that it has chosen, if any.
func (l *ledger) open(token uint64, lease time.Duration) {
	l.openedAt[token] = l.now
	l.zkOpened(token, lease)
	if lease == 0 {
		return
	}
	l.reach(OwnLease)
	if lease < l.settings.bounds.Min || lease > l.settings.bounds.Max {
		l.fail("own lease", "a session is granted a lease of %v, which is out of bounds", lease)
	}
	l.ownLeases[token] = lease
}

// checkExpiry holds the first step in the end of a session to P6.
func (l *ledger) checkExpiry(token uint64) {
	l.reach(Expired)
	id, o, c := l.model.sessions[token], l.masterTerms[len(l.masterTerms)-1], l.owners[token]
	graceUntil := o.graceUntil
	if own := l.ownGraces[token]; own != 0 {
		graceUntil = min(graceUntil, o.graceFrom+onFastestClock(own))
	}
	graceUntil += onFastestClock(cmp.Or(l.ownLeases[token], time.Duration(o.leases.Session)))
	switch {
	case l.now+rounding < l.promised[token]:
		l.fail("P6", "session %d has expired, but was promised a lease until %v", id, l.promised[token])
	case id <= o.inherited && l.now+rounding < graceUntil:
		l.fail("P6", "session %d has expired in the grace period of term %d, which lasts until %v", id, o.term, graceUntil)
	case l.settings.replicaFaultsOnly && c != nil && c.up && !c.session.Finished() && !o.missedGrace(token, span{l.promised[token], l.now}, l.isolation.spans):
		l.fail("L5", "session %d of %s has expired, though only replicas and their links have failed", id, c.name)
	}
	l.checkProxyGrace(token)
	if c != nil {
		c.checkSessionKept()
	}
}

// noteKeepAlive takes one that has reached the latest master.
func (l *ledger) noteKeepAlive(token uint64, at time.Duration) {
	if !l.settings.replicaFaultsOnly {
		return
	}
	o := l.masterTerms[len(l.masterTerms)-1]
	if o.keepAlives == nil {
		o.keepAlives = map[uint64][]time.Duration{}
	}
	o.keepAlives[token] = append(o.keepAlives[token], at)
}

// missedGrace reports whether, from the end of a session's lease until now, the master has been paused or isolated in office for the cell's
// whole grace period with no KeepAlive of that session in between. No one fault is that long, but several can follow one another.
// The client may then still be waiting, but that binds no master (L6).
func (o *masterTerm) missedGrace(token uint64, overdue span, isolations []span) bool {
	if o.master == nil || overdue.from == 0 {
		return false
	}
	from := max(overdue.from, o.from)
	for _, until := range append(o.keepAlives[token], overdue.until) {
		if covered(span{from, until}, o.master.pauses, isolations) >= time.Duration(o.longest.Grace) {
			return true
		}
		from = max(from, until)
	}
	return false
}

// endDelay holds an expired holder's claim, which may be nil, to its lock-delay.
func (l *ledger) endDelay(c *modelClaim) {
	if c == nil || !c.delayed {
		return
	}
	if until := c.delayFrom + onFastestClock(time.Duration(c.asked.LockDelay)); l.now+rounding < until {
		l.fail("lock-delay", "grant %d should keep others out until %v", c.number, until)
	}
	l.reach(LockDelayEnded)
	if l.masterTerms[len(l.masterTerms)-1].from > c.delayFrom {
		l.reach(LockDelayInherited)
	}
	l.model.withdraw(c)
}

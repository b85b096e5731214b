package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A session begins and ends by a log entry (L4). lease.go has what keeps it alive in between,
// and expiry.go says when it may be expired.

const (
	// stall is a gap between Ticks, or a wait in a queue, in which KeepAlives may have piled up unread.
	stall = 250 * time.Millisecond
	// sweepTicks is how many Ticks it takes to look at every session.
	sweepTicks = 50
	// When sessions die in droves, these leave time and room for clients' changes.
	maxExpiring = 4096
	expiryWork  = 1500 // sessions, and things that they leave, for each Tick
)

func (m *Master) open(from caller, o *pb.Open) {
	if o.Principal == nil {
		from.fail(pb.Errorf(pb.Code_INVALID, "the proxy did not say whose session this is; upgrade it"))
		return
	}
	o.Lease = int64(m.leases.bounds.grant(time.Duration(o.Lease)))
	if m.version < state.OwnLeaseVersion {
		o.Lease = 0 // the field would halt a replica of an earlier release (V2)
	}
	if err := m.memory.refuseSession(m.state, o.Principal); err != nil {
		from.fail(err)
		return
	}
	ch := &change{command: &pb.Command{Open: o}, caller: from, principal: o.Principal.Name}
	ch.size = weigh(ch.command)
	var ok bool
	ch.charge, ok = m.pools.changes.Take(ch.principal, ch.size)
	if !ok {
		from.fail(errChangesFull)
		return
	}
	m.accept(ch)
}

func (m *Master) opened(sess *state.Session, secret uint64, by caller) {
	st := m.standing(sess)
	st.route = by.link
	granted := m.leases.extend(m.now, sess, st, m.leases.expiry.contacts.with(m.now, by.link.proxy()))
	by.reply(&pb.Reply{Opened: &pb.Opened{Secret: secret, Id: sess.ID, Leases: granted}})
}

// ended tells a client of its session's end, now that the log has it (L4).
func (m *Master) ended(sess *state.Session) {
	m.strikeOff(sess)
	old := *m.standing(sess)
	*m.standing(sess) = standing{}
	if old.reachable() {
		out := old.route.urgentBatch()
		out.Ended = append(out.Ended, sess.Token)
	}
	for _, d := range old.debts {
		m.settle(d) // it dropped its cache before it closed (L4)
	}
}

// Lagged notes that KeepAlives may have gone unread for so long. Silence counts
// against a client only if we were listening (L5).
func (m *Master) Lagged(now clock.Instant, gap time.Duration) {
	if ls := &m.leases; gap > stall {
		ls.expiry.amnesty = max(ls.expiry.amnesty, now.Add(min(8*gap, time.Duration(ls.granted.Session))))
	}
}

func (m *Master) expireSessions() {
	ls := &m.leases
	m.Lagged(m.now, m.now.Sub(ls.lastTick))
	ls.lastTick = m.now
	ls.expiry.inheritedHeardAt = ls.expiry.contacts.inheritedHeardAt()

	slots, work := m.state.Slots(), 0
	for n := min(len(slots), max(len(slots)/sweepTicks, 256)); n > 0 && ls.expiring < maxExpiring && work < expiryWork; n-- {
		ls.sweep = (ls.sweep + 1) % len(slots)
		if ls.sweep == 0 {
			ls.expiry.endSweep()
		}
		// The standings lie in order, and nearly always say enough. The sessions are all over the heap.
		sess, st := slots[ls.sweep], ls.bySlot.at(ls.sweep)
		if sess == nil || st.expiring || m.now < st.sessionUntil || !ls.expiry.isDue(m.now, sess, st) {
			continue
		}
		st.expiring = true
		work += m.expire(sess)
	}
}

// expire starts a session's expiry, and returns how much work that took.
// One that is dear waits for its turn, and so delays no other.
func (m *Master) expire(sess *state.Session) (work int) {
	ch := &change{command: &pb.Command{Session: sess.Token, Expire: true}}
	work = m.state.Work(ch.command)
	if work > smallExpiry {
		m.steps.queue.push(stepOwner{principal: sess.Principal()}, ch)
		return 1
	}
	m.leases.expiring++
	m.accept(ch)
	return 1 + work
}

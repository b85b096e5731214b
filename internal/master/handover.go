package master

// A planned handover starts no grace period and cuts none short. The master gives
// its successor a note of what is left of each time that it is counting.
//
// The note must be small, however many sessions there are. So it lists only those
// that are overdue for renewal or are cut off, and only so many of them. Each of the
// rest has its whole lease again, and the successor takes it to be behind any of
// the note's proxies. If one that is cut off finds no room, the rest are also kept
// until its grace period ends. So leaving a session out can only keep it longer.
//
// A session that the successor never renews is listed at the next handover, and
// from then on. So handovers start a dead holder's lease again at most once.
//
// Remainders are passed on as they are. Each time allowed for drift when it began,
// and one allowance covers any number of clocks that count it in turn.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// maxInNote bounds the sessions in a note, and the lock-delays, so that it is under 40 KiB.
const maxInNote = 1024

// Bequest returns the note for a successor. It looks at every session, which takes
// some milliseconds for a million. No renewal that is made afterwards may be sent.
func (m *Master) Bequest(now clock.Instant) *pb.Bequest {
	ls := &m.leases
	e := &ls.expiry
	e.inheritedHeardAt = e.contacts.inheritedHeardAt()
	n := noteWriter{now: now, expiry: e, unlistedGrace: e.unlistedGrace}
	for _, c := range e.contacts.current {
		if c.heardAt < c.leasesUntil && !e.contacts.isBroken(now, c.heardAt) {
			n.proxyNumber(c)
		}
	}
	// A session is overdue once three quarters of its cache lease have passed, since its client asks after half.
	overdue := now.Add(time.Duration(ls.granted.Cache) / 4)
	slots := m.state.Slots()
	scan := func(from, to int) {
		for slot := from; slot < to; slot++ {
			st := ls.bySlot.at(slot)
			if (st.cacheUntil <= overdue || n.isCutOff(st)) && slots[slot] != nil {
				n.offer(slots[slot], st)
			}
		}
	}
	// The start varies, so that the same sessions cannot always take up the room.
	start := int(now % clock.Instant(max(len(slots), 1)))
	scan(start, len(slots))
	scan(0, start)
	note := n.finish()
	note.Delays = m.delays.handOver(now)
	return note
}

// A noteWriter chooses the sessions of a note.
type noteWriter struct {
	now    clock.Instant
	expiry *expiry

	proxies []*contact
	// Those that the last note listed come first, so that their times go on running.
	again, withLocks, others []candidate
	unlistedGrace            clock.Instant
}

type candidate struct {
	session  *state.Session
	standing *standing
}

func (n *noteWriter) isCutOff(st *standing) bool {
	return n.expiry.contacts.isBroken(n.now, n.expiry.heardAt(st))
}

func (n *noteWriter) offer(sess *state.Session, st *standing) {
	list := &n.others
	if st.listed && st.cacheUntil == 0 {
		list = &n.again
	} else if sess.HasClaims() {
		list = &n.withLocks
	}
	if len(*list) < maxInNote {
		*list = append(*list, candidate{sess, st})
		return
	}
	n.leaveOut(candidate{sess, st})
}

func (n *noteWriter) leaveOut(c candidate) {
	if n.isCutOff(c.standing) {
		n.unlistedGrace = max(n.unlistedGrace, n.expiry.deadlines(n.now, c.session, c.standing).latest)
	}
}

// proxyNumber adds a contact to the note if need be, and returns its place, counted from 1.
func (n *noteWriter) proxyNumber(c *contact) uint32 {
	if !slices.Contains(n.proxies, c) {
		n.proxies = append(n.proxies, c)
	}
	return uint32(slices.Index(n.proxies, c) + 1)
}

func (n *noteWriter) finish() *pb.Bequest {
	e, note := n.expiry, &pb.Bequest{}
	for i, c := range slices.Concat(n.again, n.withLocks, n.others) {
		if i >= maxInNote {
			n.leaveOut(c)
			continue
		}
		end := e.deadlines(n.now, c.session, c.standing).lease
		s := &pb.Bequest_Session{Id: c.session.ID, Lease: n.left(end), CutOff: n.isCutOff(c.standing)}
		if !s.CutOff && c.standing.contact != nil {
			s.Proxy = n.proxyNumber(c.standing.contact)
		}
		note.Sessions = append(note.Sessions, s)
	}
	for _, c := range n.proxies {
		note.Proxies = append(note.Proxies, &pb.Bequest_Proxy{Id: c.proxy.id, Heard: n.left(c.heardAt), Leases: n.left(c.leasesUntil)})
	}
	note.Failover = &pb.Bequest_Failover{LastSession: e.failoverID, Grace: n.left(e.failoverGrace)}
	note.UnlistedGrace, note.Amnesty = max(n.left(n.unlistedGrace), 0), max(n.left(e.amnesty), 0)
	return note
}

func (n *noteWriter) left(until clock.Instant) int64 { return int64(until.Sub(n.now)) }

// inherit takes up the times of a note, as if it had been written just now.
func (ls *leases) inherit(now clock.Instant, note *pb.Bequest, st *state.State) {
	e := &ls.expiry
	at := func(left int64) clock.Instant { return now.Add(time.Duration(left)) }
	e.failoverID, e.failoverGrace = note.Failover.LastSession, at(note.Failover.Grace)
	e.unlistedGrace, e.amnesty = at(note.UnlistedGrace), at(note.Amnesty)
	for _, p := range note.Proxies {
		c := &contact{proxy: proxyKey{id: p.Id}, heardAt: at(p.Heard), leasesUntil: at(p.Leases)}
		e.contacts.inherited = append(e.contacts.inherited, c)
	}
	e.contacts.current = slices.Clone(e.contacts.inherited)

	for _, s := range note.Sessions {
		sess := st.SessionByID(s.Id)
		if sess == nil || sess.Ending() {
			continue
		}
		listed := ls.bySlot.at(sess.Slot)
		listed.sessionUntil, listed.listed = at(s.Lease), true
		if s.CutOff {
			listed.contact = brokenBefore(min(listed.sessionUntil, now))
		} else if s.Proxy != 0 {
			listed.contact = e.contacts.inherited[s.Proxy-1]
		}
	}
}

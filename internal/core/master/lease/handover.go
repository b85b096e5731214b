package lease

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
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// MaxHandedOver bounds the sessions in a note, and the lock-delays, so that it is under 50 KiB.
const MaxHandedOver = 1024

// HandOver returns a note with all but the lock-delays.
func (t *Table) HandOver(now clock.Instant) *pb.HandoverState {
	e := &t.expiry
	e.pauses = e.pauses.with(t.sweptAt, now)
	t.verifyTime(now)
	n := handoverWriter{now: now, expiry: e, unlistedGrace: e.unlistedGrace}
	for _, c := range e.streaks.current {
		if min(c.heardAt, e.verifiedUntil) < c.lastLeaseEnd() && !e.streaks.isBroken(now, c.heardAt) {
			n.proxyNumber(c)
		}
	}
	// A session is overdue once three quarters of its cache lease have passed, since its client asks after half.
	overdue := now.Add(time.Duration(t.granted.Cache) / 4)
	slots := t.state.Sessions.Slots()
	scan := func(from, to int) {
		for slot := from; slot < to; slot++ {
			if c := (candidate{slots[slot], t.leases.at(slot)}); c.session != nil && (c.lease.cacheUntil <= overdue || n.isCutOff(c)) {
				n.offer(c.session, c.lease)
			}
		}
	}
	// The start varies, so that the same sessions cannot always take up the room.
	start := int(now % clock.Instant(max(len(slots), 1)))
	scan(start, len(slots))
	scan(0, start)
	note := n.finish()
	note.Clocks = t.clocks.handOver(now)
	note.ShortestLease = int64(t.shortestLease)
	return note
}

// A handoverWriter chooses the sessions of a note.
type handoverWriter struct {
	now    clock.Instant
	expiry *expiry

	proxies []*Streak
	// Those that the last note listed come first, so that their times go on running.
	again, withLocks, others []candidate
	unlistedGrace            clock.Instant
}

type candidate struct {
	session *state.Session
	lease   *Record
}

// isCutOff reports whether a session has a grace period for its last contact, or for an earlier one.
func (n *handoverWriter) isCutOff(c candidate) bool {
	return n.isStillCutOff(c) || n.now < n.earlier(c).grace // mutant:handover-isCutOff
}

// isStillCutOff reports whether its last contact is broken. The grace period for that outlasts any earlier one.
func (n *handoverWriter) isStillCutOff(c candidate) bool {
	return n.expiry.streaks.isBroken(n.now, n.expiry.heardAt(c.lease.streak))
}

func (n *handoverWriter) earlier(c candidate) verdict {
	return n.expiry.judgeEarlier(n.now, c.session, c.lease.earlier)
}

func (n *handoverWriter) offer(sess *state.Session, lease *Record) {
	list := &n.others
	if lease.listed && lease.cacheUntil == 0 {
		list = &n.again
	} else if sess.HasClaims() { // mutant:handover-offer
		list = &n.withLocks
	}
	if len(*list) < MaxHandedOver {
		*list = append(*list, candidate{sess, lease})
		return
	}
	n.leaveOut(candidate{sess, lease})
}

func (n *handoverWriter) leaveOut(c candidate) {
	n.unlistedGrace = max(n.unlistedGrace, n.earlier(c).grace) // mutant:handover-leaveOut
	if n.isStillCutOff(c) {
		n.unlistedGrace = max(n.unlistedGrace, n.expiry.deadlines(n.now, c.session, c.lease).latest)
	}
}

// proxyNumber adds a streak to the note if need be, and returns its place, counted from 1.
func (n *handoverWriter) proxyNumber(c *Streak) uint32 {
	if !slices.Contains(n.proxies, c) {
		n.proxies = append(n.proxies, c)
	}
	return uint32(slices.Index(n.proxies, c) + 1)
}

// list returns what the note says of a session.
func (n *handoverWriter) list(c candidate) *pb.HandoverState_Session {
	end := n.expiry.deadlines(n.now, c.session, c.lease).lease
	s := &pb.HandoverState_Session{Id: c.session.ID, Lease: n.left(end), CutOff: n.isCutOff(c)} // mutant:handover-finish
	if n.isStillCutOff(c) {
		return s
	}
	earlier := n.earlier(c)
	s.EarlierGrace = max(n.left(earlier.grace), 0)
	if c.lease.streak != nil && !earlier.undecided { // or else it may be behind any // mutant:handover-finish-2
		s.Proxy = n.proxyNumber(c.lease.streak)
	}
	return s
}

func (n *handoverWriter) finish() *pb.HandoverState {
	e, note := n.expiry, &pb.HandoverState{}
	for i, c := range slices.Concat(n.again, n.withLocks, n.others) {
		if i >= MaxHandedOver {
			n.leaveOut(c)
			continue
		}
		note.Sessions = append(note.Sessions, n.list(c))
	}
	for _, c := range n.proxies {
		note.Proxies = append(note.Proxies, &pb.HandoverState_Proxy{Id: c.proxy, Heard: n.left(c.heardAt), Leases: n.left(c.lastLeaseEnd())})
	}
	note.Failover = &pb.HandoverState_Failover{LastSession: e.failoverID, Grace: n.left(e.failoverGrace), Began: n.left(e.failoverAt)}
	note.UnlistedGrace, note.ExpirySuspended = max(n.left(n.unlistedGrace), 0), max(n.left(e.suspendedUntil), 0)
	return note
}

func (n *handoverWriter) left(until clock.Instant) int64 { return int64(until.Sub(n.now)) }

// inherit takes up the times of a note, as if it had been written just now.
func (t *Table) inherit(now clock.Instant, note *pb.HandoverState) {
	e := &t.expiry
	at := func(left int64) clock.Instant { return now.Add(time.Duration(left)) }
	e.failoverID, e.failoverGrace = note.Failover.LastSession, at(note.Failover.Grace)   // mutant:F2-inherit
	e.failoverAt = at(note.Failover.Began)                                               // mutant:own-grace-inherit
	e.unlistedGrace, e.suspendedUntil = at(note.UnlistedGrace), at(note.ExpirySuspended) // mutant:handover-inherit-2
	t.shortestLease = min(t.shortestLease, time.Duration(note.ShortestLease))
	for _, p := range note.Proxies {
		c := &Streak{proxy: p.Id, heardAt: at(p.Heard)}
		c.noteLease(at(p.Leases))
		e.streaks.inherited = append(e.streaks.inherited, c)
	}
	e.streaks.current = slices.Clone(e.streaks.inherited)

	for _, s := range note.Sessions { // mutant:handover-inherit
		sess := t.state.Sessions.ByID(s.Id)
		if sess == nil || sess.Ending() {
			continue
		}
		listed := t.Of(sess)
		listed.sessionUntil, listed.listed = at(s.Lease), true
		if s.EarlierGrace != 0 { // mutant:handover-inherit-earlier
			listed.earlier = &earlierContacts{grace: at(s.EarlierGrace)}
		}
		if s.CutOff && s.EarlierGrace == 0 { // mutant:handover-inherit-back
			listed.streak = brokenBefore(min(listed.sessionUntil, now))
		} else if s.Proxy != 0 {
			listed.streak = e.streaks.inherited[s.Proxy-1]
		}
	}
}

// noteHandoverGap takes a time, on any clock, for which the cell was out of reach around the handover.
// A planned handover should earn no grace period, so each session's own lease says whether that was a break, and
// not the shortest that the cell allows. It cuts off those for which it was, or else reports that it was for all.
func (t *Table) noteHandoverGap(now clock.Instant, gap time.Duration) (breaksAll bool) {
	if gap > maxStreakTimeout {
		return true
	}
	if gap <= max(t.expiry.streaks.timeout, t.handoverGap) {
		return false
	}
	t.handoverGap = gap
	for _, sess := range t.state.Sessions.Slots() {
		if sess != nil && gap > cmp.Or(sess.Lease, t.shortestLease)/2 { // mutant:handover-noteHandoverGap
			t.cutOff(now, sess)
		}
	}
	return false
}

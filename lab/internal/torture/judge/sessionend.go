package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A sessionEnd is what can be said of when the cell ended a session.
type sessionEnd struct {
	record.Session
	notBefore history.Time // it may not be expired before then (P6)
	closing   history.Time // nor closed before then
	over      history.Time // it had surely ended by then
}

func sessionEnds(h *record.History) map[uint64]*sessionEnd {
	var blackouts []history.Time
	for _, f := range h.Faults {
		if f.Blackout != 0 {
			blackouts = append(blackouts, f.Blackout)
		}
	}
	slices.Sort(blackouts)

	all := map[uint64]*sessionEnd{}
	for _, s := range h.Sessions {
		t := &sessionEnd{Session: s, notBefore: s.SafeUntil, closing: orNever(s.Closing), over: orNever(s.Closed)}
		// Whoever is master after a blackout took over after it, and owes every
		// session that was then alive a whole lease and the grace period (F2).
		for _, at := range blackouts {
			if s.Opened < at && at < t.notBefore {
				t.notBefore = max(t.notBefore, at.Add(leaseOf(h, s)+h.Leases.Grace))
			}
		}
		all[s.ID] = t
	}
	return all
}

func leaseOf(h *record.History, s record.Session) time.Duration {
	return cmp.Or(s.Lease, h.Leases.Session)
}

func orNever(t history.Time) history.Time {
	if t == 0 {
		return history.Never
	}
	return t
}

// checkExpiries sees that no client was told too soon that it had expired, and
// that none lost its session to mere deaths of servers or to operators' work (P6).
func (t *checker) checkExpiries() {
	for _, s := range t.Sessions {
		gaveUp := s.SafeUntil.Add(t.Leases.Grace)
		switch notBefore := t.sessions[s.ID].notBefore; {
		case s.Expired == 0 || s.Expired >= gaveUp:
		case s.Expired < notBefore:
			t.violate("P6", "session %d was expired by %v, though it was owed until %v", s.ID, s.Expired, notBefore)
		case !t.silenced(s.SafeUntil.Add(-leaseOf(t.History, s)), s.Expired):
			t.violate("P6", "session %d was expired by %v, though nothing kept it from the master", s.ID, s.Expired)
		}
	}
}

func (t *checker) silenced(from, to history.Time) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.Silences && f.Begin <= to && from <= f.End })
}

package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// To leave a proxy is a guess, so monitor.go waits over a second before it does. A session
// in a hurry, because a call is waiting or its lease is short, cannot wait so long. It pings
// sooner, and if the pong is late it has its caller search for another server while it
// keeps this one. Whichever answers first wins, so a wrong guess costs only a dial.
const (
	earlyPingAfter = 100 * time.Millisecond
	searchAfter    = 200 * time.Millisecond // from the ping
	searchAgain    = time.Second            // while the proxy goes on saying that it is cut off
	shortLease     = 6 * time.Second        // a shorter one has no room for the usual waits

	// However slow all is known to be, a search must begin in time to end within P10's 5 s.
	maxSearchSlack = 3500 * time.Millisecond

	// With more than this, too little of those is left to greet three hung servers.
	lateSearchSlack = time.Second

	// An outage looks to a proxy like a partition, so a whole fleet searches for as long as one lasts. An idle
	// session that has gone so long without a renewal searches less often, though still within P10's 5 s.
	longOutage      = 6 * time.Second
	idleSearchAgain = 2*pingAgain - pingAgain/2 // so at every second pong, even if a new connection shifts them
)

// A Search is what a session asks its caller to do about finding another connection.
// The caller keeps the present one until it has found the next. A new search replaces the last.
type Search int

// The searches.
const (
	NoSearch            Search = iota // go on as before
	StopSearch                        // the proxy has answered after all
	SearchAnyServer                   // the proxy is silent
	SearchMaster                      // it is cut off from the cell, or congested: find a server that has a master
	SearchReplicas                    // other proxies have none either: find a replica that has one
	SearchFewReplicas                 // likewise, but no call waits and it has long been so: try only enough to meet any majority
	SearchNewConnection               // it has long been silent, or the lease is nearly over: connect as after a break, if need be to the same server
	SearchOverdue                     // a renewal is long overdue: likewise, until one comes
)

// A searchState is what the caller has been asked to search for, on one connection.
type searchState struct {
	request Search        // that the caller has yet to take
	active  Search        // the one that was last begun, unless it has been stopped
	began   clock.Instant // when that was
	// untilRenewed says that it is to save the lease, so that only a renewal stops it.
	untilRenewed bool

	fewAt clock.Instant // when SearchFewReplicas may next begin; it outlasts a connection
}

func (s *searchState) take() Search {
	request := s.request
	s.request = NoSearch
	return request
}

// begin does nothing if such a search began lately, and so may still be dialling.
func (s *searchState) begin(now clock.Instant, search Search) {
	if s.active == SearchOverdue && search == SearchNewConnection {
		return
	}
	if search != s.active || now.Sub(s.began) >= searchAgain {
		s.request, s.active, s.began = search, search, now
		s.untilRenewed = false
	}
}

// received notes a frame from the proxy. Only a session that has been opened searches.
func (s *searchState) received(now clock.Instant, f *pb.ServerFrame, d demand, patient bool) {
	switch {
	case s.active == SearchOverdue && f.Renewal == nil && !f.Stay:
	case f.CutOff && f.Outage && d.opened && patient:
		if now >= s.fewAt {
			s.begin(now, SearchFewReplicas)
			s.fewAt = now.Add(idleSearchAgain)
		}
	case f.CutOff && f.Outage && d.opened:
		s.begin(now, SearchReplicas)
		s.fewAt = now.Add(idleSearchAgain)
	case (f.CutOff || d.congested) && d.opened:
		s.begin(now, SearchMaster)
	case s.active == SearchNewConnection && s.untilRenewed && f.Renewal == nil:
	case s.active != NoSearch:
		s.request, s.active = StopSearch, NoSearch
	}
}

// inHurry reports whether the session should ping early, and search as soon as the pong is late.
func (m *connMonitor) inHurry(replyDue bool) bool {
	return replyDue || m.lease != 0 && m.lease < shortLease
}

// isPatient reports whether the session is idle, and has been without a renewal for so long that an outage is likely.
func (m *connMonitor) isPatient(now clock.Instant, d demand) bool {
	return !m.inHurry(d.replyDue) && now >= after(m.renewedAt, longOutage)
}

// searchAt returns when a search is due, or Never.
func (m *connMonitor) searchAt(d demand) clock.Instant {
	if m.search.active != NoSearch || !d.opened || !m.inHurry(d.replyDue) { // mutant:P10-searchAt
		return clock.Never
	}
	// A deadline in the past would be taken for a late timer.
	return max(after(m.pingedAt, searchAfter<<m.moves+min(m.slack(), maxSearchSlack)-m.pingHoldback()), m.calledAt)
}

// IsSearchLate reports whether the search that is under way was long put off.
func (s *Session) IsSearchLate() bool {
	return s.monitor.search.active == SearchAnyServer && s.monitor.slack() > lateSearchSlack
}

// searchIfDue reports whether it began a search.
func (m *connMonitor) searchIfDue(now clock.Instant, d demand) bool {
	if now < m.searchAt(d) {
		return false
	}
	if m.hasUnread() {
		m.pinged(now) // the pong may be among those bytes
		return false
	}
	m.search.begin(now, SearchAnyServer)
	return true
}

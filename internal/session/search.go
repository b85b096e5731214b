package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// To leave a proxy is a guess, so contact.go waits over a second before it does. A session
// in a hurry, because a call is waiting or its lease is short, cannot wait so long. It pings
// sooner, and if the pong is late it has its caller search for another server while it
// keeps this one. Whichever answers first wins, so a wrong guess costs only a dial.
const (
	hurriedPing = 100 * time.Millisecond
	searchAfter = 200 * time.Millisecond // from the ping
	searchAgain = time.Second            // while the proxy goes on saying that it is cut off
	shortLease  = 6 * time.Second        // a shorter one has no room for the usual waits
)

// A Search is what a session asks its caller to do about finding another connection.
// The caller keeps the present one until it has found the next. A new search replaces the last.
type Search int

// The searches.
const (
	NoSearch        Search = iota // go on as before
	StopSearch                    // the proxy has answered after all
	SearchAnyServer               // the proxy is silent
	SearchMaster                  // it is cut off from the cell: find a server that has a master
	SearchReplicas                // other proxies have none either: find a replica that has one
)

// TakeSearch returns what the session has asked for since the last call.
func (s *Session) TakeSearch() Search {
	search := s.contact.search
	s.contact.search = NoSearch
	return search
}

// hurried reports whether the session should search as soon as a pong is late.
func (s *Session) hurried() bool { return s.calls.prompt > 0 || s.contact.hasShortLease() }

func (c *contact) hasShortLease() bool { return c.lease != 0 && c.lease < shortLease }

// searchAt returns when a search is due, or Never.
func (s *Session) searchAt() clock.Instant {
	c := &s.contact
	if c.searching != NoSearch || s.secret == 0 || !s.hurried() {
		return clock.Never
	}
	// A deadline in the past would be taken for a late timer.
	return max(after(c.pingedAt, searchAfter<<c.moves+c.slack()), c.calledAt)
}

func (s *Session) searchIfDue() {
	c := &s.contact
	switch {
	case s.now < s.searchAt():
	case s.unread():
		c.pinged(s.now) // the pong may be among those bytes
	default:
		c.beginSearch(s.now, SearchAnyServer)
		s.frame().Ping = true // the first was early, and so routine; this one tells a proxy that it is busy
	}
}

// reviseSearch notes a frame from the proxy.
func (s *Session) reviseSearch(f *pb.ServerFrame) {
	c := &s.contact
	c.useless = s.secret == 0 && (f.CutOff || f.Pong && c.adrift)
	switch {
	case f.CutOff && f.Outage && s.secret != 0:
		c.beginSearch(s.now, SearchReplicas)
	case f.CutOff && s.secret != 0:
		c.beginSearch(s.now, SearchMaster)
	case c.searching != NoSearch:
		c.search, c.searching = StopSearch, NoSearch
	}
}

// beginSearch does nothing if such a search began lately, and so may still be dialling.
func (c *contact) beginSearch(now clock.Instant, search Search) {
	if search != c.searching || now.Sub(c.searchedAt) >= searchAgain {
		c.search, c.searching, c.searchedAt = search, search, now
	}
}

package relay

// When no proxy has a master the cell may be down, or only out of the proxies' reach, and only a client can tell which (P10).
// But a million that dialled every replica every two seconds would keep those from starting again, and could not all be held by them anyway.
//
// So a proxy with many clients tells only some, its scouts, to try the replicas, and the rest to stay.
// A scout that then leaves has found a master, and earns many more their turn. If the way is open, all are soon told.
// And no session is told to stay if that could be the end of it.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A cell has so many scouts in each period, which is the time between a client's pings.
	cellScouts  = 4000
	scoutPeriod = 2 * time.Second
	// Their number grows if more than one in so many succeed.
	scoutsPerSuccess = 16

	// A client that stays pings every 3.5 s. So in its last lastCall it does so twice, and a lease under shortLease may end first.
	lastCall   = 8 * time.Second
	shortLease = 6 * time.Second
)

// A patience is the time in which a session can afford to stay. It is zero until this connection has been granted a lease.
type patience struct{ from, until clock.Instant }

func patienceOf(grantedAt clock.Instant, leases *pb.Leases) patience {
	lease := time.Duration(leases.Session)
	p := patience{until: grantedAt.Add(lease + time.Duration(leases.Grace) - lastCall)}
	if lease < shortLease {
		p.from = grantedAt.Add(lease)
	}
	return p
}

func (p patience) isKnown() bool { return p != patience{} }

func (p patience) excludes(now clock.Instant) bool {
	return p.isKnown() && (now < p.from || now >= p.until)
}

type scouts struct {
	periodEnd clock.Instant
	left      int // in this period
}

// enlist reports whether a client is to scout now, if so many may in a period.
func (s *scouts) enlist(now clock.Instant, c *client, quota int) bool {
	if now >= s.periodEnd {
		s.periodEnd = now.Add(scoutPeriod)
		s.left = quota
	}
	if c.token != 0 && !c.patience.isKnown() && c.scoutedAt == 0 { // its session may be about to end
		s.left++
	}
	hasHadTurn := c.scoutedAt != 0 && now.Sub(c.scoutedAt) < askAgain
	if s.left == 0 || hasHadTurn {
		return false
	}
	s.left--
	c.scoutedAt = now
	return true
}

// noteLeft takes a client that has hung up. One with no session does so whether or not it has found anything.
func (s *scouts) noteLeft(now clock.Instant, c *client) {
	wasScouting := c.scoutedAt != 0 && now.Sub(c.scoutedAt) < scoutPeriod
	if wasScouting && c.token != 0 {
		s.left += scoutsPerSuccess
	}
}

// pongFor is pong, but tells a client to stay if it would gain nothing by looking elsewhere.
func (r *Relay) pongFor(c *client) *pb.ServerFrame {
	pong, quota := r.pong(), cellScouts/max(len(r.cell.proxies), 1)
	switch {
	case !pong.NoMaster:
		pong.Stay = r.logins.isWorthWaiting(r.now, c)
	case !pong.Outage || r.clients.len() <= quota || c.patience.excludes(r.now):
	case pong.CutOff && r.scouts.enlist(r.now, c, quota):
	default:
		pong.Stay = true
		pong.CutOff = false
		pong.Unreachable = nil
	}
	return pong
}

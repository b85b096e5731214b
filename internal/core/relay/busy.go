package relay

// When a proxy's link is full its packets queue and are lost, pongs among them,
// and to each client it looks hung. Those who leave have their answers sent again,
// over links that are as full. No client can tell the difference in time, but the
// proxy can: many ping it at once. So it says that it is busy in the frames that
// do get through, and their clients wait longer.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// It is busy if one client in a hundred pings within a period, and at least a few.
	pingPeriod  = time.Second
	busyPart    = 100
	busyAtLeast = 16
	busyFor     = 2 * time.Second

	// A relay that takes no step for this long was frozen. It then takes as long again to read what has piled up.
	frozenAfter = 200 * time.Millisecond
	// A master that answers no KeepAlive for this long is the reason for any pings, which begin a little later.
	slowMasterAfter = 200 * time.Millisecond
)

// A busyDetector counts the clients that ping, and says whether they are so many that the proxy is busy.
type busyDetector struct {
	periodEnd clock.Instant
	clients   int // that have pinged in this period
	busyUntil clock.Instant
	countFrom clock.Instant // earlier pings may have piled up while the process was frozen
	askedAt   clock.Instant // when KeepAlives first went to the master since it last answered any; zero if none have
}

func (b *busyDetector) noteKeepAlivesSent(now clock.Instant) {
	if b.askedAt == 0 {
		b.askedAt = now
	}
}

func (b *busyDetector) noteKeepAlivesAnswered() { b.askedAt = 0 }

// noteStep takes the times of the relay's last step and of this one.
func (b *busyDetector) noteStep(last, now clock.Instant) {
	if now.Sub(last) >= frozenAfter {
		b.countFrom = now.Add(frozenAfter)
	}
}

// notePing counts a ping from one of so many clients. lastPeriod is that client's: the end of the last
// period in which it was counted. Pings that a missing or slow master explains are ignored, and so are those
// after a freeze. A process that has frozen may soon hang, and its clients must not then wait longer.
func (b *busyDetector) notePing(now clock.Instant, lastPeriod *clock.Instant, clients int, hasMaster bool) {
	if now >= b.periodEnd {
		b.periodEnd, b.clients = now.Add(pingPeriod), 0
	}
	slowMaster := b.askedAt != 0 && now.Sub(b.askedAt) >= slowMasterAfter
	if !hasMaster || slowMaster || now < b.countFrom || *lastPeriod == b.periodEnd {
		return
	}
	*lastPeriod = b.periodEnd
	b.clients++
	if b.clients >= max(clients/busyPart, busyAtLeast) {
		b.busyUntil = now.Add(busyFor)
	}
}

func (b *busyDetector) isBusy(now clock.Instant) bool { return now < b.busyUntil }

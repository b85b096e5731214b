package relay

// The window of logins follows the delay that they meet, as LEDBAT's does (RFC 6817). So whatever is scarce, the master's
// time, the log or this proxy's CPU, a crowd takes what is left of it. A busy cell has nothing left, so a crowd is also assured of some pace.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	firstLoginWindow = 16
	minLoginWindow   = 2
	maxLoginWindow   = 1024

	// The window grows by one in a round trip. It shrinks by loginBackoff for each answer that took loginDelay longer than the quickest.
	loginBackoff = 0.25
	loginDelay   = 20 * time.Millisecond

	// A crowd is assured of being through within crowdTime, and a small one of so many logins a second in the cell, or at each proxy.
	crowdTime      = 20 * time.Second
	cellLoginRate  = 250
	proxyLoginRate = 50
	// If calls take longer than this, that pace falls in proportion.
	crowdDelay = 150 * time.Millisecond

	// A cell is doing little but logins if so small a part of so many answers were to other changes.
	fewOtherChanges = 0.1
	recentAnswers   = 64
)

// assuredLoginRate returns how many of a crowd at one proxy are let in each second, though others wait longer for it.
func assuredLoginRate(crowd, proxies int) float64 {
	return max(float64(crowd)/crowdTime.Seconds(), cellLoginRate/float64(max(proxies, 1)), proxyLoginRate)
}

// A loginWindow says how many of a principal's Opens may be at the master.
type loginWindow struct {
	size float64
	// Joins have their own turns and reads their own queues, which an Open does not meet.
	opens, joins, firstReads smoothedLatency
}

// adjust takes the answer to an Open.
func (w *loginWindow) adjust(now clock.Instant, took, target time.Duration, assuredRate float64) {
	opens := w.opens.at(now)
	rest := max(w.joins.at(now), w.firstReads.at(now))
	if max(took, rest) > target {
		w.size -= loginBackoff
	} else {
		w.size += 1 / w.size
	}
	assuredRate *= float64(crowdDelay) / float64(max(opens, rest, crowdDelay))
	w.size = min(max(w.size, assuredRate*opens.Seconds(), minLoginWindow), maxLoginWindow)
}

// A smoothedLatency is a moving average, as TCP keeps of its round trips.
type smoothedLatency struct {
	mean    time.Duration
	addedAt clock.Instant
}

func (s *smoothedLatency) add(now clock.Instant, took time.Duration) {
	s.mean = (7*s.at(now) + min(took, stuckAfter)) / 8
	s.addedAt = now
}

// at returns zero if there has been no call of late.
func (s *smoothedLatency) at(now clock.Instant) time.Duration {
	if now.Sub(s.addedAt) > stuckAfter {
		return 0
	}
	return s.mean
}

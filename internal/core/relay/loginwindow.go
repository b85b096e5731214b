package relay

// The credit window keeps the master's queue short, and a crowd's calls have their own turns at it. But an Open that has been let
// through brings many more calls, which cost this proxy too. So Opens are held back while those who are logging in wait long.
// Every proxy aims at the same delay: one that aimed lower would get no share at all.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	firstLoginWindow = 16
	minLoginWindow   = 8
	maxLoginWindow   = 1024
	// It grows by at most this part in a round trip, since the load of a login comes after its Open.
	maxLoginGrowth = 0.125
	// However slow the cell is, a crowd is through in so many round trips.
	crowdTrips = 128

	// loginDelay is how much longer than the quickest a login's calls may take. It is above what a full master adds, or a crowd would starve there.
	loginDelay = 6 * pb.QueueTarget
)

// A loginWindow says how many of a principal's Opens may be on their way.
type loginWindow struct {
	size float64
	// Joins have their own turns and reads their own queues, which an Open does not meet.
	joins, firstReads smoothedLatency
}

// adjust takes the answer to an Open. Over a round trip the window changes as a creditWindow does.
func (w *loginWindow) adjust(now clock.Instant, took, target time.Duration, crowd int) {
	took = max(took, w.joins.at(now), w.firstReads.at(now))
	w.size += min(growth(target, took), maxLoginGrowth)
	w.size = min(max(w.size, float64(crowd)/crowdTrips, minLoginWindow), maxLoginWindow)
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

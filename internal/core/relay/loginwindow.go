package relay

// The credit window keeps the master's queue short, and a crowd's calls have their own turns at it. But an Open that has been let
// through brings many more calls, which cost this proxy too. So Opens are held back while those who are logging in wait long.
// Those who are already served wait about as long, at each trip that their calls make. So a crowd may add only a little to the delay that it found.

import (
	"cmp"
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

	// loginDelay is what a crowd may add to the time that a login's calls take.
	loginDelay = 2 * pb.QueueTarget
	// maxLoginDelay bounds that and what it found, over the quickest Open. A proxy that begins late finds the others' crowds.
	maxLoginDelay = 6 * pb.QueueTarget

	// Whatever it adds, a crowd is through in crowdTime, if an Open takes no more than slowOpen.
	crowdTime = 20 * time.Second
	slowOpen  = 150 * time.Millisecond
)

// A loginWindow says how many of a principal's Opens may be on their way.
type loginWindow struct {
	size  float64
	found time.Duration // the least that calls have taken since the crowd came; zero until one has been answered
	// Joins have their own turns and reads their own queues, which an Open does not meet.
	joins, firstReads smoothedLatency
}

// adjust takes the answer to an Open. Over a round trip the window changes as a creditWindow does.
func (w *loginWindow) adjust(now clock.Instant, took, quickest time.Duration, crowd int) {
	assured := float64(crowd) * min(took, slowOpen).Seconds() / crowdTime.Seconds()
	took = max(took, w.joins.at(now), w.firstReads.at(now))
	w.found = min(cmp.Or(w.found, took), took)
	target := min(w.found+loginDelay, quickest+maxLoginDelay)
	w.size += min(growth(target, took), maxLoginGrowth)
	w.size = min(max(w.size, assured, minLoginWindow), maxLoginWindow)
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

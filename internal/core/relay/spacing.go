package relay

// When credit is slow to return, a busy proxy would use its whole window on a few small batches, and then
// send nothing for the rest of the round trip. So once its window has filled, it spaces its batches evenly.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// Below minSpacing there is little to gain. After a stall, a round trip says too much,
// so it counts for more than maxSpacing only if two windows in a row have been as slow.
const (
	minSpacing = sharedBatchInterval / maxInflight
	maxSpacing = maxFullWait
)

// spacing decides when a batchWindow's next batch is due.
type spacing struct {
	trip        time.Duration // of recent batches, on average
	filledAt    clock.Instant // when the window was last full
	leftNothing bool          // the last batch took all the calls that waited

	recent [2 * maxInflight]time.Duration // the latest trips, newest first
}

func (s *spacing) noteTrip(trip time.Duration) {
	copy(s.recent[1:], s.recent[:])
	s.recent[0] = trip
	if steady := slices.Min(s.recent[:]); steady > maxInflight*maxSpacing {
		s.trip = steady
		return
	}
	s.trip = min(s.trip, maxInflight*maxSpacing)
	s.trip += (min(trip, maxInflight*maxSpacing) - s.trip) / maxInflight
}

// interval returns how long to leave between two batches that are out together.
func (s *spacing) interval(now clock.Instant) time.Duration {
	isShort := s.filledAt != 0 && now.Sub(s.filledAt) < stuckAfter
	if !isShort || !s.leftNothing || s.trip < maxInflight*minSpacing {
		return 0
	}
	return s.trip / maxInflight
}

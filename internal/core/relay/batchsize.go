package relay

// Calls take turns only here. At the master they wait in order, and a slow one would take seconds over cellCalls of them.
// Every kind of call would then wait behind the kind that has a backlog. So batches shrink while they wait long there.

import "time"

const (
	// slowTrip is how long a batch may wait at the master. A failover's backlog takes less, and so keeps its pace.
	slowTrip = 300 * time.Millisecond
	// A batch has so many steps of size. It loses one for each that was slow, and gains one for each that was not.
	batchSizeSteps = 16
)

// A batchSize is the part of a whole batch that the master has time for. The zero value is all of it.
type batchSize struct{ lost int }

// noteTrip takes how long a batch was out, less what the network takes.
func (s *batchSize) noteTrip(excess time.Duration) {
	if excess > slowTrip {
		s.lost = min(s.lost+1, batchSizeSteps-1)
	} else {
		s.lost = max(s.lost-1, 0)
	}
}

// calls returns the most in a batch, if the cell has so many proxies.
func (s *batchSize) calls(proxies int) int {
	whole := min(cellCalls/maxInflight/max(proxies, 1), maxBatchCalls)
	return max(whole*(batchSizeSteps-s.lost)/batchSizeSteps, minBatchCalls)
}

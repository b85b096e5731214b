// Package stats has the counting that a core can afford on every request: no
// allocation, no lock and no map. Whoever owns the core copies the counts out.
package stats

import (
	"math/bits"
	"time"
)

// Buckets is how many a Histogram has. Their bounds double from 125 µs to about
// 16 s, and the last has none.
const Buckets = 19

const firstBound = 125 * time.Microsecond

// Bound returns the longest duration that a bucket counts.
func Bound(bucket int) time.Duration { return firstBound << bucket }

// A Histogram counts durations. The zero value is empty, and a copy is a snapshot.
type Histogram struct {
	Counts  [Buckets]uint64
	Seconds float64 // their sum; in nanoseconds, one bad day would overflow it
}

// Observe counts one duration.
func (h *Histogram) Observe(d time.Duration) {
	h.Counts[min(bits.Len64(uint64(max(d-1, 0)/firstBound)), Buckets-1)]++
	h.Seconds += float64(d) / float64(time.Second)
}

// Count returns how many durations there have been.
func (h *Histogram) Count() (n uint64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Since returns what has been counted after an earlier snapshot.
func (h *Histogram) Since(earlier *Histogram) *Histogram {
	rest := &Histogram{Seconds: h.Seconds - earlier.Seconds}
	for i := range rest.Counts {
		rest.Counts[i] = h.Counts[i] - earlier.Counts[i]
	}
	return rest
}

// Quantile estimates the duration that the fraction q of all do not exceed,
// taking each bucket to be evenly filled. It is 0 if there are none.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank, low := q*float64(h.Count()), time.Duration(0)
	for i, count := range h.Counts {
		if count > 0 && rank <= float64(count) {
			return low + time.Duration(float64(Bound(i)-low)*rank/float64(count))
		}
		rank, low = rank-float64(count), Bound(i)
	}
	return 0
}

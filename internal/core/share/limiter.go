package share

import (
	"maps"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// Cost returns how long it takes to earn n of something, at a rate. Buckets count in that unit.
func Cost(n, perSecond int) time.Duration {
	return time.Duration(n) * time.Second / time.Duration(perSecond)
}

// A Bucket is a token bucket, kept as the time by which all that was taken from it will have been earned.
// So it has no rate or size of its own: the rate is in each cost, and the size is the debt that its user allows.
// The zero Bucket is full.
type Bucket struct{ paidAt clock.Instant }

// Debt returns how long it will be until the bucket is full again.
func (b Bucket) Debt(now clock.Instant) time.Duration { return max(b.paidAt.Sub(now), 0) }

// Charge adds to the debt, however large that is.
func (b *Bucket) Charge(now clock.Instant, cost time.Duration) {
	b.paidAt = max(b.paidAt, now).Add(cost)
}

// Take charges a cost, unless the debt would then be over burst. It reports whether it did.
func (b *Bucket) Take(now clock.Instant, cost, burst time.Duration) bool {
	if b.Debt(now)+cost > burst {
		return false
	}
	b.Charge(now, cost)
	return true
}

// A Limiter has a Bucket for each key. It forgets the full ones as it grows, so its
// memory is in proportion to the most keys that were in debt at once. The zero Limiter is ready to use.
type Limiter[K comparable] struct {
	buckets map[K]Bucket
	pruneAt int // the number of buckets at which the full ones are next dropped
}

// Debt is that of a key's bucket.
func (l *Limiter[K]) Debt(now clock.Instant, key K) time.Duration { return l.buckets[key].Debt(now) }

// Charge adds to a key's debt, however large that is.
func (l *Limiter[K]) Charge(now clock.Instant, key K, cost time.Duration) {
	if l.buckets == nil {
		l.buckets = map[K]Bucket{}
	}
	if len(l.buckets) >= l.pruneAt {
		const few = 16
		maps.DeleteFunc(l.buckets, func(_ K, b Bucket) bool { return b.Debt(now) == 0 })
		l.pruneAt = 2*len(l.buckets) + few
	}
	b := l.buckets[key]
	b.Charge(now, cost)
	l.buckets[key] = b
}

// Take charges a key a cost, unless its debt would then be over burst. It reports whether it did.
func (l *Limiter[K]) Take(now clock.Instant, key K, cost, burst time.Duration) bool {
	if l.Debt(now, key)+cost > burst {
		return false
	}
	l.Charge(now, key, cost)
	return true
}

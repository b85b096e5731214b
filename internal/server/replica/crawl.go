package replica

// Pings are answered without the loop, so that no flood shows in them (P11). But where system calls are slow,
// the loop crawls while a pong, which needs few, still leaves in time. So each pong is held back by what a pass of the
// loop spends on reading the clock, which no client can change. The followers then compare it with the others' (P10).

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// readingsPerPass is about how often one pass of a master's loop reads the clock.
	readingsPerPass = 16
	// minPongDelay is the shortest that is worth a timer. A sound machine's is a few microseconds.
	minPongDelay = time.Millisecond
	// maxPongDelay keeps a crawling replica from being taken for an absent one.
	maxPongDelay = time.Second
	// crawlSamples is how many readings in a row must be slow. Any one may be so only because the thread was preempted.
	crawlSamples = 4
)

// A crawlMeter measures how much slow system calls hold up the loop. It is safe for concurrent use.
type crawlMeter struct{ delay atomic.Int64 }

// measure times the quickest of a few readings of the clock. It stops at the first that is quick.
func (m *crawlMeter) measure(read func() clock.Instant) {
	quickest := maxPongDelay
	for range crawlSamples {
		began := time.Now()
		read()
		quickest = min(quickest, readingsPerPass*time.Since(began))
		if quickest < minPongDelay {
			quickest = 0
			break
		}
	}
	m.delay.Store(int64(quickest))
}

// pongDelay returns for how long to hold back a pong. It is zero on a sound machine, however busy.
func (m *crawlMeter) pongDelay() time.Duration { return time.Duration(m.delay.Load()) }

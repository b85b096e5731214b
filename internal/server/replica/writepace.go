package replica

// A write to a link costs the master's machine, and the proxy's, about the same whatever it carries. With many links each has
// only a few answers at a time, and the writes take more of the CPU than the changes do. So past a rate the writers rest, and
// each write then carries more. A cell with a few links never comes to that rate. journal/master-waits.md has the measurements.

import (
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
)

const (
	linkWritesPerSecond = 20_000
	// maxWriterRest bounds what that adds to a wait. Past 60 links the rate then rises again.
	maxWriterRest = 3 * time.Millisecond
	// linkWriteBurst lets a fan-out to every link go at once.
	linkWriteBurst = tick
)

// A writePace is shared by all the linkWriters.
type writePace struct {
	mu     sync.Mutex
	bucket share.Bucket
}

// restAfter returns for how long a writer should let batches gather, now that it has written to so many links.
func (p *writePace) restAfter(now clock.Instant, writes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	room := linkWriteBurst + maxWriterRest - p.bucket.Debt(now) // so that no debt outlasts the load
	p.bucket.Charge(now, min(share.Cost(writes, linkWritesPerSecond), room))
	return max(p.bucket.Debt(now)-linkWriteBurst, 0)
}

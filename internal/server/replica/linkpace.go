package replica

// A write to a link costs the master's machine, and the proxy's, about the same whatever it carries.
// With many links each has only a few answers at a time, and the writes take more of the CPU than the changes do. So past
// a rate the links' writers rest, and each write then carries more. A cell with a few links never comes to that rate. See journal/link-costs.md.

import (
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
)

const (
	linkWritesPerSecond = 20_000
	// maxLinkRest bounds what that adds to a wait. Past 80 links the rate then rises again.
	maxLinkRest = 4 * time.Millisecond
	// linkBurst lets a fan-out to every link go at once.
	linkBurst = tick
)

// A linkPace is shared by all the linkWriters.
type linkPace struct {
	mu     sync.Mutex
	bucket share.Bucket
}

// restAfter returns for how long a writer should let batches gather, now that it has written to so many links.
func (p *linkPace) restAfter(now clock.Instant, writes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	room := linkBurst + maxLinkRest - p.bucket.Debt(now) // so that no debt outlasts the load
	p.bucket.Charge(now, min(share.Cost(writes, linkWritesPerSecond), room))
	return max(p.bucket.Debt(now)-linkBurst, 0)
}

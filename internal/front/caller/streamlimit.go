package caller

import (
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

const (
	// streamsPerThread is how many HTTP/2 streams one owner may open in a second, for each of the server's threads.
	streamsPerThread = 2048
	// streamBurst is how much of that rate an owner can save up.
	streamBurst = 100 * time.Millisecond

	// Calls that end hold the next ones back, but those that are abandoned do not. So for slowFor after a
	// connection has ended with manyAbandoned streams open, its owner's streams count slowFactor times.
	manyAbandoned = 32
	slowFor       = 5 * time.Second
	slowFactor    = 16
)

// A streamLimiter limits how fast each owner opens streams, over all its connections. A stream costs its
// caller a dozen bytes and the server a goroutine, and Go runs goroutines in turn. So without it one caller
// could keep thousands runnable, and the server's heartbeats and KeepAlives would wait behind them (L5).
type streamLimiter struct {
	interval time.Duration // between one owner's streams

	mu      sync.Mutex
	owners  map[fair.Owner]streamUsage
	sweptAt time.Time
}

type streamUsage struct {
	paidAt    time.Time // when its streams will have been paid for
	slowUntil time.Time
}

func newStreamLimiter(threads int) *streamLimiter {
	return &streamLimiter{interval: time.Second / time.Duration(threads*streamsPerThread), owners: map[fair.Owner]streamUsage{}}
}

// delay charges an owner for so many streams, and returns how long they must wait, if that is positive.
func (p *streamLimiter) delay(now time.Time, owner fair.Owner, streams int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.sweptAt) > time.Second {
		p.sweptAt = now
		maps.DeleteFunc(p.owners, func(_ fair.Owner, d streamUsage) bool { return d.paidAt.Before(now) && d.slowUntil.Before(now) })
	}
	d := p.owners[owner]
	if now.Before(d.slowUntil) {
		streams *= slowFactor
	}
	owed := max(d.paidAt.Sub(now), 0) + time.Duration(streams)*p.interval
	p.owners[owner] = streamUsage{now.Add(owed), d.slowUntil}
	return owed - streamBurst
}

// ended notes that one of an owner's connections has ended with so many streams open.
func (p *streamLimiter) ended(now time.Time, owner fair.Owner, open int) {
	if open < manyAbandoned {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owners[owner] = streamUsage{p.owners[owner].paidAt, now.Add(slowFor)}
}

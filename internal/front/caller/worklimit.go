package caller

import (
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

// Work is counted in steps. A step is somewhat more than it takes to read a frame of HTTP/2 and answer it.
const (
	// requestsPerThread is how many requests one owner may make in a second, for each of the server's threads.
	requestsPerThread = 2048
	requestSteps      = 32
	// Reading or writing so many bytes is a step too.
	readBytesPerStep    = 512
	writtenBytesPerStep = 4096

	// workBurst is how much of its rate an owner can save up.
	workBurst = 100 * time.Millisecond
	// fullRateOwners is how many owners can have the whole rate at once. More share that much between them.
	fullRateOwners = 2

	// Calls that end hold the next ones back, but those that are abandoned do not. So for slowFor after a
	// connection has ended with manyAbandoned streams open, its owner's requests count slowFactor times.
	manyAbandoned = 32
	slowFor       = 5 * time.Second
	slowFactor    = 16
)

// A workLimiter limits how fast each owner makes the server work, over all its connections. A request or a frame
// costs its caller a dozen bytes and the server a goroutine's turn, and Go runs goroutines in turn. So without it
// one caller could keep thousands runnable, and the server's heartbeats and KeepAlives would wait behind them (L5).
type workLimiter struct {
	step time.Duration // between one owner's steps

	mu         sync.Mutex
	owners     map[fair.Owner]workUsage
	sweptAt    time.Time
	busyOwners int // that were at their limit then
}

type workUsage struct {
	paidAt    time.Time // when its work will have been paid for
	slowUntil time.Time
}

func newWorkLimiter(threads int) *workLimiter {
	return &workLimiter{step: time.Second / time.Duration(threads*requestsPerThread*requestSteps), owners: map[fair.Owner]workUsage{}}
}

// delay charges an owner for so many requests and further steps, and returns how long they must wait, if that is positive.
func (p *workLimiter) delay(now time.Time, owner fair.Owner, requests, steps int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.sweptAt) > workBurst {
		p.sweep(now)
	}
	d := p.owners[owner]
	if now.Before(d.slowUntil) {
		requests *= slowFactor
	}
	steps += requests * requestSteps
	cost := time.Duration(steps*max(p.busyOwners, fullRateOwners)) * p.step / fullRateOwners
	owed := max(d.paidAt.Sub(now), 0) + cost
	p.owners[owner] = workUsage{now.Add(owed), d.slowUntil}
	return owed - workBurst
}

// sweep forgets the idle owners, and counts the busy ones.
func (p *workLimiter) sweep(now time.Time) {
	p.sweptAt, p.busyOwners = now, 0
	maps.DeleteFunc(p.owners, func(_ fair.Owner, d workUsage) bool { return d.paidAt.Before(now) && d.slowUntil.Before(now) })
	for _, d := range p.owners {
		if d.paidAt.Sub(now) > workBurst/2 {
			p.busyOwners++
		}
	}
}

// ended notes that one of an owner's connections has ended with so many streams open.
func (p *workLimiter) ended(now time.Time, owner fair.Owner, open int) {
	if open < manyAbandoned {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owners[owner] = workUsage{p.owners[owner].paidAt, now.Add(slowFor)}
}

package caller

import (
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/net/fair"
)

// Work is counted in steps. A step is about what it takes to wake a goroutine for one read.
const (
	// requestsPerThread is how many requests one owner may make in a second, for each of the server's threads.
	requestsPerThread = 2048
	requestSteps      = 32
	// To begin HTTP/2 on a connection takes goroutines, buffers and tables.
	prefaceSteps = 4 * requestSteps
	// A frame of HTTP/2 passes through two goroutines. A ping or a frame of settings is also answered by a write of its own.
	frameSteps  = 2
	answerSteps = 8
	// Reading or writing so many bytes is a step too.
	readBytesPerStep    = 512
	writtenBytesPerStep = 4096

	// workBurst is how much of its rate an owner can save up.
	workBurst = 100 * time.Millisecond
	// Busy owners share one rate. An owner is busy as soon as it has used so much of what it had saved up.
	// If each could first use all of that, a dozen together would have a second's work done at once.
	busyDebt = workBurst / 20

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
	sweptAt    clock.Instant
	busyOwners int
}

type workUsage struct {
	share.Bucket
	slowUntil clock.Instant
	busy      bool // it has owed more than busyDebt since the last sweep
}

func newWorkLimiter(threads int) *workLimiter {
	return &workLimiter{step: time.Second / time.Duration(threads*requestsPerThread*requestSteps), owners: map[fair.Owner]workUsage{}}
}

// delay charges an owner for so many requests and further steps, and returns how long they must wait, if that is positive.
func (p *workLimiter) delay(now clock.Instant, owner fair.Owner, requests, steps int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.sweptAt) > workBurst {
		p.sweep(now)
	}
	d := p.owners[owner]
	if now < d.slowUntil {
		requests *= slowFactor
	}
	steps += requests * requestSteps
	d.Charge(now, time.Duration(steps*max(p.busyOwners, 1))*p.step)
	owed := d.Debt(now)
	if !d.busy && owed > busyDebt {
		d.busy = true
		p.busyOwners++
	}
	p.owners[owner] = d
	return owed - workBurst
}

// sweep forgets the idle owners, and counts the busy ones.
func (p *workLimiter) sweep(now clock.Instant) {
	p.sweptAt, p.busyOwners = now, 0
	maps.DeleteFunc(p.owners, func(_ fair.Owner, d workUsage) bool { return d.Debt(now) == 0 && d.slowUntil < now })
	for owner, d := range p.owners {
		d.busy = d.Debt(now) > busyDebt
		if d.busy {
			p.busyOwners++
		}
		p.owners[owner] = d
	}
}

// ended notes that one of an owner's connections has ended with so many streams open.
func (p *workLimiter) ended(now clock.Instant, owner fair.Owner, open int) {
	if open < manyAbandoned {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.owners[owner]
	d.slowUntil = now.Add(slowFor)
	p.owners[owner] = d
}

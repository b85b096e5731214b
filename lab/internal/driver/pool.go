package driver

import (
	"runtime"
	"sync"
)

// Bounds of a pool. An arrival that finds every worker blocked waits in the
// backlog, and its wait shows as lag.
const (
	maxWorkers = 100_000
	// Each group of a packed driver has a pool, and an overloaded cell may fill those of every driver.
	maxPackedWorkers = 10_000
	maxIdle          = 256
	// Past this many under way, a new arrival lets whatever else can run go first.
	// A driver that is short of CPU would otherwise begin more than it finishes,
	// until its renewals queued for seconds behind the replies.
	busyThreshold = 512
)

// A pool runs arrivals without making one wait for another that blocks, up to a limit.
//
// Only one worker is being woken at a time. One that takes an arrival and
// leaves others behind wakes the next.
type pool struct {
	run  func(arrival)
	most int // workers

	mu            sync.Mutex
	wake          sync.Cond
	backlog       []arrival
	running       int
	workers, idle int
	waking        bool
	closed        bool
	working       sync.WaitGroup
}

func newPool(run func(arrival)) *pool {
	p := &pool{run: run, most: maxWorkers}
	p.wake.L = &p.mu
	return p
}

func (p *pool) submit(arrivals []arrival) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backlog = append(p.backlog, arrivals...)
	p.wakeWorker()
}

func (p *pool) holding() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.backlog)
}

// load returns how many arrivals have been submitted and have not ended.
func (p *pool) load() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.backlog) + p.running
}

func (p *pool) wakeWorker() {
	switch {
	case p.waking || len(p.backlog) == 0:
	case p.idle > 0:
		p.waking = true
		p.idle--
		p.wake.Signal()
	case p.workers < p.most:
		p.waking = true
		p.workers++
		p.working.Go(p.work)
	}
}

func (p *pool) work() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		if p.running > busyThreshold {
			p.mu.Unlock()
			runtime.Gosched()
			p.mu.Lock()
		}
		p.waking = false
		for len(p.backlog) > 0 {
			a := p.backlog[0]
			p.backlog = p.backlog[1:]
			p.running++
			p.wakeWorker()
			p.mu.Unlock()
			p.run(a)
			p.mu.Lock()
			p.running--
		}
		if p.closed || p.idle >= maxIdle {
			p.workers--
			return
		}
		p.idle++
		p.wake.Wait()
	}
}

// close waits until all that was submitted has been run.
func (p *pool) close() {
	p.mu.Lock()
	p.closed, p.idle = true, 0
	p.wake.Broadcast()
	p.mu.Unlock()
	p.working.Wait()
}

package driver

import "sync"

// Bounds of a pool. An arrival that finds every worker blocked waits in the
// backlog, where it costs a hundredth of a goroutine and its wait shows as lag.
const (
	// maxReaders is lower because when reads outrun the cell, as they do from
	// empty caches, more at once only ask for the same names again.
	maxReaders = 2_000
	maxWorkers = 100_000
	maxIdle    = 64
	maxBacklog = 20_000_000
)

// A pool runs arrivals without making one wait for another that blocks, up to a limit.
//
// Most arrivals are cache hits, which take less time than waking a goroutine.
// So only one worker is being woken at a time, and each that takes an arrival
// and leaves others behind wakes the next, in case it is about to block.
type pool struct {
	run   func(arrival)
	limit int // of workers

	mu            sync.Mutex
	wake          sync.Cond
	backlog       []arrival
	workers, idle int
	waking        bool
	closed        bool
	working       sync.WaitGroup
}

func newPool(limit int, run func(arrival)) *pool {
	p := &pool{run: run, limit: limit}
	p.wake.L = &p.mu
	return p
}

// submit queues arrivals, or returns false if there is no room.
func (p *pool) submit(arrivals []arrival) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.backlog) >= maxBacklog {
		return false
	}
	p.backlog = append(p.backlog, arrivals...)
	p.rouse()
	return true
}

func (p *pool) rouse() {
	switch {
	case p.waking || len(p.backlog) == 0:
	case p.idle > 0:
		p.waking = true
		p.idle--
		p.wake.Signal()
	case p.workers < p.limit:
		p.waking = true
		p.workers++
		p.working.Go(p.work)
	}
}

func (p *pool) work() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		p.waking = false
		for len(p.backlog) > 0 {
			a := p.backlog[0]
			p.backlog = p.backlog[1:]
			p.rouse()
			p.mu.Unlock()
			p.run(a)
			p.mu.Lock()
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

package driver

import (
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// Bounds of a pool. An arrival that finds every worker blocked waits in the
// backlog, where it costs a hundredth of a goroutine and its wait shows as lag.
const (
	// maxReaders is lower because when reads outrun the cell, as they do from
	// empty caches, more at once would only queue for Go's scheduler.
	maxReaders = 2_000
	maxWorkers = 100_000
	maxIdle    = 64
	maxBacklog = 20_000_000
)

// A pool runs arrivals without making one wait for another that blocks, up to a limit.
//
// Most arrivals are cache hits, which take far less time than waking a thread.
// So only one worker is being woken at a time, for each submit. One that takes
// an arrival and leaves others behind wakes the next, in case it is about to
// block, but only if they have waited for as long as the pool's patience.
type pool struct {
	run      func(arrival)
	limit    int // of workers
	patience time.Duration

	mu            sync.Mutex
	wake          sync.Cond
	backlog       []arrival
	workers, idle int
	waking        bool
	closed        bool
	working       sync.WaitGroup
}

func newPool(limit int, patience time.Duration, run func(arrival)) *pool {
	p := &pool{run: run, limit: limit, patience: patience}
	p.wake.L = &p.mu
	return p
}

// widen raises the limit of workers.
func (p *pool) widen(limit int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit = limit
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

// quiet reports whether every arrival has been taken.
func (p *pool) quiet() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.backlog) == 0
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
			if history.Now().Sub(a.due) >= p.patience {
				p.rouse()
			}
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

// Package workers runs the shards of a core side by side.
package workers

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// workPerHelper is the least work, in microseconds, that is worth waking a thread for.
	// Go wakes them one after another, and on a virtual machine each can take 0.2 ms.
	workPerHelper = 256
	// The caller spins for so long while the last shards finish. To sleep and be woken takes longer.
	maxSpin = 200 * time.Microsecond
)

// A Pool runs shards, and measures how busy each is.
type Pool struct {
	helpers int
	busy    []time.Duration // by shard
}

// New returns a pool for the threads of this process. A quarter of them are left to sockets and disks.
func New() *Pool {
	threads := runtime.GOMAXPROCS(0)
	return &Pool{helpers: max(threads*3/4-1, 0)}
}

// Shards returns how many the pool is best used with. There are more than threads, so that a late one delays nothing.
func (p *Pool) Shards() int {
	if p.helpers == 0 {
		return 1
	}
	return 2 * (p.helpers + 1)
}

// Run calls do for each shard below count, and returns when all have returned. Work is about how many microseconds
// they take in all. The caller takes shards too, so it never waits for a thread that has yet to wake.
func (p *Pool) Run(count, work int, do func(shard int)) {
	for len(p.busy) < count {
		p.busy = append(p.busy, 0)
	}
	r := &round{do: do, busy: p.busy[:count]}
	r.running.Add(count)
	for range min(work/workPerHelper-1, p.helpers) {
		go r.takeShards()
	}
	r.takeShards()
	r.wait()
}

// Busy returns for how long each shard has run. It must not be called beside Run, and is good until the next.
func (p *Pool) Busy() []time.Duration { return p.busy }

// A round is one call of Run.
type round struct {
	do              func(shard int)
	busy            []time.Duration
	taken, finished atomic.Int64
	running         sync.WaitGroup
}

func (r *round) takeShards() {
	for began := time.Now(); ; {
		shard := int(r.taken.Add(1)) - 1
		if shard >= len(r.busy) {
			return
		}
		r.do(shard)
		took := time.Since(began)
		began = began.Add(took)
		r.busy[shard] += took
		r.running.Done()
		r.finished.Add(1)
	}
}

func (r *round) wait() {
	for began := time.Now(); time.Since(began) < maxSpin; {
		if int(r.finished.Load()) == len(r.busy) {
			return
		}
	}
	r.running.Wait()
}

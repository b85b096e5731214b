// Package workers runs the shards of a core side by side.
package workers

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// workPerHelper is the least work that is worth waking a thread for.
	// Go wakes them one after another, and on a virtual machine each can take 0.2 ms.
	workPerHelper = 200 * time.Microsecond
	// The cost of a unit of work is that of about the last so many.
	unitsAveraged = 4096
	minPerUnit    = 100 * time.Nanosecond
	// The caller spins for so long while the last shards finish. To sleep and be woken takes longer.
	maxSpin = 200 * time.Microsecond
)

// A Pool runs shards, and measures how busy each is.
type Pool struct {
	helpers int
	perUnit time.Duration   // of work, as measured
	busy    []time.Duration // by shard
}

// New returns a pool for the threads of this process. A quarter of them are left to sockets and disks.
func New() *Pool {
	threads := runtime.GOMAXPROCS(0)
	return &Pool{helpers: max(threads*3/4-1, 0), perUnit: time.Microsecond}
}

// Shards returns how many the pool is best used with. There are more than threads, so that a late one delays nothing.
func (p *Pool) Shards() int {
	if p.helpers == 0 {
		return 1
	}
	return 2 * (p.helpers + 1)
}

// Run calls do for each shard below count, and returns when all have returned. Work is in proportion to the time
// that they take. The caller takes shards too, so it never waits for a thread that has yet to wake.
func (p *Pool) Run(count, work int, do func(shard int)) {
	for len(p.busy) < count {
		p.busy = append(p.busy, 0)
	}
	r := &round{do: do, busy: p.busy[:count]}
	r.running.Add(count)
	expected := time.Duration(work) * p.perUnit
	for range min(int(expected/workPerHelper)-1, p.helpers) {
		go r.takeShards()
	}
	r.takeShards()
	r.wait()
	took := min(time.Duration(r.took.Load()), 4*expected) // more is likely to be a wait for a core
	p.perUnit = max(p.perUnit+(took-expected)/time.Duration(work+unitsAveraged), minPerUnit)
}

// Busy returns for how long each shard has run. It must not be called beside Run, and is good until the next.
func (p *Pool) Busy() []time.Duration { return p.busy }

// A round is one call of Run.
type round struct {
	do              func(shard int)
	busy            []time.Duration
	taken, finished atomic.Int64
	took            atomic.Int64 // nanoseconds, by all shards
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
		r.took.Add(int64(took))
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

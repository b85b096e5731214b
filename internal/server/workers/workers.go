// Package workers runs the shards of a core beside the goroutine that owns it.
package workers

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// More shards than maxShards would only make their batches smaller, since the owner is then the limit.
	maxShards = 6
	// workPerThread is the least work that is worth waking a thread for. On a virtual machine that can take 0.2 ms.
	workPerThread = 300 * time.Microsecond
	// The owner spins for so long while the last steps finish. To sleep and be woken takes longer.
	maxSpin = workPerThread
	// Shards that have been behind for starvedAfter may run for as long as they were stopped, up to maxOwed. So a busy owner cannot starve them.
	starvedAfter = 10 * time.Millisecond
	maxOwed      = 2 * starvedAfter
)

// A Pool runs shards, and measures how busy each is. Only the owner calls its methods.
type Pool struct {
	busy       []atomic.Int64 // nanoseconds, by shard
	round      *round
	goroutines Reused

	// From the last round.
	threads     int // for the next
	isBehind    bool
	stoppedAt   time.Time
	behindSince time.Time // the start of the first round that they have not finished

	owed time.Duration // to the present round, if the last left it behind
}

// New returns a pool for the threads of this process. It leaves some of them to the owner, to sockets and to disks.
func New() *Pool {
	shards := min(max((runtime.GOMAXPROCS(0)+1)*5/9, 1), maxShards)
	return &Pool{busy: make([]atomic.Int64, shards), threads: 1}
}

// Shards returns how many the pool is for.
func (p *Pool) Shards() int { return len(p.busy) }

// Busy returns for how long each shard has run.
func (p *Pool) Busy() []time.Duration {
	busy := make([]time.Duration, len(p.busy))
	for i := range busy {
		busy[i] = time.Duration(p.busy[i].Load())
	}
	return busy
}

// Start implements shard.Runner.
func (p *Pool) Start(shards []int, step func(shard int) (more bool)) {
	r := &round{shards: shards, step: step, busy: p.busy, done: make(chan struct{})}
	p.round = r
	if !p.isBehind {
		p.behindSince = time.Now()
	}
	p.owed = min(time.Since(p.stoppedAt), maxOwed)
	for range min(p.threads, len(shards)) {
		p.goroutines.Go(func() { r.work(time.Time{}) })
	}
}

// Stop implements shard.Runner. It never waits for a thread that has yet to wake.
func (p *Pool) Stop() {
	r := p.round
	if p.isBehind && time.Since(p.behindSince) >= starvedAfter {
		r.catchUp(p.owed)
	}
	r.stop()
	p.stoppedAt = time.Now()
	p.isBehind = !r.isFinished()
	needed := int(time.Duration(r.took.Load())/workPerThread) + 1
	if p.isBehind && r.ranFor() >= workPerThread/2 {
		needed = p.threads + 1
	} else if p.isBehind {
		needed = p.threads
	}
	p.threads = min(max(needed, p.threads-1), len(p.busy))
}

// Close stops the shards if they are running, and ends its goroutines.
func (p *Pool) Close() {
	if p.round != nil {
		p.round.stopping.Store(true)
	}
	p.goroutines.Close()
}

// A round lasts from a Start to its Stop.
type round struct {
	shards []int
	step   func(shard int) bool
	busy   []atomic.Int64

	done     chan struct{} // closed when every shard has finished
	working  sync.RWMutex  // threads hold it to read, and stop takes it for good
	stopping atomic.Bool

	beganAt         atomic.Pointer[time.Time] // when the first thread woke
	taken, finished atomic.Int64              // shards
	took            atomic.Int64              // nanoseconds, by all of them
}

func (r *round) isFinished() bool { return int(r.finished.Load()) == len(r.shards) }

func (r *round) ranFor() time.Duration {
	if began := r.beganAt.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

// work takes one shard after another, until there are none, the round stops, or the deadline passes if there is one.
func (r *round) work(deadline time.Time) {
	if !r.working.TryRLock() {
		return
	}
	defer r.working.RUnlock()
	began := time.Now()
	r.beganAt.CompareAndSwap(nil, new(began))
	mayGoOn := func() bool { return !r.stopping.Load() && (deadline.IsZero() || time.Now().Before(deadline)) }
	for more := false; !more && !r.stopping.Load(); {
		next := int(r.taken.Add(1)) - 1
		if next >= len(r.shards) {
			return
		}
		shard := r.shards[next]
		for more = r.step(shard); more && mayGoOn(); {
			more = r.step(shard)
		}
		took := time.Since(began)
		began = began.Add(took)
		r.busy[shard].Add(int64(took))
		r.took.Add(int64(took))
		if !more && int(r.finished.Add(1)) == len(r.shards) {
			close(r.done)
		}
	}
}

// catchUp lets the shards run for so long in all. The caller takes those that no thread has.
func (r *round) catchUp(owed time.Duration) {
	left := owed - r.ranFor()
	if left <= 0 {
		return
	}
	deadline := time.Now().Add(left)
	r.work(deadline)
	select {
	case <-r.done:
	case <-time.After(time.Until(deadline)):
	}
}

func (r *round) stop() {
	r.stopping.Store(true)
	for began := time.Now(); time.Since(began) < maxSpin; {
		if r.working.TryLock() {
			return
		}
	}
	r.working.Lock()
}

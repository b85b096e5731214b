// Package workers runs the stages of a core beside the goroutine that owns it.
package workers

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// More shards than maxShards would only make their batches smaller, since the owner is then the limit.
	maxShards = 10
	// The owner spins for so long while the last steps finish. To sleep and be woken takes longer.
	maxSpin = 300 * time.Microsecond
	// Shards that have been behind for starvedAfter may run for as long as they were stopped, up to maxOwed. So no flood of costly entries can starve them.
	starvedAfter = 10 * time.Millisecond
	maxOwed      = 2 * starvedAfter
)

// A Pool implements master.Runner, with a goroutine for each shard, and measures how busy each is.
type Pool struct {
	notify  func(hasAnswers, hasResults bool)
	threads []thread
	running sync.WaitGroup

	gate     sync.RWMutex // threads hold it to read while they take steps, and the owner to write while they are stopped
	step     func(shard int) (more bool)
	stopping atomic.Bool
	isClosed atomic.Bool

	unfinished atomic.Uint32 // a bit for each shard
	finished   chan struct{} // says that one has just finished

	stoppedAt, behindSince time.Time
	owedUntil              time.Time // when they will have run for as long as they were last stopped
}

type thread struct {
	wake chan struct{}
	busy atomic.Int64 // nanoseconds
}

// New returns a pool for a process that has so many cores. It leaves some of them to the owner, to sockets and to disks.
func New(cores int, notify func(hasAnswers, hasResults bool)) *Pool {
	return newPool(min(max((cores+1)*5/9, 1), maxShards), notify)
}

func newPool(shards int, notify func(hasAnswers, hasResults bool)) *Pool {
	p := &Pool{notify: notify, threads: make([]thread, shards), finished: make(chan struct{}, 1), stoppedAt: time.Now()}
	p.gate.Lock()
	p.stopping.Store(true)
	for shard := range p.threads {
		p.threads[shard].wake = make(chan struct{}, 1)
	}
	return p
}

// Shards returns how many the pool is for.
func (p *Pool) Shards() int { return len(p.threads) }

// Busy returns for how long each shard has run.
func (p *Pool) Busy() []time.Duration {
	busy := make([]time.Duration, len(p.threads))
	for i := range busy {
		busy[i] = time.Duration(p.threads[i].busy.Load())
	}
	return busy
}

// Start implements master.Runner.
func (p *Pool) Start(shards []int, step func(shard int) (more bool)) {
	if p.step == nil {
		for shard := range p.threads {
			p.running.Go(func() { p.work(shard, &p.threads[shard]) })
		}
	}
	if p.stopping.Load() {
		p.step = step
		p.owedUntil = time.Now().Add(min(time.Since(p.stoppedAt), maxOwed))
		p.unfinished.Store(0)
		p.stopping.Store(false)
		p.gate.Unlock()
	}
	for _, shard := range shards {
		p.unfinished.Or(1 << shard)
		signal(p.threads[shard].wake)
	}
}

// Wake implements master.Runner.
func (p *Pool) Wake(shard int) {
	if !p.stopping.Load() {
		signal(p.threads[shard].wake)
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (p *Pool) work(shard int, t *thread) {
	for range t.wake {
		if p.isClosed.Load() {
			return
		}
		if !p.gate.TryRLock() {
			continue // the next Start wakes it again
		}
		began, more := time.Now(), true
		for more && !p.stopping.Load() {
			more = p.step(shard)
		}
		if !more {
			p.unfinished.And(^uint32(1 << shard))
			signal(p.finished)
		}
		p.gate.RUnlock()
		t.busy.Add(int64(time.Since(began)))
	}
}

// Stop implements master.Runner. Unless they are starved, it does not wait for a thread that has yet to wake.
func (p *Pool) Stop() {
	p.catchUp()
	defer func() { p.stoppedAt = time.Now() }()
	p.stopping.Store(true)
	for began := time.Now(); time.Since(began) < maxSpin; {
		if p.gate.TryLock() {
			return
		}
	}
	p.gate.Lock()
}

func (p *Pool) catchUp() {
	switch {
	case p.unfinished.Load() == 0:
		p.behindSince = time.Time{}
	case p.behindSince.IsZero():
		p.behindSince = time.Now()
	case time.Since(p.behindSince) >= starvedAfter:
		for p.unfinished.Load() != 0 && time.Now().Before(p.owedUntil) {
			select {
			case <-p.finished:
			case <-time.After(time.Until(p.owedUntil)):
			}
		}
	}
}

// IsStopping implements master.Runner.
func (p *Pool) IsStopping() bool { return p.stopping.Load() }

// Notify implements master.Runner.
func (p *Pool) Notify(hasAnswers, hasResults bool) { p.notify(hasAnswers, hasResults) }

// Close stops the shards if they are running, and ends its goroutines.
func (p *Pool) Close() {
	if !p.stopping.Load() {
		p.Stop()
	}
	p.isClosed.Store(true) // a Wake may still be under way, so the channels stay open
	for i := range p.threads {
		signal(p.threads[i].wake)
	}
	p.running.Wait()
}

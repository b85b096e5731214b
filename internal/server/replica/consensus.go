package replica

// The node's consensus stage has a queue and a goroutine of its own, so that it never waits for a pass of the loop.
// Its steps are short, and to wake a thread costs more than most of them. So whoever has an input takes
// the step itself if the stage is free, and the goroutine is left with the deadlines and with what came meanwhile.

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// lateTick is how long after its last tick the stage stops waiting for the loop's next.
const lateTick = tick + tick/4

// A stageLock guards the stage, and has the inputs that wait for it.
type stageLock struct {
	mu     sync.Mutex
	inputs chan input
	wake   chan struct{} // says that an input was left behind
	writes atomic.Uint64 // how many the log's writer has been given

	// The lock guards these.
	alarm    alarm
	tickedAt clock.Instant
	passedAt clock.Instant // when the loop last began to process its inputs
	isClosed bool          // the loop has ended
}

func newStageLock() *stageLock {
	return &stageLock{inputs: make(chan input, queueLen), wake: make(chan struct{}, 1), alarm: newAlarm()}
}

func (s *stageLock) Lock() { s.mu.Lock() }

// Unlock notices an input that was queued by a goroutine that then failed to take the lock.
func (s *stageLock) Unlock() {
	s.mu.Unlock()
	if len(s.inputs) > 0 {
		signal(s.wake)
	}
}

// A coordinatorLock is the stageLock as the node has it. The node gives that up for long work, which no entry or poll should wait for.
type coordinatorLock struct{ r *Replica }

func (l coordinatorLock) Lock() { l.r.stage.Lock() }

func (l coordinatorLock) Unlock() {
	flushOutbox(&l.r.peers.out, l.r.peers.writesAside)
	l.r.stage.Unlock()
}

// postToConsensus queues an input for the stage, and reports false if the replica is stopping.
func (r *Replica) postToConsensus(in input) bool {
	defer signal(r.stage.wake)
	return r.inputs.enqueue(r.stage.inputs, in)
}

// runInConsensus is postToConsensus, but may take the step, and a short pass of the loop too. The caller must hold no lock.
func (r *Replica) runInConsensus(in input) bool {
	if !r.inputs.enqueue(r.stage.inputs, in) {
		return false
	}
	if r.stage.mu.TryLock() {
		defer crashOnPanic()
		writes := r.stage.writes.Load()
		if r.stepConsensus() {
			if r.stage.writes.Load() != writes {
				runtime.Gosched() // the log's writer is next on this thread, and a commit waits for it
			}
			r.inputs.runPassIfShort()
		}
	}
	return true
}

func (r *Replica) runConsensus() {
	for {
		select {
		case <-r.stage.wake:
		case <-r.stage.alarm.timer.C:
		case <-r.ctx.Done():
			return
		}
		r.stage.Lock()
		if r.stepConsensus() {
			r.inputs.wakeLoop()
		}
	}
}

// stepConsensus is called with the lock, and gives it up. It reports whether the loop should take a pass.
func (r *Replica) stepConsensus() (needsPass bool) {
	s := r.stage
	// A replica whose loop is stuck is sick, and must look so (P10). The loop's next pass takes up the inputs.
	if s.isClosed || clock.Now().Sub(s.passedAt) >= r.peers.repeater.timeout {
		s.mu.Unlock()
		return false
	}
	defer s.Unlock()
	r.inputs.runWaiting(s.inputs)
	now := clock.Now()
	if now.Sub(s.tickedAt) >= lateTick {
		s.tickedAt = now
		r.consensus.TickConsensus(now)
	}
	needsPass = r.consensus.Step(now)
	r.endStep(now, false)
	return needsPass
}

// endStep writes what has been sent under the lock. IsPressed says that the caller has more to do.
func (r *Replica) endStep(now clock.Instant, isPressed bool) {
	r.stage.alarm.setLatest(now, min(r.consensus.ConsensusDeadline(), r.stage.tickedAt.Add(lateTick)))
	flushOutbox(&r.peers.out, r.peers.writesAside)
	r.flushLinks(r.peers.writesAside, isPressed)
}

// setLatest is set for a time that is always near. One that has passed is tried again in a moment.
func (a *alarm) setLatest(now, at clock.Instant) {
	if at != a.at || at <= now {
		a.at = at
		a.timer.Reset(max(at.Sub(now), 100*time.Microsecond))
	}
}

// signal wakes whoever waits for a channel that has room for one.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

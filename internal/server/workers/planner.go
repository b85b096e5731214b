package workers

import (
	"sync/atomic"
	"time"
)

// An entry of fewer bytes than leastPlanned takes less time to plan than to wake a thread and be woken by it.
const leastPlanned = 8 << 10

// A Planner implements node.Planner.
type Planner struct {
	whenDone   func()
	goroutines Reused
	job        *plannerJob
	busy       atomic.Int64 // nanoseconds
}

type plannerJob struct {
	parts       []func()
	taken, left atomic.Int32
	done        chan struct{}
}

// NewPlanner returns one that calls whenDone after each job, on any goroutine.
func NewPlanner(whenDone func()) *Planner { return &Planner{whenDone: whenDone} }

// LeastBytes implements node.Planner.
func (p *Planner) LeastBytes() int { return leastPlanned }

// Start implements node.Planner.
func (p *Planner) Start(parts ...func()) {
	job := &plannerJob{parts: parts, done: make(chan struct{})}
	job.left.Store(int32(len(parts)))
	p.job = job
	for range parts {
		p.goroutines.Go(func() {
			began := time.Now()
			if isLast := job.run(); isLast {
				p.busy.Add(int64(time.Since(began)))
				p.whenDone()
			}
		})
	}
}

// run does the parts that nobody has begun, and reports whether that has finished the job.
func (j *plannerJob) run() (isLast bool) {
	for next := j.taken.Add(1) - 1; int(next) < len(j.parts); next = j.taken.Add(1) - 1 {
		j.parts[next]()
		if isLast = j.left.Add(-1) == 0; isLast {
			close(j.done)
		}
	}
	return isLast
}

// IsDone implements node.Planner.
func (p *Planner) IsDone() bool {
	select {
	case <-p.job.done:
		return true
	default:
		return false
	}
}

// Wait implements node.Planner. It does any part itself whose thread has yet to wake.
func (p *Planner) Wait() {
	p.job.run()
	<-p.job.done
}

// Busy returns for how long its jobs have run on its threads.
func (p *Planner) Busy() time.Duration { return time.Duration(p.busy.Load()) }

// Close waits for any job, and ends the goroutines.
func (p *Planner) Close() { p.goroutines.Close() }

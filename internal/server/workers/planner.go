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
	do      func()
	isTaken atomic.Bool
	done    chan struct{}
}

// NewPlanner returns one that calls whenDone after each job, on any goroutine.
func NewPlanner(whenDone func()) *Planner { return &Planner{whenDone: whenDone} }

// LeastBytes implements node.Planner.
func (p *Planner) LeastBytes() int { return leastPlanned }

// Start implements node.Planner.
func (p *Planner) Start(do func()) {
	job := &plannerJob{do: do, done: make(chan struct{})}
	p.job = job
	p.goroutines.Go(func() {
		began := time.Now()
		job.run()
		p.busy.Add(int64(time.Since(began)))
		p.whenDone()
	})
}

func (j *plannerJob) run() {
	if !j.isTaken.Swap(true) {
		j.do()
		close(j.done)
	}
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

// Wait implements node.Planner. It does the job itself if the thread has yet to wake.
func (p *Planner) Wait() {
	p.job.run()
	<-p.job.done
}

// Busy returns for how long its thread has run.
func (p *Planner) Busy() time.Duration { return time.Duration(p.busy.Load()) }

// Close waits for any job, and ends the goroutines.
func (p *Planner) Close() { p.goroutines.Close() }

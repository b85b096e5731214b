package wire

import (
	"runtime"
	"sync"
)

// Workers do the reads and writes that a Poller's own goroutine has no time for. When there are none, they do a background job.
//
// Go has no priorities. Goroutines that did only that job would keep their threads,
// and those that were started for a call's sake would wait behind them. No job may block.
type Workers struct {
	count      int
	background func()
	running    sync.WaitGroup

	mu           sync.Mutex
	wake         sync.Cond
	jobs         []func()
	isOffered    bool // the background job has more to do
	inBackground int
	isClosed     bool
}

func newWorkers(count int, background func()) *Workers {
	w := &Workers{count: count, background: background}
	w.wake.L = &w.mu
	for range w.count {
		w.running.Go(w.work)
	}
	return w
}

// do has a job run, after those before it have begun.
func (w *Workers) do(job func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isClosed {
		go job()
		return
	}
	w.jobs = append(w.jobs, job)
	w.wake.Signal()
}

// OfferBackground has the background job run once more, when a worker has nothing else to do.
func (w *Workers) OfferBackground() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isOffered = true
	if w.mayBeginBackground() {
		w.wake.Signal()
	}
}

// mayBeginBackground leaves a thread free for jobs, and for the process's timers and other goroutines.
func (w *Workers) mayBeginBackground() bool {
	return w.isOffered && w.inBackground < max(w.count-1, 1)
}

func (w *Workers) work() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.jobs) > 0 || !w.isClosed {
		switch {
		case len(w.jobs) > 0:
			job := w.jobs[0]
			w.jobs[0] = nil
			w.jobs = w.jobs[1:]
			w.runUnlocked(job)
		case w.mayBeginBackground():
			w.isOffered = false
			w.inBackground++
			w.runUnlocked(w.background)
			w.inBackground--
		default:
			w.wake.Wait()
		}
	}
}

func (w *Workers) runUnlocked(job func()) {
	w.mu.Unlock()
	defer w.mu.Lock()
	job()
	if w.count == 1 {
		runtime.Gosched() // or all else might wait for it to be preempted
	}
}

// close waits until the jobs have been done.
func (w *Workers) close() {
	w.mu.Lock()
	w.isClosed = true
	w.wake.Broadcast()
	w.mu.Unlock()
	w.running.Wait()
}

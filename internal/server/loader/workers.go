package loader

import (
	"runtime"
	"sync"

	"github.com/tallowmere/bastion/internal/core/state"
)

// workers each fill a part with whatever ranges they come to.
type workers struct {
	parts   []*state.LoadPart
	ranges  chan numberedRange
	given   int
	running sync.WaitGroup

	mu       sync.Mutex
	err      error // of the first range in order that has failed
	failedAt int   // its number
}

type numberedRange struct {
	number int
	addTo  func(*state.LoadPart) error
}

func startWorkers() *workers {
	cores := runtime.GOMAXPROCS(0)
	w := &workers{ranges: make(chan numberedRange, cores)}
	for range cores {
		part := state.NewLoadPart()
		w.parts = append(w.parts, part)
		w.running.Go(func() {
			for r := range w.ranges {
				if err := r.addTo(part); err != nil {
					w.fail(r.number, err)
				}
				part.EndRange()
			}
		})
	}
	return w
}

func (w *workers) fail(number int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil || number < w.failedAt {
		w.err = err
		w.failedAt = number
	}
}

func (w *workers) failure() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// give takes the next range in key order, unless one has failed.
func (w *workers) give(addTo func(*state.LoadPart) error) {
	if w.failure() == nil {
		w.ranges <- numberedRange{w.given, addTo}
		w.given++
	}
}

// finish waits for all the ranges.
func (w *workers) finish() ([]*state.LoadPart, error) {
	close(w.ranges)
	w.running.Wait()
	return w.parts, w.err
}

package workers

import "sync"

// Reused runs each function in a goroutine that has finished another, if there is one. A new goroutine
// must first grow its stack, which costs more than a write to a socket. The zero Reused is ready.
// Only one goroutine at a time may call its methods.
type Reused struct {
	idle    chan func()
	running sync.WaitGroup
}

// Go starts f, and does not wait.
func (r *Reused) Go(f func()) {
	if r.idle == nil {
		r.idle = make(chan func())
	}
	select {
	case r.idle <- f:
	default:
		r.running.Go(func() {
			for ok := true; ok; f, ok = <-r.idle {
				f()
			}
		})
	}
}

// Close waits for all the functions, and ends the goroutines.
func (r *Reused) Close() {
	if r.idle != nil {
		close(r.idle)
	}
	r.running.Wait()
}

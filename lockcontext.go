package bastion

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// suspensionPoll is how often a client that has lock contexts looks at the clock. Go's
// timers stand still while the machine is suspended, and so would notice its waking late.
const suspensionPoll = 100 * time.Millisecond

// Context returns a context for the work that the lock protects. It ends with
// parent, or as soon as the lock is in doubt, which is before the cell can grant
// it to another. context.Cause then gives what Err would: ErrJeopardy, ErrExpired,
// ErrClosed or ErrReleased. Call cancel when the work is done.
//
// Jeopardy may pass with the lock still held. A context that has ended stays so;
// once Err returns nil again, ask for a new one.
//
// The context's Err and Done methods read the clock, so in a process that wakes
// from a freeze the very first call finds it ended. Goroutines that were already
// waiting on it, and contexts derived from it, learn of that a moment later. The
// process can also be frozen just after it has looked, so send the Sequencer with
// every command all the same.
func (l *Lock) Context(parent context.Context) (ctx context.Context, cancel context.CancelFunc) {
	d := l.driver
	x := &lockContext{safeUntil: &d.contexts.safeUntil}
	x.Context, x.cancel = context.WithCancelCause(parent)
	d.stepOnceSure(func(now clock.Instant) {
		if err := d.session.Holding(now, l.claim); err != nil {
			x.cancel(err)
			return
		}
		d.contexts.add(l, x)
	})
	context.AfterFunc(x.Context, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.contexts.remove(l, x)
	})
	return x, func() { x.cancel(nil) }
}

// A lockContext is a context that also ends when it finds the session's lease over.
// Its methods must not take the driver's mutex: they are called under it, when a
// context derived from this one is ended.
type lockContext struct {
	context.Context
	cancel    context.CancelCauseFunc
	safeUntil *atomic.Int64
}

func (x *lockContext) Done() <-chan struct{} {
	x.checkLease()
	return x.Context.Done()
}

func (x *lockContext) Err() error {
	x.checkLease()
	return x.Context.Err()
}

func (x *lockContext) checkLease() {
	if x.Context.Err() == nil && clock.Now() >= clock.Instant(x.safeUntil.Load()) {
		x.cancel(ErrJeopardy) // mutant:L3-checkLease
	}
}

// lockContexts are the contexts of a Client's locks that have yet to end.
type lockContexts struct {
	// safeUntil is the clock.Instant at which the session's lease ends. It is
	// brought up to date after every step, but only while there are contexts.
	safeUntil atomic.Int64
	byLock    map[*Lock]map[*lockContext]struct{} // guarded by the driver's mutex
}

func (s *lockContexts) add(l *Lock, x *lockContext) {
	if s.byLock == nil {
		s.byLock = map[*Lock]map[*lockContext]struct{}{}
	}
	if s.byLock[l] == nil {
		s.byLock[l] = map[*lockContext]struct{}{}
	}
	s.byLock[l][x] = struct{}{}
}

func (s *lockContexts) remove(l *Lock, x *lockContext) {
	delete(s.byLock[l], x)
	if len(s.byLock[l]) == 0 {
		delete(s.byLock, l)
	}
}

// end ends the contexts of one lock.
func (s *lockContexts) end(l *Lock, cause error) {
	for x := range s.byLock[l] {
		x.cancel(cause)
	}
	delete(s.byLock, l)
}

func (s *lockContexts) endAll(cause error) {
	for l := range s.byLock {
		s.end(l, cause)
	}
}

// Package recipe has what the recipes share: following a value, and keeping an
// ephemeral file. Like them, it uses nothing but the public client.
package recipe

import (
	"context"
	"errors"
	"iter"

	"github.com/tallowmere/bastion"
)

// A View is a value that is worked out from one watched name.
type View[T any] struct {
	Client *bastion.Client
	Path   string
	// Watch is the Client's Watch or WatchChildren.
	Watch func(ctx context.Context, path string) (*bastion.Watcher, error)
	Read  func(ctx context.Context) (T, error)
	Same  func(a, b T) bool
}

// Follow yields what Read returns, at first and whenever that differs. It ends
// with ctx, or else with an error that cannot pass, such as the session's end.
//
// An event serves only as a prompt to read. It may have lain in its channel for
// as long as the consumer was busy, whereas a read is current (P4) or fails
// (P5). Each renewal prompts a read too, which is a cache hit unless the last
// failed; and so does jeopardy, of which a watch says nothing.
func (v View[T]) Follow(ctx context.Context) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		emit := v.withoutRepeats(yield)
		if err := v.follow(ctx, emit); err != nil && ctx.Err() == nil {
			emit(*new(T), err)
		}
	}
}

// follow keeps a watch. While it can have none, it reads and tries again at each renewal.
func (v View[T]) follow(ctx context.Context, emit func(T, error) bool) error {
	for {
		_, _, leaseChanged := v.Client.Lease()
		err := v.watchAndRead(ctx, emit)
		mayPass := errors.Is(err, bastion.ErrJeopardy) || errors.Is(err, bastion.ErrPermission) || errors.Is(err, bastion.ErrLimit)
		if !mayPass {
			return err
		}
		if !v.read(ctx, emit) {
			return nil
		}
		select {
		case <-leaseChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// watchUnlessInJeopardy is Watch, which by itself would wait in silence for an outage to end.
func (v View[T]) watchUnlessInJeopardy(ctx context.Context) (*bastion.Watcher, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctx.Err() == nil {
			state, _, leaseChanged := v.Client.Lease()
			if state == bastion.Jeopardy {
				cancel(bastion.ErrJeopardy)
			}
			select {
			case <-leaseChanged:
			case <-ctx.Done():
			}
		}
	}()
	w, err := v.Watch(ctx, v.Path)
	if errors.Is(err, bastion.ErrUnavailable) && errors.Is(context.Cause(ctx), bastion.ErrJeopardy) {
		return nil, bastion.ErrJeopardy
	}
	return w, err
}

// read reports whether to go on.
func (v View[T]) read(ctx context.Context, emit func(T, error) bool) bool {
	value, err := v.Read(ctx)
	return ctx.Err() == nil && emit(value, err)
}

// watchAndRead returns why its watch could not begin, or has ended. It returns nil if no more is wanted.
func (v View[T]) watchAndRead(ctx context.Context, emit func(T, error) bool) error {
	w, err := v.watchUnlessInJeopardy(ctx)
	if err != nil {
		return err
	}
	defer w.Close()
	for {
		_, _, leaseChanged := v.Client.Lease() // before the read, so that no change falls between
		if !v.read(ctx, emit) {
			return nil
		}
		select {
		case _, open := <-w.Events():
			if !open {
				return w.Err()
			}
		case <-leaseChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

func (v View[T]) withoutRepeats(yield func(T, error) bool) func(T, error) bool {
	var last T
	var lastErr error
	emitted := false
	return func(value T, err error) bool {
		sameValue := err == nil && lastErr == nil && v.Same(value, last)
		sameErr := err != nil && lastErr != nil && err.Error() == lastErr.Error()
		if emitted && (sameValue || sameErr) {
			return true
		}
		emitted, last, lastErr = true, value, err
		return yield(value, err)
	}
}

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
	Path string
	// Watch is Client.Watch or Client.WatchChildren.
	Watch func(c *bastion.Client, ctx context.Context, path string) (*bastion.Watcher, error)
	Read  func(ctx context.Context, c *bastion.Client, path string) (T, error)
	Same  func(a, b T) bool
}

// InSession yields what Read returns, at first and whenever that differs. It ends
// with ctx, or else with an error that cannot pass, such as the session's end.
//
// An event serves only as a prompt to read. It may have lain in its channel for
// as long as the consumer was busy, whereas a read is current (P4) or fails
// (P5). Each renewal prompts a read too, which is a cache hit unless the last
// failed; and so does jeopardy, of which a watch says nothing.
func (v View[T]) InSession(ctx context.Context, c *bastion.Client) iter.Seq2[T, error] {
	return v.states(ctx, func(emit func(T, error) bool) error { return v.follow(ctx, c, emit) })
}

// Follow is InSession, but goes on in the next session once it has yielded ErrExpired.
func (v View[T]) Follow(ctx context.Context, c *bastion.Client) iter.Seq2[T, error] {
	return v.states(ctx, func(emit func(T, error) bool) error {
		follow := func(session *bastion.Client) error { return v.follow(ctx, session, emit) }
		return InEachSession(ctx, c, follow, func(err error) bool { return emit(*new(T), err) })
	})
}

// states yields what run emits, and last the error that it returns.
func (v View[T]) states(ctx context.Context, run func(emit func(T, error) bool) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		emit := v.withoutRepeats(yield)
		if err := run(emit); err != nil && ctx.Err() == nil {
			emit(*new(T), err)
		}
	}
}

// follow keeps a watch. While it can have none, it reads and tries again at each renewal.
func (v View[T]) follow(ctx context.Context, c *bastion.Client, emit func(T, error) bool) error {
	for {
		_, _, leaseChanged := c.Lease()
		err := v.watchAndRead(ctx, c, emit)
		mayPass := errors.Is(err, bastion.ErrJeopardy) || errors.Is(err, bastion.ErrPermission) || errors.Is(err, bastion.ErrLimit) ||
			errors.Is(err, bastion.ErrDamaged)
		if !mayPass {
			return err
		}
		if !v.read(ctx, c, emit) {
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
func (v View[T]) watchUnlessInJeopardy(ctx context.Context, c *bastion.Client) (*bastion.Watcher, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctx.Err() == nil {
			state, _, leaseChanged := c.Lease()
			if state == bastion.Jeopardy {
				cancel(bastion.ErrJeopardy)
			}
			select {
			case <-leaseChanged:
			case <-ctx.Done():
			}
		}
	}()
	w, err := v.Watch(c, ctx, v.Path)
	if errors.Is(err, bastion.ErrUnavailable) && errors.Is(context.Cause(ctx), bastion.ErrJeopardy) {
		return nil, bastion.ErrJeopardy
	}
	return w, err
}

// read reports whether to go on.
func (v View[T]) read(ctx context.Context, c *bastion.Client, emit func(T, error) bool) bool {
	value, err := v.Read(ctx, c, v.Path)
	return ctx.Err() == nil && emit(value, err)
}

// watchAndRead returns why its watch could not begin, or has ended. It returns nil if no more is wanted.
func (v View[T]) watchAndRead(ctx context.Context, c *bastion.Client, emit func(T, error) bool) error {
	w, err := v.watchUnlessInJeopardy(ctx, c)
	if err != nil {
		return err
	}
	defer w.Close()
	for {
		_, _, leaseChanged := c.Lease() // before the read, so that no change falls between
		if !v.read(ctx, c, emit) {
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

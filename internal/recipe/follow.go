// Package recipe has what the recipes share: following a value, and keeping an
// ephemeral file. Like them, it uses nothing but the public client.
package recipe

import (
	"context"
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
// with ctx, or else with the error that ended the watch.
//
// An event serves only as a prompt to read. It may have lain in its channel for
// as long as the consumer was busy, whereas a read is current (P4) or fails
// (P5). Each renewal prompts a read too, which is a cache hit unless the last
// failed; and so does jeopardy, of which a watch says nothing.
func (v View[T]) Follow(ctx context.Context) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		emit := v.withoutRepeats(yield)
		w, err := v.Watch(ctx, v.Path)
		if err == nil {
			defer w.Close()
			err = v.readOnChange(ctx, w, emit)
		}
		if err != nil && ctx.Err() == nil {
			emit(*new(T), err)
		}
	}
}

func (v View[T]) readOnChange(ctx context.Context, w *bastion.Watcher, emit func(T, error) bool) error {
	for {
		_, _, leaseChanged := v.Client.Lease() // before the read, so that no change falls between
		if value, err := v.Read(ctx); ctx.Err() != nil || !emit(value, err) {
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

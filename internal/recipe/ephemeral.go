package recipe

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tallowmere/bastion"
)

// An EphemeralFile is an ephemeral file that, once deleted, stays so.
//
// A write that its caller has given up on may yet land, even after a later
// delete, and would then stand for as long as the session. So an EphemeralFile makes
// one change at a time and never gives one up: a context ends only the wait.
type EphemeralFile struct {
	client *bastion.Client
	path   string

	turn    chan struct{} // full while a change is on its way, and for good after Delete
	written bool          // guarded by turn

	deleteOnce sync.Once
	deleting   chan struct{}
	deletion   *outcome
}

// NewEphemeralFile returns an EphemeralFile that is yet to be written.
func NewEphemeralFile(c *bastion.Client, path string) *EphemeralFile {
	return &EphemeralFile{client: c, path: path, turn: make(chan struct{}, 1), deleting: make(chan struct{})}
}

// Write writes the file, and its parents. After Delete it fails with ErrReleased.
func (f *EphemeralFile) Write(ctx context.Context, text string, guards ...bastion.WriteOption) error {
	select {
	case f.turn <- struct{}{}:
	case <-f.deleting:
		return bastion.ErrReleased
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", bastion.ErrUnavailable, ctx.Err())
	}
	opts := append([]bastion.WriteOption{bastion.Ephemeral(), bastion.Parents()}, guards...)
	return detach(ctx, func(ctx context.Context) error {
		defer func() { <-f.turn }()
		_, err := f.client.Write(ctx, f.path, []byte(text), opts...)
		f.written = f.written || err == nil
		return err
	}).await(ctx)
}

// Deleting is closed when Delete is first called.
func (f *EphemeralFile) Deleting() <-chan struct{} { return f.deleting }

// Delete deletes the file and then, only once it has surely gone, calls each
// of next. If ctx ends first all that still goes on. A second call only waits.
func (f *EphemeralFile) Delete(ctx context.Context, next ...func(context.Context) error) error {
	f.deleteOnce.Do(func() {
		close(f.deleting)
		f.deletion = detach(ctx, func(ctx context.Context) error {
			f.turn <- struct{}{}
			err := f.remove(ctx)
			for i := 0; err == nil && i < len(next); i++ {
				err = next[i](ctx)
			}
			return err
		})
	})
	return f.deletion.await(ctx)
}

// remove returns nil once the session has no file at the path.
func (f *EphemeralFile) remove(ctx context.Context) error {
	if !f.written {
		return nil
	}
	_, err := f.client.Delete(ctx, f.path)
	// The cell always lets a session delete its own ephemeral file. So each of these
	// refusals means that the application has done so, and something else may be there now.
	for _, notOurs := range []error{bastion.ErrNotFound, bastion.ErrNotDir, bastion.ErrNotEmpty, bastion.ErrPermission} {
		if errors.Is(err, notOurs) {
			return nil
		}
	}
	return err
}

type outcome struct {
	done chan struct{}
	err  error
}

// detach runs calls of the client to their end, which is at the latest the session's.
func detach(ctx context.Context, calls func(context.Context) error) *outcome {
	o := &outcome{done: make(chan struct{})}
	go func() {
		defer close(o.done)
		o.err = calls(context.WithoutCancel(ctx))
	}()
	return o
}

func (o *outcome) await(ctx context.Context) error {
	select {
	case <-o.done:
		return o.err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, ctx.Err())
	}
}

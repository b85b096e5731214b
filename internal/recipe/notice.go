package recipe

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tallowmere/bastion"
)

// A Notice is an ephemeral file that, once withdrawn, stays so.
//
// A write that its caller has given up on may yet land, even after a later
// delete, and would then stand for as long as the session. So a Notice makes
// one change at a time and never gives one up: a context ends only the wait.
type Notice struct {
	client *bastion.Client
	path   string

	turn   chan struct{} // full while a change is on its way, and for good after Withdraw
	posted bool          // guarded by turn

	withdraw    sync.Once
	withdrawing chan struct{}
	withdrawal  *outcome
}

// NewNotice returns a Notice that is yet to be posted.
func NewNotice(c *bastion.Client, path string) *Notice {
	return &Notice{client: c, path: path, turn: make(chan struct{}, 1), withdrawing: make(chan struct{})}
}

// Post writes the file, and its parents. After Withdraw it fails with ErrReleased.
func (n *Notice) Post(ctx context.Context, text string, guards ...bastion.WriteOption) error {
	select {
	case n.turn <- struct{}{}:
	case <-n.withdrawing:
		return bastion.ErrReleased
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", bastion.ErrUnavailable, ctx.Err())
	}
	opts := append([]bastion.WriteOption{bastion.Ephemeral(), bastion.Parents()}, guards...)
	return detach(ctx, func(ctx context.Context) error {
		defer func() { <-n.turn }()
		_, err := n.client.Write(ctx, n.path, []byte(text), opts...)
		n.posted = n.posted || err == nil
		return err
	}).await(ctx)
}

// Withdrawing is closed when Withdraw is first called.
func (n *Notice) Withdrawing() <-chan struct{} { return n.withdrawing }

// Withdraw deletes the file and then, only once it has surely gone, calls each
// of next. If ctx ends first all that still goes on. A second call only waits.
func (n *Notice) Withdraw(ctx context.Context, next ...func(context.Context) error) error {
	n.withdraw.Do(func() {
		close(n.withdrawing)
		n.withdrawal = detach(ctx, func(ctx context.Context) error {
			n.turn <- struct{}{}
			err := n.remove(ctx)
			for i := 0; err == nil && i < len(next); i++ {
				err = next[i](ctx)
			}
			return err
		})
	})
	return n.withdrawal.await(ctx)
}

// remove returns nil once the session has no file at the path.
func (n *Notice) remove(ctx context.Context) error {
	if !n.posted {
		return nil
	}
	_, err := n.client.Delete(ctx, n.path)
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

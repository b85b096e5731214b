package coord

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tallowmere/bastion"
)

// A Hold is a permit of a semaphore, or the claim on an item of a queue. It lasts until it is released or the session ends.
type Hold struct {
	client     *bastion.Client
	path       string // of its ephemeral file
	generation uint64
	endings    atomic.Int64 // changes that may have ended it, or may yet
}

// newHold commits steps that make an ephemeral file: a sequential one, or else that at the path.
// A change cannot be called back, so if ctx ends first the file is deleted once it is known to be there.
func newHold(ctx context.Context, c *bastion.Client, path string, steps ...bastion.Op) (*Hold, error) {
	if ctx.Err() != nil {
		return nil, gaveUp(ctx)
	}
	h := &Hold{client: c}
	outcome := make(chan error)
	go func() {
		made, err := c.Transact(context.WithoutCancel(ctx), steps...)
		h.path = append(made.Paths, path)[0]
		h.generation = made.Revision
		select {
		case outcome <- err:
		case <-ctx.Done():
			if err == nil {
				_ = h.Release(ctx) // which goes on
			}
		}
	}()
	select {
	case err := <-outcome:
		if err != nil {
			return nil, err
		}
		return h, nil
	case <-ctx.Done():
		return nil, gaveUpInDoubt(ctx)
	}
}

// Err returns nil if the hold is sure to stand at this moment. Otherwise it
// returns ErrJeopardy, which may pass, or ErrExpired, ErrClosed or ErrReleased.
func (h *Hold) Err() error {
	if h.endings.Load() > 0 {
		return bastion.ErrReleased
	}
	if h.client.State() == bastion.Jeopardy {
		return bastion.ErrJeopardy
	}
	return h.client.Err()
}

// awaitSure is for a hold whose answer may have been long on its way. If it fails, it releases the hold.
func (h *Hold) awaitSure(ctx context.Context) error {
	for {
		_, _, leaseChanged := h.client.Lease()
		if err := h.Err(); !errors.Is(err, bastion.ErrJeopardy) {
			return err
		}
		select {
		case <-leaseChanged:
		case <-ctx.Done():
			_ = h.Release(ctx) // which goes on
			return gaveUpInDoubt(ctx)
		}
	}
}

// OpCheck returns a step that makes a Commit fail with ErrConflict unless the hold still stands.
func (h *Hold) OpCheck() bastion.Op {
	return bastion.OpCheck(h.path, bastion.IfGeneration(h.generation))
}

// Release ends the hold. If ctx ends first, the release still goes on. It may be called more than once.
func (h *Hold) Release(ctx context.Context) error {
	h.endings.Add(1)
	outcome := make(chan error, 1)
	go func() {
		_, err := h.client.Delete(context.WithoutCancel(ctx), h.path, bastion.IfGeneration(h.generation))
		outcome <- err
	}()
	select {
	case err := <-outcome:
		if errors.Is(err, bastion.ErrConflict) {
			return nil // it had gone already
		}
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, ctx.Err())
	}
}

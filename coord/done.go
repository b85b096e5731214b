package coord

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A removal is one attempt to remove an item. It goes on after its caller has given up.
type removal struct {
	steps    []bastion.Op
	err      error
	answered chan struct{} // closed once err is set
	settled  chan struct{} // closed once the item has also been put back, if it had to be
}

// Done removes the item, in one change with any further steps. It fails if the item
// is no longer the caller's, so of all who ever take an item, only one's steps take effect.
//
// An item that has been rewritten since it was taken is put back instead, and Done fails with ErrConflict.
// After ErrUnknownOutcome the change goes on, and the item may still be taken, though Err says ErrReleased.
// Call Done again with the same steps, which returns the outcome of that change, or call Release.
func (it *Item) Done(ctx context.Context, steps ...bastion.Op) error {
	own := []bastion.Op{it.OpCheck(), bastion.OpDelete(it.path), bastion.OpDelete(it.Path, bastion.IfGeneration(it.dataGeneration))}
	steps = slices.Concat(own, steps)
	r := it.resumeRemoval(steps)
	if r == nil {
		if ctx.Err() != nil {
			return gaveUp(ctx)
		}
		r = &removal{steps: steps, answered: make(chan struct{}), settled: make(chan struct{})}
		it.endings.Add(1)
		go it.remove(context.WithoutCancel(ctx), r)
	}
	err := r.await(ctx)
	if errors.Is(err, bastion.ErrUnknownOutcome) {
		it.mu.Lock()
		defer it.mu.Unlock()
		it.inDoubt = append(it.inDoubt, r)
	}
	return err
}

// resumeRemoval returns nil unless a removal with these steps is in doubt.
func (it *Item) resumeRemoval(steps []bastion.Op) *removal {
	it.mu.Lock()
	defer it.mu.Unlock()
	for i, r := range it.inDoubt {
		if slices.EqualFunc(r.steps, steps, bastion.Op.Equal) {
			it.inDoubt = slices.Delete(it.inDoubt, i, i+1)
			return r
		}
	}
	return nil
}

func (it *Item) remove(ctx context.Context, r *removal) {
	defer close(r.settled)
	_, r.err = it.client.Commit(recipe.Patient(ctx), r.steps...)
	if r.err != nil && !errors.Is(r.err, bastion.ErrUnknownOutcome) {
		it.endings.Add(-1)
	}
	close(r.answered)
	if !errors.Is(r.err, bastion.ErrConflict) {
		return
	}
	// The consumer may try other steps only if the item is known to be unchanged.
	// A quota could refuse a mere check. Two deletions always fail, and with ErrNotFound if the guard holds.
	_, err := it.client.Commit(ctx, bastion.OpDelete(it.Path, bastion.IfGeneration(it.dataGeneration)), bastion.OpDelete(it.Path))
	if !errors.Is(err, bastion.ErrNotFound) {
		_ = it.Release(ctx) // the conflict is what the caller must hear
	}
}

func (r *removal) await(ctx context.Context) error {
	select {
	case <-r.settled:
	case <-ctx.Done():
	}
	select {
	case <-r.answered:
		return r.err
	default:
		return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, ctx.Err())
	}
}

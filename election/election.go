// Package election chooses one leader among programs, and tells others where it is.
// A candidate calls Lead, and anyone who wants the leader calls Current or Follow.
//
// An election is a directory. The leader is whoever holds its exclusive lock,
// and candidates queue for that. The leader's address is in the ephemeral file
// "leader" there, which exists only while the grant that wrote it stands:
//
//   - it is written under the grant's sequencer;
//   - a leader that resigns deletes it first, and releases the lock afterwards;
//   - a session that ends loses both in one step.
//
// So observers need read only the file, which is cached, and never the lock,
// which is not. A program in any language can take part by the same rules.
//
// A leader can be frozen between looking at its context and acting on what it saw.
// Whatever it commands should check its Sequencer: see package fence.
package election

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// State is where a winner stands.
type State int

const (
	// Leading means that no other can be leader at this moment.
	Leading State = iota
	// Jeopardy means that the cell has been silent for a whole lease, and there
	// may be another leader. Pause: either of the other states can follow.
	Jeopardy
	// Lost means that the term is over, by resignation or with the session.
	Lost
)

func (s State) String() string { return [...]string{"leading", "jeopardy", "lost"}[s] }

// A Term is one candidate's time as leader. It outlasts failovers of the cell.
type Term struct {
	client  *bastion.Client
	lock    *bastion.Lock
	address *recipe.EphemeralFile
}

// Campaign waits to be leader of the election at dir, which it makes if need
// be. Candidates win in the order in which they came. If ctx ends first the
// candidacy is withdrawn; the Term outlives ctx. Most programs should call
// Lead instead, which also stops and restarts the leader's work.
//
// The one option of use is bastion.LockDelay.
func Campaign(ctx context.Context, c *bastion.Client, dir string, opts ...bastion.LockOption) (term *Term, err error) {
	for {
		if err := recipe.RetryIfAsked(ctx, func() error { return makeDir(ctx, c, dir) }); err != nil {
			return nil, err
		}
		err = recipe.RetryIfAsked(ctx, func() error {
			term, err = awaitTurn(ctx, c, dir, opts)
			return err
		})
		if !errors.Is(err, bastion.ErrNotFound) { // or else somebody has deleted the directory in between
			return term, err
		}
	}
}

func makeDir(ctx context.Context, c *bastion.Client, dir string) error {
	_, err := c.Mkdir(recipe.Patient(ctx), dir, bastion.Parents())
	if errors.Is(err, bastion.ErrExists) {
		return fmt.Errorf("%s: %w; an election needs one", dir, bastion.ErrNotDir)
	}
	return err
}

func awaitTurn(ctx context.Context, c *bastion.Client, dir string, opts []bastion.LockOption) (*Term, error) {
	lock, err := c.Acquire(ctx, dir, opts...)
	if err != nil {
		return nil, err
	}
	if lock.Sequencer().Mode != bastion.ModeExclusive {
		return nil, errors.Join(fmt.Errorf("%w: an election cannot be shared", bastion.ErrInvalid), lock.Release(ctx))
	}
	return &Term{c, lock, recipe.NewEphemeralFile(c, leaderFile(dir))}, nil
}

// Sequencer returns the proof of this term. Send it with every command.
func (t *Term) Sequencer() bastion.Sequencer { return t.lock.Sequencer() }

// Context returns a context for the leader's work, which ends as soon as
// leadership is in doubt. It is that of bastion.Lock.Context.
func (t *Term) Context(parent context.Context) (context.Context, context.CancelFunc) {
	return t.lock.Context(parent)
}

// Publish tells observers where the leader is; until then they see none. Call
// it when ready to serve, and again if the address changes. Once the term is
// over it has no effect, however long it was on its way.
func (t *Term) Publish(ctx context.Context, address string) error {
	return t.address.Write(ctx, address, bastion.IfHeld(t.Sequencer()))
}

// Resign ends the term, and lets the next candidate lead. If ctx ends first the
// resignation still goes on.
func (t *Term) Resign(ctx context.Context) error { return t.address.Delete(ctx, t.lock.Release) }

// State returns where the winner stands at this moment.
func (t *Term) State() State {
	err := t.lock.Err()
	select {
	case <-t.address.Deleting():
		return Lost
	default:
	}
	switch {
	case err == nil:
		return Leading
	case errors.Is(err, bastion.ErrJeopardy):
		return Jeopardy
	}
	return Lost
}

// States yields the present State and then each change, until Lost or the end of ctx.
// A loop that is busy sees no change, so do the leader's work under Context, not in the loop.
func (t *Term) States(ctx context.Context) iter.Seq[State] {
	return func(yield func(State) bool) {
		for last := State(-1); ; {
			_, _, leaseChanged := t.client.Lease()
			state := t.State()
			if state != last && !yield(state) || state == Lost {
				return
			}
			last = state
			select {
			case <-leaseChanged:
			case <-t.address.Deleting():
			case <-ctx.Done():
				return
			}
		}
	}
}

package coord

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A permit is an ephemeral file whose name has the limit. Waiters queue for the
// directory's lock, and only its holder watches, so a release wakes one of them.
const permitPrefix = "permit-of-"

// A Semaphore has at most Limit holders at once. It serves waiters in order of arrival.
type Semaphore struct {
	Client *bastion.Client
	Dir    string
	Limit  int
}

// Acquire waits for a permit. If it fails, it leaves none held. It fails with ErrInvalid while there is a holder that gave another Limit.
func (s Semaphore) Acquire(ctx context.Context) (*Hold, error) {
	if s.Limit < 1 {
		return nil, fmt.Errorf("%w: a semaphore's limit must be at least 1, not %d", bastion.ErrInvalid, s.Limit)
	}
	turn, err := s.awaitTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { go func() { _ = turn.Release(context.WithoutCancel(ctx)) }() }() // it fails only if the session has ended

	prefix := fmt.Sprintf("%s%d-", permitPrefix, s.Limit)
	if err := await(ctx, s.Client, s.Dir, func(l bastion.Listing) (bool, error) { return s.hasRoom(l, prefix) }); err != nil {
		return nil, err
	}
	permit, err := newHold(ctx, s.Client, "", bastion.OpCreateSequential(s.Dir+"/"+prefix, nil, bastion.Ephemeral(), bastion.IfHeld(turn.Sequencer())))
	if err == nil {
		err = permit.awaitSure(ctx)
	}
	if err != nil {
		return nil, err
	}
	return permit, nil
}

func (s Semaphore) awaitTurn(ctx context.Context) (*bastion.Lock, error) {
	for {
		turn, err := s.Client.Acquire(ctx, s.Dir)
		if !errors.Is(err, bastion.ErrNotFound) {
			return turn, err
		}
		if _, err := s.Client.Mkdir(recipe.Patient(ctx), s.Dir, bastion.Parents()); err != nil {
			return nil, err
		}
	}
}

func (s Semaphore) hasRoom(listing bastion.Listing, prefix string) (bool, error) {
	held := 0
	for e := range listing.All() {
		switch {
		case strings.HasPrefix(e.Name, prefix):
			held++
		case strings.HasPrefix(e.Name, permitPrefix):
			return false, fmt.Errorf("%w: %s/%s is held under a limit other than %d", bastion.ErrInvalid, s.Dir, e.Name, s.Limit)
		}
	}
	return held < s.Limit, nil
}

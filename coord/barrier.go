package coord

// A barrier's directory has three kinds of file:
//
//   - Each call of Wait has a ticket, which is sequential and ephemeral. The first so many parties with tickets are a round.
//   - A ticket outlasts a caller that is killed or cut off. So once a round is full, each of its parties makes a
//     confirmation, which names the newest ticket of them all. All who confirm were waiting when that was made.
//     A party that has come back behind others confirms its earlier ticket.
//   - The gate holds the last ticket that may pass. Whoever sees that every party has confirmed writes it.
//
// A party deletes its confirmations before Wait returns nil. So a ticket that has passed and is still confirmed
// was counted for a caller that never heard so, and the party's next call passes in its place. That is why
// confirmations are not ephemeral: another session must be able to delete them. One with no ticket means nothing.

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A Barrier holds its callers until so many wait at once, and then lets those go. Later ones make up the next round.
type Barrier struct {
	Client  *bastion.Client
	Dir     string
	Parties int // all must give the same
}

// Wait returns nil once the caller's round is full, and each of its parties has confirmed that it still waits.
// One that was killed or cut off does not count, and holds up its round until it comes back or its session ends.
//
// A call that fails was not counted, unless its error is ErrUnknownOutcome too. Each party gives a name of its own,
// such as its host's, so that it counts once if it tries again, or is restarted, before its session has ended:
// if the round has passed with it meanwhile, the new call returns at once. One that calls again within
// 250 ms, on the same client, keeps its place and counts as having waited throughout.
//
// A write that a quota refuses is tried again for 30 s. If ctx ends just as the caller passes, Wait may take 5 s more.
func (b Barrier) Wait(ctx context.Context, party string) error {
	if b.Parties < 1 {
		return fmt.Errorf("%w: a barrier needs at least 1 party, not %d", bastion.ErrInvalid, b.Parties)
	}
	if party == "" || strings.Contains(party, "/") {
		return fmt.Errorf("%w: a party's name must not be empty or have a slash, as %q does", bastion.ErrInvalid, party)
	}
	if err := checkDir(b.Dir); err != nil {
		return err
	}
	if passed, err := b.resumePass(ctx, party); passed || err != nil {
		return err
	}
	w := &waiter{Barrier: b, party: party}
	if err := w.getTicket(ctx); err != nil {
		return err
	}
	var seen barrierState
	err := await(ctx, b.Client, b.Dir, func(bastion.Listing) (bool, error) {
		err := recipe.RetryOverQuota(ctx, func() (err error) {
			seen, err = w.advance(ctx)
			return err
		})
		return err == nil && w.mayPass(seen), err
	})
	if err != nil {
		return w.giveUp(ctx, err)
	}
	return w.pass(ctx, seen)
}

// A waiter is one call of Wait.
type waiter struct {
	Barrier
	party            string
	hold             *Hold // the ticket's file
	ticket           string
	round            string // the last ticket of the full round that its party was last seen in
	mayHaveConfirmed bool
}

func (w *waiter) takeTicket(ctx context.Context) (err error) {
	prefix := w.party + ticketSeparator
	w.hold, err = newHold(ctx, w.Client, "", bastion.OpCreateSequential(w.file(prefix), nil, bastion.Ephemeral(), bastion.Parents()))
	if err == nil {
		w.ticket = strings.TrimPrefix(path.Base(w.hold.path), prefix)
	}
	return err
}

func (w *waiter) mayPass(s barrierState) bool {
	roundHasPassed := w.round != "" && w.round == s.passed // though the earlier ticket that it confirmed may have gone
	return w.ticket <= s.passed || roundHasPassed || len(s.unheardPasses(w.party)) > 0
}

// advance does all that the waiter can do for its round, and returns the state that it then finds.
func (w *waiter) advance(ctx context.Context) (barrierState, error) {
	for {
		s, err := w.read(ctx)
		place := s.placeInRound(w.party, w.ticket)
		if err != nil || w.mayPass(s) || place == "" {
			return s, err
		}
		w.round = s.last
		switch {
		case !s.hasConfirmed(place):
			err = w.confirm(ctx, s, place)
		case s.confirmedParties() == w.Parties:
			_, err = w.Client.Write(ctx, w.file(gateName), []byte(s.last), bastion.IfGeneration(s.generation))
		default:
			return s, nil
		}
		if err != nil && !errors.Is(err, bastion.ErrConflict) {
			return s, err
		}
	}
}

// confirm replaces the waiter's confirmation. The guard keeps a late one from looking like a pass that nobody heard of.
func (w *waiter) confirm(ctx context.Context, s barrierState, place string) error {
	if w.ticket == s.newest { // one party of a round is enough to tidy up
		if err := w.remove(ctx, s.orphans()); err != nil {
			return err
		}
	}
	steps := []bastion.Op{bastion.OpCheck(w.file(gateName), bastion.IfGeneration(s.generation))}
	for _, earlier := range s.confirmations[place] {
		steps = append(steps, bastion.OpDelete(w.file(earlier)))
	}
	_, err := w.Client.Commit(ctx, append(steps, bastion.OpCreate(w.file(s.confirmationName(place)), nil))...)
	if err == nil || errors.Is(err, bastion.ErrUnknownOutcome) {
		w.mayHaveConfirmed = true
	}
	if errors.Is(err, bastion.ErrExists) || errors.Is(err, bastion.ErrNotFound) {
		return bastion.ErrConflict // with another call of the same party
	}
	return err
}

// giveUp leaves the ticket to be taken over or withdrawn, and returns the error of its call.
func (w *waiter) giveUp(ctx context.Context, cause error) error {
	w.leaveTicket()
	if !w.mayHaveConfirmed {
		return cause
	}
	if ctx.Err() != nil {
		return gaveUpInDoubt(ctx)
	}
	return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, cause)
}

// withdraw deletes a ticket. One that may be confirmed stays if it has passed, for the party's next call.
// Otherwise the same change rewrites the gate, which stops whoever has seen the confirmation and is about to open it.
func (w *waiter) withdraw() {
	ctx := context.Background()
	err := await(ctx, w.Client, w.Dir, func(bastion.Listing) (bool, error) {
		err := recipe.RetryOverQuota(ctx, func() error { return w.deleteUnlessPassed(ctx) })
		return err == nil, err
	})
	if err != nil {
		_ = w.hold.Release(ctx) // it fails only if the session has ended
	}
}

func (w *waiter) deleteUnlessPassed(ctx context.Context) error {
	for {
		s, err := w.read(ctx)
		if err != nil {
			return err
		}
		if !w.mayHaveConfirmed && len(s.confirmations[w.ticket]) == 0 { // a later call of its party may have made one
			return w.hold.Release(ctx)
		}
		if w.ticket <= s.passed {
			return nil
		}
		_, err = w.Client.Commit(ctx, bastion.OpWrite(w.file(gateName), []byte(s.passed), bastion.IfGeneration(s.generation)), bastion.OpDelete(w.hold.path))
		if err == nil {
			delete(s.partyOf, w.ticket)
			return w.remove(ctx, s.orphans())
		}
		if !errors.Is(err, bastion.ErrConflict) {
			return err
		}
	}
}

// remove deletes those of the barrier's files that are still there.
func (b Barrier) remove(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, err := b.Client.Delete(ctx, b.file(name)); err != nil && !errors.Is(err, bastion.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (b Barrier) file(name string) string { return b.Dir + "/" + name }

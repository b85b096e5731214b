package coord

// A barrier keeps three kinds of file in its subdirectory "rounds":
//
//   - The gate holds the highest round that has passed. It only rises, and is all that outlasts the parties' sessions.
//     A call returns nil only once the gate has reached its round, so it does not matter who heard of a pass.
//   - A call that must wait has a ticket, which is sequential and ephemeral, and counts only in its own round.
//   - A ticket outlasts a caller that is killed or cut off. So once a round has enough parties, each call makes an
//     ephemeral confirmation, which names the round's newest ticket. The call was waiting from its own ticket until that one.
//
// Whoever sees that enough parties were waiting when one and the same ticket was made writes the gate.
// journal/barrier-rounds.md has the reasons.

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A Barrier holds the callers of a round until so many wait in it at once.
type Barrier struct {
	Client  *bastion.Client
	Dir     string
	Parties int // all must give the same
}

// Wait returns nil once the round, or a later one, has passed. A round passes when Parties differently named
// parties have confirmed that they wait in it at once. One that was killed or cut off before that does not count.
//
// Each party gives a name of its own, such as its host's, and all give the same rising numbers to their rounds.
// The barrier remembers its highest round for good, so work that counts from the start again needs another Dir.
//
// After any error it is safe to call again with the same round, on any client. A call that fails was not counted,
// unless its error is ErrUnknownOutcome too. One that calls again within 250 ms, on the same client, counts
// as having waited throughout. A write that a quota refuses is tried again for 30 s.
func (b Barrier) Wait(ctx context.Context, party string, round uint64) error {
	if b.Parties < 1 {
		return fmt.Errorf("%w: a barrier needs at least 1 party, not %d", bastion.ErrInvalid, b.Parties)
	}
	if party == "" || strings.Contains(party, "/") {
		return fmt.Errorf("%w: a party's name must not be empty or have a slash, as %q does", bastion.ErrInvalid, party)
	}
	if err := checkDir(b.Dir); err != nil {
		return err
	}
	w := waiterFor(arrival{b, party, round})
	err := await(ctx, b.Client, b.roundsDir(), func(bastion.Listing) (passed bool, _ error) {
		err := recipe.RetryOverQuota(ctx, func() (err error) {
			passed, err = w.advance(ctx)
			return err
		})
		return passed, err
	})
	if err != nil {
		return w.giveUp(ctx, err)
	}
	go w.withdraw()
	return nil
}

// An arrival is a party in a round.
type arrival struct {
	Barrier
	party string
	round uint64
}

// A waiter is one call of Wait, or several that follow each other at once.
type waiter struct {
	arrival
	hold          *Hold // the ticket's file; nil if it has none
	ticket        string
	confirmations []string // the names of those that it has made, or may have, and has not deleted
}

// advance does all that the waiter can do for its round, and reports whether that has passed.
func (w *waiter) advance(ctx context.Context) (passed bool, _ error) {
	for {
		s, err := w.read(ctx)
		switch {
		case err != nil || s.hasPassed:
			return s.hasPassed, err
		case s.partyOf[w.ticket] == "":
			err = w.takeTicket(ctx)
		case s.mostAtOnce() >= w.Parties:
			if err = w.openGate(ctx, s); err == nil {
				return true, nil
			}
		case s.parties() >= w.Parties && s.waitedUntil[w.ticket] < s.newest:
			err = w.confirm(ctx, s)
		default:
			return false, nil
		}
		if err != nil && !errors.Is(err, bastion.ErrConflict) {
			return false, err
		}
	}
}

func (w *waiter) takeTicket(ctx context.Context) error {
	prefix := ticketPrefix(w.round) + w.party + ticketSeparator
	hold, err := newHold(ctx, w.Client, "", bastion.OpCreateSequential(w.file(prefix), nil, bastion.Ephemeral(), bastion.Parents()))
	if err != nil {
		return err
	}
	w.hold = hold
	w.ticket = strings.TrimPrefix(path.Base(hold.path), prefix)
	return nil
}

// confirm replaces the waiter's confirmation. The guard keeps a late one from landing after the withdrawal.
func (w *waiter) confirm(ctx context.Context, s roundState) error {
	name := confirmationName(w.ticket, s.newest)
	steps := []bastion.Op{w.hold.OpCheck(), bastion.OpWrite(w.file(name), nil, bastion.Ephemeral())}
	var earlier string
	if until := s.waitedUntil[w.ticket]; until != "" {
		earlier = confirmationName(w.ticket, until)
		steps = append(steps, bastion.OpDelete(w.file(earlier)))
	}
	_, err := w.Client.Commit(ctx, steps...)
	switch {
	case err == nil:
		w.confirmations = slices.DeleteFunc(w.confirmations, func(made string) bool { return made == earlier })
		w.confirmations = append(w.confirmations, name)
	case errors.Is(err, bastion.ErrUnknownOutcome):
		w.confirmations = append(w.confirmations, name)
	case errors.Is(err, bastion.ErrNotFound):
		return bastion.ErrConflict // with a confirmation that the call before had given up
	}
	return err
}

// openGate deletes the waiter's ticket in the same change. That wakes the others, who watch only the listing.
func (w *waiter) openGate(ctx context.Context, s roundState) error {
	_, err := w.Client.Commit(recipe.Patient(ctx),
		bastion.OpWrite(w.file(gateName), strconv.AppendUint(nil, w.round, 10), bastion.IfGeneration(s.gateGeneration)),
		bastion.OpDelete(w.hold.path, bastion.IfGeneration(w.hold.generation)))
	if err == nil {
		w.hold = nil
	}
	return err
}

// giveUp leaves the ticket to be taken over or withdrawn, and returns the error of its call.
func (w *waiter) giveUp(ctx context.Context, cause error) error {
	mayCount := len(w.confirmations) > 0
	if w.hold != nil {
		w.leave()
	}
	switch {
	case !mayCount:
		return cause
	case ctx.Err() != nil:
		return gaveUpInDoubt(ctx)
	}
	return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, cause)
}

// withdraw deletes the waiter's files. A deletion fails only if the file has gone, or is about to go with its session.
func (w *waiter) withdraw() {
	ctx := context.Background()
	if w.hold != nil {
		_ = w.hold.Release(ctx)
	}
	for _, name := range w.confirmations {
		_, _ = w.Client.Delete(ctx, w.file(name))
	}
}

// roundsDir keeps the files apart from those of release 1c4515cb, whose callers would take a ticket for one of theirs.
func (b Barrier) roundsDir() string { return b.Dir + "/rounds" }

func (b Barrier) file(name string) string { return b.roundsDir() + "/" + name }

package election

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// resignTimeout bounds each of Lead's waits for the cell as it returns.
const resignTimeout = 5 * time.Second

// Lead takes part in the election at dir, and runs serve whenever this program
// leads. It publishes address first, unless that is empty. It is the safe way to
// lead, and the one to use unless you need the steps of Campaign apart.
//
// The context that serve is given ends as soon as leadership is in doubt, as that
// of bastion.Lock.Context does, also in a process that wakes from a freeze. Serve
// must then stop all that it started, and return. Lead always waits for that, so
// two calls never overlap, and it ignores the result. What it does next depends on
// the session:
//
//   - If the session survives its jeopardy, the lock was never lost, and serve runs
//     again with the same sequencer. An outage of the cell changes no leader. A fence
//     admits a late request of the earlier call, so the later one must allow for that.
//   - If the session expires, Lead takes the next from c.Recover, campaigns again,
//     and runs serve with a higher sequencer when it wins. Since c is then of no
//     more use, serve should take its client from Client.
//
// If serve returns while its context is live, Lead resigns and returns its result.
// If ctx ends, Lead waits for serve, resigns, and returns an error that wraps ctx's.
// It also fails if the cell refuses the candidate (for a quota, only after 30 s of trying),
// if another cell has taken its place (see Redial), or if the client is closed.
// If the cell cannot confirm a resignation within seconds, Lead returns without that,
// and the lock moves on when the cell can be reached or the session ends.
//
// The one option of use is bastion.LockDelay.
func Lead(ctx context.Context, c *bastion.Client, dir, address string, serve func(context.Context, bastion.Sequencer) error, opts ...bastion.LockOption) error {
	k := candidate{dir, address, serve, opts}
	for {
		session, err := c.Recover(ctx)
		if err != nil {
			return err
		}
		if expired, err := k.runSession(ctx, session); !expired {
			return err
		}
	}
}

type clientKey struct{}

// Client returns the client whose session holds the lock, given the context that
// Lead passed to its function or one derived from it. For any other it returns nil.
func Client(ctx context.Context) *bastion.Client {
	c, _ := ctx.Value(clientKey{}).(*bastion.Client)
	return c
}

// A candidate is the arguments of Lead that stay the same from session to session.
type candidate struct {
	dir, address string
	serve        func(context.Context, bastion.Sequencer) error
	opts         []bastion.LockOption
}

// runSession campaigns and leads on one session. It reports whether it stopped because that expired.
func (k candidate) runSession(ctx context.Context, c *bastion.Client) (expired bool, err error) {
	term, err := Campaign(recipe.WithQuotaRetries(ctx), c, k.dir, k.opts...)
	if err != nil {
		return errors.Is(err, bastion.ErrExpired), err
	}
	defer cleanUp(ctx, term.Resign)
	if k.address != "" {
		err = recipe.RetryOverQuota(ctx, func() error { return term.Publish(ctx, k.address) })
	}
	for err == nil {
		var interrupted bool
		interrupted, err = k.run(ctx, term)
		switch {
		case !interrupted:
			return false, err
		case ctx.Err() != nil && !errors.Is(err, ctx.Err()):
			return false, errors.Join(ctx.Err(), err)
		case ctx.Err() != nil:
			return false, err
		}
		err = term.waitOutJeopardy(ctx)
	}
	return errors.Is(err, bastion.ErrExpired), err
}

// run calls serve, unless leadership is in doubt already. It reports whether
// serve's context had ended by the time that it returned.
func (k candidate) run(ctx context.Context, term *Term) (interrupted bool, err error) {
	ctx, cancel := term.Context(context.WithValue(ctx, clientKey{}, term.client)) // mutant:L3-run
	defer cancel()
	if ctx.Err() == nil {
		err = k.serve(ctx, term.Sequencer())
	}
	return ctx.Err() != nil, err
}

// waitOutJeopardy returns nil once the lock is surely held, and otherwise why it never will be.
func (t *Term) waitOutJeopardy(ctx context.Context) error {
	for {
		_, _, leaseChanged := t.client.Lease()
		if err := t.lock.Err(); !errors.Is(err, bastion.ErrJeopardy) {
			return err
		}
		select {
		case <-leaseChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// cleanUp lets go of something, even if ctx has ended. A failure is not reported,
// since the caller could do nothing about it, and the session's end lets go of everything.
func cleanUp(ctx context.Context, release func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resignTimeout)
	defer cancel()
	_ = release(ctx)
}

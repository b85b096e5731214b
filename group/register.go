package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A Registration keeps an address in a group, from one session to the next.
type Registration struct {
	dir  string
	name string // of its first file, and the start of every later one's
	stop context.CancelFunc
	done chan struct{}

	// These belong to keep until done.
	session *bastion.Client
	file    *recipe.EphemeralFile
	rejoins int

	mu      sync.Mutex
	err     error
	changed chan struct{}
}

// Register is Join for a service that should be listed whenever it is alive. After an expiry it joins again, in the
// session of [bastion.Client.Recover], and if that is refused it tries again at each renewal. It outlives ctx,
// and lasts until Leave, until the client is closed, or until another cell has taken this one's place.
func Register(ctx context.Context, c *bastion.Client, dir, address string) (*Registration, error) {
	name, err := memberName(address)
	if err != nil {
		return nil, err
	}
	session, err := c.Recover(ctx)
	if err != nil {
		return nil, err
	}
	first, err := join(ctx, session, dir, name)
	if err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	r := &Registration{dir: cmp.Or(strings.TrimSuffix(dir, "/"), "/"), name: name, stop: stop, done: make(chan struct{}), session: session, file: first.file, changed: make(chan struct{})}
	go r.keep(life)
	return r, nil
}

func (r *Registration) keep(ctx context.Context) {
	defer close(r.done)
	stay := func(session *bastion.Client) error { return r.stay(ctx, session) }
	err := recipe.InEachSession(ctx, r.session, stay, func(err error) bool {
		r.report(err)
		return true
	})
	if ctx.Err() != nil {
		err = bastion.ErrReleased
	}
	r.report(err)
}

// stay joins in a session, unless it has, and returns once that or ctx has ended.
func (r *Registration) stay(ctx context.Context, session *bastion.Client) error {
	joined := session == r.session
	if !joined { // under a new name, since the cell may not have ended the last session yet
		r.rejoins++
		r.session = session
		r.file = memberFile(session, r.dir, fmt.Sprintf("%s-%d", r.name, r.rejoins))
	}
	for session.Err() == nil {
		var retry <-chan struct{}
		if !joined {
			err := r.file.Write(ctx, "")
			r.report(err)
			joined = err == nil
			_, _, retry = session.Lease()
		}
		select {
		case <-retry:
		case <-session.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return session.Err()
}

func (r *Registration) report(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = err
	close(r.changed)
	r.changed = make(chan struct{})
}

// Err returns nil if the address has joined in the present session, and otherwise why it has not.
func (r *Registration) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

// Changed returns a channel that is closed when Err may next differ.
func (r *Registration) Changed() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.changed
}

// Done is closed once the address will never join again. Err says why.
func (r *Registration) Done() <-chan struct{} { return r.done }

// Leave ends the registration, whatever it returns. Once it returns nil, Members lists it nowhere.
// After an outage that can take until the cell has ended a session which the client gave up.
func (r *Registration) Leave(ctx context.Context) error {
	r.stop()
	<-r.done
	if err := r.file.Delete(ctx); err != nil || r.rejoins == 0 {
		return err
	}
	view := recipe.View[bool]{Path: r.dir, Watch: (*bastion.Client).WatchChildren, Read: r.isListed, Same: func(a, b bool) bool { return a == b }}
	for listed, err := range view.InSession(ctx, r.session) {
		if !listed && !errors.Is(err, bastion.ErrJeopardy) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, ctx.Err())
}

func (r *Registration) isListed(ctx context.Context, c *bastion.Client, dir string) (bool, error) {
	listing, err := list(ctx, c, dir)
	return slices.ContainsFunc(listing.Names(), func(name string) bool { return strings.HasPrefix(name, r.name) }), err
}

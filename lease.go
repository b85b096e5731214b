package bastion

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
)

// State is where a session stands.
type State int

const (
	// Safe means that the lease is confirmed.
	Safe = State(session.Safe)
	// Jeopardy means that the lease has run out unconfirmed. Reads fail,
	// changes wait, and the session's locks may or may not still be its own.
	Jeopardy = State(session.Jeopardy)
	// Expired means that this client has given the session up for good, and must
	// not act as the holder of its locks. The cell may not have ended it yet, as
	// when the client's grace period ran out during an outage. Until the cell does,
	// the locks keep others out, their sequencers pass a Check, the ephemeral files
	// remain, and a change that was already sent can still take effect.
	Expired = State(session.Expired)
	// Closed means that the application ended the session.
	Closed = State(session.Closed)
)

func (s State) String() string {
	switch s {
	case Safe:
		return "safe"
	case Jeopardy:
		return "jeopardy"
	case Expired:
		return "expired"
	case Closed:
		return "closed"
	}
	return "unknown"
}

// State returns the session's state at this moment.
func (c *Client) State() State {
	state, _, _ := c.Lease()
	return state
}

// Lease returns the session's state, how long it is sure to stay Safe, and a
// channel that is closed at the next change of state or renewal. It can wait as [Lock.Err] does.
func (c *Client) Lease() (state State, left time.Duration, changed <-chan struct{}) {
	if left, changed = c.driver.safeFor(); left > 0 {
		return Safe, left, changed
	}
	c.driver.stepOnceSure(func(now clock.Instant) {
		s, _ := c.driver.session.Lease(now)
		state = State(s)
		if state == Safe {
			left = c.driver.session.SafeUntil().Sub(now)
		}
		changed = c.driver.nextChange()
	})
	return state, left, changed
}

// safeFor is Lease for a session that is Safe, which needs no step. For any other it returns no time.
func (d *driver) safeFor() (left time.Duration, changed <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock.Now()
	if d.hasMissedStep() {
		return 0, nil
	}
	return d.session.SafeUntil().Sub(now), d.nextChange()
}

// nextChange is used under d.mu.
func (d *driver) nextChange() <-chan struct{} {
	if d.changed == nil {
		d.changed = make(chan struct{})
	}
	return d.changed
}

// SessionLease returns the length of the session lease that the cell has granted: see [WithLease].
func (c *Client) SessionLease() (lease time.Duration) {
	c.driver.step(func(clock.Instant) { lease = c.driver.session.Granted() })
	return lease
}

// SessionGrace returns the length of the grace period that the cell has granted.
func (c *Client) SessionGrace() (grace time.Duration) {
	c.driver.step(func(clock.Instant) { grace = c.driver.session.Grace() })
	return grace
}

// Done is closed when the session has expired or been closed.
func (c *Client) Done() <-chan struct{} { return c.driver.done }

// Err returns ErrExpired or ErrClosed once the session has ended, and nil before.
func (c *Client) Err() error {
	if state := c.State(); state >= Expired {
		return c.explain(state.err())
	}
	return nil
}

// err returns why a session that is not Safe may not act as a holder.
func (s State) err() error {
	switch s {
	case Expired:
		return ErrExpired
	case Closed:
		return ErrClosed
	}
	return ErrJeopardy
}

// awaitSafe waits until the session is Safe, or never will be.
func (c *Client) awaitSafe(ctx context.Context) error {
	for {
		state, _, changed := c.Lease()
		if state == Safe || state >= Expired {
			return c.Err()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return unavailable(ctx)
		}
	}
}

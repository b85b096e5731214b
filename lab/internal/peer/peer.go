// Package peer is what a careful user builds round etcd's or ZooKeeper's client:
// a connection that moves to another server, a cache fed by watches, and retries.
// journal/peers.md gives the reason for every setting.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	// Lease is that of a peer's session. It is Bastion's, so that a dead
	// client's locks pass on as soon, unless that is too short for the peer.
	Lease = bastion.DefaultSessionLease
	// renewals is how many times in a lease both peers' libraries renew it.
	renewals = 3
	// Renewal is the interval that they choose for Lease.
	Renewal = Lease / renewals
	// TunedTimeout is how soon a tuned peer suspects a silent server.
	TunedTimeout = consensus.DefaultElectionTimeout
)

// ErrNoGrace refuses a session that asks for a grace period.
var ErrNoGrace = errors.New("only Bastion has grace periods: leave out the group's grace")

// Base is the part of a system.System that the peers share.
type Base struct{}

// Timeouts implements system.System.
func (Base) Timeouts(lease time.Duration) system.Timeouts {
	lease = cmp.Or(lease, Lease)
	return system.Timeouts{Lease: lease, Renewal: lease / renewals}
}

// Proxy implements cell.Commands.
func (Base) Proxy(cell.Node, []cell.Node) []string { panic("peer: a peer has no proxies") }

// Port returns the address that is n ports above a node's clients'.
func Port(node cell.Node, n uint16) netip.AddrPort {
	return netip.AddrPortFrom(node.Addr.Addr(), node.Addr.Port()+n)
}

// A Lifetime is the life of a session, and implements that part of system.Session.
type Lifetime struct {
	ctx       context.Context
	end       context.CancelCauseFunc
	safeUntil atomic.Int64 // a history.Time
}

// NewLifetime returns a life that has just begun.
func NewLifetime() *Lifetime {
	l := new(Lifetime)
	l.ctx, l.end = context.WithCancelCause(context.Background())
	return l
}

// Context ends with the session.
func (l *Lifetime) Context() context.Context { return l.ctx }

// End ends the session, unless it is over already.
func (l *Lifetime) End(why error) { l.end(why) }

// ExtendTo notes that the session will last until a time.
func (l *Lifetime) ExtendTo(until history.Time) { l.safeUntil.Store(int64(until)) }

// SafeFor implements system.Session.
func (l *Lifetime) SafeFor() time.Duration {
	if l.Err() != nil {
		return 0
	}
	return max(history.Time(l.safeUntil.Load()).Sub(history.Now()), 0)
}

// AwaitSafe implements system.Session. A peer refuses nothing for jeopardy.
func (l *Lifetime) AwaitSafe(ctx context.Context) error { return ctx.Err() }

// Err implements system.Session.
func (l *Lifetime) Err() error { return context.Cause(l.ctx) }

// Over says why a call cannot go on, or is nil.
func (l *Lifetime) Over(ctx context.Context) error {
	if err := l.Err(); err != nil {
		return err
	}
	return ctx.Err()
}

// Await waits for a signal, unless the call or the session ends first.
func (l *Lifetime) Await(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
	case <-l.ctx.Done():
	}
	return l.Over(ctx)
}

// pause keeps a server that refuses at once from being asked without cease.
func pause() { time.Sleep(rand.N(20 * time.Millisecond)) }

// Retry makes a call that is safe to repeat, until it is answered.
func (l *Lifetime) Retry(ctx context.Context, call func() error) error {
	for {
		if err := l.Over(ctx); err != nil {
			return err
		}
		if call() == nil {
			return nil
		}
		pause()
	}
}

// Once makes a call that changes something. If it is not answered the driver
// makes another, so that each is in the history.
func (l *Lifetime) Once(ctx context.Context, call func() error) error {
	if err := l.Over(ctx); err != nil {
		return err
	}
	err := call()
	if err == nil {
		return nil
	}
	if over := l.Over(ctx); over != nil {
		return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, over)
	}
	pause()
	return fmt.Errorf("%w: %w", system.ErrTryAgain, err)
}

// Package sessionpool keeps the sessions through which a server acts for
// callers that have none of their own: one for each principal, so that the
// cell applies that caller's rights and quotas and not the server's.
//
// Such a session is shared and may end at any time, so nothing that a caller
// could believe it holds, a lock or an ephemeral file, may be given to it.
package sessionpool

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

const (
	maxPrincipals = 1024
	idleFor       = 30 * time.Second // after which a session is closed
	// closeWithin is short, since a session that holds nothing may as well expire.
	closeWithin = time.Second
)

var (
	errFull   = pb.Errorf(pb.Code_OVERLOADED, "this server is acting for too many principals; try again, or try another")
	errClosed = pb.Errorf(pb.Code_UNAVAILABLE, "this server is stopping; try another")
)

// A Pool opens each session at its first use, so that an address nobody uses
// costs the cell nothing. It is safe for concurrent use.
type Pool struct {
	cell    string
	dial    wire.Dialer
	limit   int
	idleFor time.Duration

	mu      sync.Mutex
	members map[principal]*member // nil once closed
	open    sync.WaitGroup        // members whose sessions have yet to be closed
}

type principal struct {
	name  string
	admin bool
}

// A member is one principal's place in the pool.
type member struct {
	principal
	// slot holds the client, nil at first. Taking it is a mutex that a caller
	// can give up waiting for.
	slot chan *bastion.Client

	users     int
	idleSince time.Time   // if there are no users
	idle      *time.Timer // nil until it first has none
}

// New returns a pool for the cell. Whatever dial reaches must take the pool's
// word for who it is.
func New(cell string, dial wire.Dialer) *Pool {
	return &Pool{cell: cell, dial: dial, limit: maxPrincipals, idleFor: idleFor, members: map[principal]*member{}}
}

// Use calls f with a session of the caller's, which f must not keep.
func (p *Pool) Use(ctx context.Context, caller *pb.Principal, f func(*bastion.Client) error) error {
	m, err := p.enter(principal{caller.Name, caller.Role == pb.Principal_ADMIN})
	if err != nil {
		return err
	}
	defer p.leave(m)
	c, err := p.client(ctx, m)
	if err != nil {
		return err
	}
	return f(c)
}

func (p *Pool) enter(who principal) (*member, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.members == nil {
		return nil, errClosed
	}
	m := p.members[who]
	if m == nil {
		if len(p.members) >= p.limit && !p.evict() {
			return nil, errFull
		}
		m = &member{principal: who, slot: make(chan *bastion.Client, 1)}
		m.slot <- nil
		p.members[who] = m
		p.open.Add(1)
	}
	m.users++
	return m, nil
}

// client returns the member's session, or a new one if that has expired.
func (p *Pool) client(ctx context.Context, m *member) (c *bastion.Client, err error) {
	select {
	case c = <-m.slot:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: no session yet: %w", bastion.ErrUnavailable, ctx.Err())
	}
	if c == nil || c.Err() != nil {
		c, err = bastion.Dial(ctx, p.cell, bastion.WithDialer(p.dial), bastion.WithPlacement(bastion.Pinned),
			bastion.WithPrincipal(m.name, m.admin),
			bastion.WithCacheSize(0), // so that our death holds up writes only to what is being watched (C2)
		)
	}
	m.slot <- c
	return c, err
}

func (p *Pool) leave(m *member) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m.users--
	m.idleSince = time.Now()
	switch {
	case m.users > 0:
	case p.members == nil:
		p.retire(m)
	case m.idle == nil:
		m.idle = time.AfterFunc(p.idleFor, func() { p.retireIfIdle(m) })
	default:
		m.idle.Reset(p.idleFor)
	}
}

func (p *Pool) retireIfIdle(m *member) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.users == 0 && p.members[m.principal] == m {
		p.retire(m)
	}
}

// evict retires the member that has been idle longest, if any is idle.
func (p *Pool) evict() bool {
	var victim *member
	for _, m := range p.members {
		if m.users == 0 && (victim == nil || m.idleSince.Before(victim.idleSince)) {
			victim = m
		}
	}
	if victim != nil {
		p.retire(victim)
	}
	return victim != nil
}

// retire removes a member that has no users, and starts to close its session.
func (p *Pool) retire(m *member) {
	delete(p.members, m.principal)
	if m.idle != nil {
		m.idle.Stop()
	}
	go func() {
		defer p.open.Done()
		ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
		defer cancel()
		if c := <-m.slot; c != nil {
			_ = c.Shutdown(ctx) // see closeWithin
		}
	}()
}

// Close refuses further use, waits for what is under way, and closes every session.
func (p *Pool) Close() {
	p.mu.Lock()
	for p.evict() {
	}
	p.members = nil
	p.mu.Unlock()
	p.open.Wait()
}

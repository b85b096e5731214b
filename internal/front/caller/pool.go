package caller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxPrincipals = 1024
	idleTimeout   = 30 * time.Second // after which a session is closed
	// closeTimeout is short, since a session that holds nothing may as well expire.
	closeTimeout = time.Second
)

var (
	errFull   = pb.Errorf(pb.Code_OVERLOADED, "this server is acting for too many principals; try again, or try another")
	errClosed = pb.Errorf(pb.Code_UNAVAILABLE, "this server is stopping; try another")
)

// A SessionPool keeps the sessions through which a server acts for callers that
// have none of their own: one for each principal, so that the cell applies that
// caller's rights and quotas and not the server's.
//
// Each session is opened at its first use, so that an address nobody uses
// costs the cell nothing. A SessionPool is safe for concurrent use.
type SessionPool struct {
	Seen wire.Seen // by all its sessions

	cell        string
	dial        wire.Dialer
	limit       int
	idleTimeout time.Duration

	mu      sync.Mutex
	entries map[principalKey]*poolEntry // nil once closed
	open    sync.WaitGroup              // entries whose sessions have yet to be closed
}

type principalKey struct {
	name  string
	admin bool
}

// A poolEntry is one principal's place in the pool.
type poolEntry struct {
	principalKey
	// slot holds the client, nil at first. Taking it is a mutex that a caller
	// can give up waiting for.
	slot chan *bastion.Client

	users     int
	idleSince time.Time   // if there are no users
	idle      *time.Timer // nil until it first has none
}

// NewSessionPool returns a pool for the cell. Whatever dial reaches must take the pool's
// word for who it is.
func NewSessionPool(cell string, dial wire.Dialer) *SessionPool {
	return &SessionPool{cell: cell, dial: dial, limit: maxPrincipals, idleTimeout: idleTimeout, entries: map[principalKey]*poolEntry{}}
}

// Use implements Sessions.
func (p *SessionPool) Use(ctx context.Context, principal *pb.Principal, f func(*bastion.Client) error) error {
	m, err := p.enter(principalKey{principal.Name, principal.Role == pb.Principal_ADMIN})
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

func (p *SessionPool) enter(who principalKey) (*poolEntry, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.entries == nil {
		return nil, errClosed
	}
	m := p.entries[who]
	if m == nil {
		if len(p.entries) >= p.limit && !p.evict() {
			return nil, errFull
		}
		m = &poolEntry{principalKey: who, slot: make(chan *bastion.Client, 1)}
		m.slot <- nil
		p.entries[who] = m
		p.open.Add(1)
	}
	m.users++
	return m, nil
}

// client returns the entry's session, or a new one if that has expired.
func (p *SessionPool) client(ctx context.Context, m *poolEntry) (c *bastion.Client, err error) {
	select {
	case c = <-m.slot:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: no session yet: %w", bastion.ErrUnavailable, ctx.Err())
	}
	if c == nil || c.Err() != nil {
		c, err = bastion.Dial(wire.WithErrand(ctx, wire.Errand{Seen: &p.Seen}), p.cell, bastion.WithDialer(p.dial), bastion.WithPlacement(bastion.Pinned),
			bastion.WithPrincipal(m.name, m.admin),
			bastion.WithCacheSize(0), // so that our death holds up writes only to what is being watched (C2)
		)
	}
	m.slot <- c
	return c, err
}

func (p *SessionPool) leave(m *poolEntry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m.users--
	m.idleSince = time.Now()
	switch {
	case m.users > 0:
	case p.entries == nil:
		p.retire(m)
	case m.idle == nil:
		m.idle = time.AfterFunc(p.idleTimeout, func() { p.retireIfIdle(m) })
	default:
		m.idle.Reset(p.idleTimeout)
	}
}

func (p *SessionPool) retireIfIdle(m *poolEntry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.users == 0 && p.entries[m.principalKey] == m {
		p.retire(m)
	}
}

// evict retires the entry that has been idle longest, if any is idle.
func (p *SessionPool) evict() bool {
	var victim *poolEntry
	for _, m := range p.entries {
		if m.users == 0 && (victim == nil || m.idleSince.Before(victim.idleSince)) {
			victim = m
		}
	}
	if victim != nil {
		p.retire(victim)
	}
	return victim != nil
}

// retire removes an entry that has no users, and starts to close its session.
func (p *SessionPool) retire(m *poolEntry) {
	delete(p.entries, m.principalKey)
	if m.idle != nil {
		m.idle.Stop()
	}
	go func() {
		defer p.open.Done()
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		if c := <-m.slot; c != nil {
			_ = c.Shutdown(ctx) // see closeWithin
		}
	}()
}

// Close refuses further use, waits for what is under way, and closes every session.
func (p *SessionPool) Close() {
	p.mu.Lock()
	for p.evict() {
	}
	p.entries = nil
	p.mu.Unlock()
	p.open.Wait()
}

package web

import (
	"context"
	"fmt"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/wire"
)

// A lazySession is opened at the first request for a file, and again after it
// expires, so that an address nobody uses costs the cell nothing.
type lazySession struct {
	cell string
	dial wire.Dialer
	// slot holds the client, nil at first. Taking it is a mutex that a
	// request can give up waiting for.
	slot chan *bastion.Client
}

func newLazySession(cell string, dial wire.Dialer) *lazySession {
	s := &lazySession{cell: cell, dial: dial, slot: make(chan *bastion.Client, 1)}
	s.slot <- nil
	return s
}

func (s *lazySession) client(ctx context.Context) (*bastion.Client, error) {
	select {
	case c := <-s.slot:
		var err error
		if c == nil || c.Err() != nil {
			c, err = bastion.Dial(ctx, s.cell, bastion.WithDialer(s.dial))
		}
		s.slot <- c
		return c, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: no session yet: %w", bastion.ErrUnavailable, ctx.Err())
	}
}

// close follows the last request. It keeps the slot, so nothing dials again.
func (s *lazySession) close(ctx context.Context) {
	if c := <-s.slot; c != nil {
		_ = c.Shutdown(ctx) // it holds nothing, so it may as well expire
	}
}

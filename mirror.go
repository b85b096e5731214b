package bastion

import (
	"context"
	"errors"
	"sync"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Mirror keeps a subtree in memory, by following its feed. Unlike the cache it may be of any size, and
// delays no writer. If it misses changes it reads the subtree again. It is safe for concurrent use.
type Mirror struct {
	client  *Client
	options treeOptions
	life    context.Context // its cause is why the mirror has ended
	end     context.CancelCauseFunc
	ended   chan struct{}
	reading chan struct{} // holds one while the subtree is being read again

	mu   sync.RWMutex
	tree *session.TreeRead
}

// Mirror reads a subtree, and keeps it current until it is closed, its session
// ends, or its root may no longer be read. The context bounds only the first reading.
func (c *Client) Mirror(ctx context.Context, path string, opts ...TreeOption) (*Mirror, error) {
	m := &Mirror{client: c, options: treeOptionsOf(opts), ended: make(chan struct{}), reading: make(chan struct{}, 1)}
	var err error
	if m.tree, err = c.readTree(ctx, path, m.options); err != nil {
		return nil, err
	}
	m.life, m.end = context.WithCancelCause(context.WithoutCancel(ctx))
	go m.follow()
	return m, nil
}

// View calls a function with the subtree as it was at some moment after View was called, so it is never out of date.
// That takes one small call to the cell, however much the function reads. The mirror waits
// for the function, which must not keep the Tree, or call the mirror's methods.
func (m *Mirror) View(ctx context.Context, read func(Tree)) error {
	for isCurrent := false; !isCurrent; {
		err := context.Cause(m.life)
		if err == nil {
			isCurrent, err = m.advance(ctx, false)
		}
		if err != nil {
			return err
		}
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	read(treeOf(m.tree))
	return nil
}

// Close ends the mirror. View then fails with ErrClosed.
func (m *Mirror) Close() {
	m.end(errMirrorClosed)
	<-m.ended
}

var errMirrorClosed = kind(pb.Code_CLOSED, "the mirror is closed")

func (m *Mirror) follow() {
	defer close(m.ended)
	var err error
	for isCurrent := true; err == nil; {
		isCurrent, err = m.advance(m.life, isCurrent) // one that is behind catches up by net changes
	}
	m.end(err)
}

// advance takes one reply's changes, and reports whether the master had no more.
func (m *Mirror) advance(ctx context.Context, wait bool) (isCurrent bool, err error) {
	m.mu.RLock()
	from, place := m.tree, m.tree.Feed
	m.mu.RUnlock()
	place.IsNet = true
	changes, err := m.client.nextChanges(ctx, &place, wait)
	if errors.Is(err, ErrMissed) {
		return false, m.replace(ctx, from)
	}
	if err != nil {
		return false, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree.Advance(changes, place.Revision)
	return !place.IsBehind, nil
}

// replace reads the subtree again, unless another has done so since a tree was the mirror's.
func (m *Mirror) replace(ctx context.Context, old *session.TreeRead) error {
	select {
	case m.reading <- struct{}{}:
		defer func() { <-m.reading }()
	case <-ctx.Done():
		return unavailable(ctx)
	}
	if m.tree != old {
		return nil
	}
	tree, err := m.client.readTree(ctx, old.Path, m.options)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if tree.Revision >= old.Revision { // a late reply may have taken the old one further
		m.tree = tree
	}
	return nil
}

package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An Event is the state of a watched name. A read made after it sees that
// state or a later one, and is usually a cache hit.
type Event struct {
	Path   string
	Exists bool
	// Version is the later of the node's Generation and ACLGeneration, or the
	// Listing's Version; 0 if absent.
	Version uint64
	// File is the node itself. It is set by Watch, and not by WatchChildren.
	File File
}

// A Watcher follows one name. While its session lives it always ends up at the
// latest state, across failovers too, though it may skip states on the way.
type Watcher struct {
	driver *driver
	path   string
	events chan Event

	// Guarded by driver.mu.
	watch *session.Watch
	begun chan<- *Watcher // is sent it, and is then nil, once there is an event or an error
	err   error

	handle   func(Event, error) // see OnEvent
	handling bool               // a goroutine is calling it, or has done so for the last time
}

// Watch follows a node's creation, contents and deletion. The node need not
// exist. The Watcher outlives ctx.
func (c *Client) Watch(ctx context.Context, path string) (*Watcher, error) {
	return only(c.watch(ctx, false, path))
}

// WatchAll is Watch for several paths at once, and takes one round trip for up to 64.
// It returns their Watchers in order, or else none and the error of the first that failed.
func (c *Client) WatchAll(ctx context.Context, paths ...string) ([]*Watcher, error) {
	return c.watch(ctx, false, paths...)
}

// WatchChildren follows the coming and going of a directory and its children.
func (c *Client) WatchChildren(ctx context.Context, dir string) (*Watcher, error) {
	return only(c.watch(ctx, true, dir))
}

func only(watchers []*Watcher, err error) (*Watcher, error) {
	if err != nil {
		return nil, err
	}
	return watchers[0], nil
}

func (c *Client) watch(ctx context.Context, children bool, paths ...string) ([]*Watcher, error) {
	watchers := make([]*Watcher, len(paths))
	begun := make(chan *Watcher, len(paths))
	for i, path := range paths {
		if err := pb.CheckPath(path); err != nil {
			return nil, err
		}
		watchers[i] = &Watcher{driver: &c.driver, path: path, events: make(chan Event, 1), begun: begun}
	}
	c.driver.step(func(now clock.Instant) {
		for _, w := range watchers {
			watched := w.path
			if children {
				watched = name.Listing(w.path)
			}
			w.watch = c.driver.session.Watch(now, watched, w.notify)
		}
	})
	for range watchers {
		if err := awaitBegun(ctx, begun); err != nil {
			for _, w := range watchers {
				w.Close()
			}
			return nil, err
		}
	}
	return watchers, nil
}

func awaitBegun(ctx context.Context, begun <-chan *Watcher) error {
	select {
	case w := <-begun:
		return w.Err()
	case <-ctx.Done():
		return unavailable(ctx)
	}
}

func (w *Watcher) notify(a *session.Answer, err error) {
	if w.begun != nil {
		w.begun <- w
		w.begun = nil
	}
	w.err = err
	w.startHandling()
	if err != nil {
		close(w.events)
		return
	}
	select {
	case <-w.events: // the reader is behind, and needs only the latest
	default:
	}
	w.events <- Event{Path: w.path, Exists: a.Version != 0, Version: a.Version, File: node(a)}
}

// Events yields the present state first, and then each change. It is closed
// when the Watcher or the session ends, or the right to read is lost.
func (w *Watcher) Events() <-chan Event { return w.events }

// OnEvent has handle called with all that Events would yield, and last with the error that
// ends the Watcher. It returns at once. Use it in place of Events, and only once.
//
// The calls come one at a time, on a goroutine that lasts only while there is news, so idle Watchers
// need none. handle may block, and may use the Client. States that pass meanwhile are skipped.
func (w *Watcher) OnEvent(handle func(Event, error)) {
	w.driver.mu.Lock()
	defer w.driver.mu.Unlock()
	w.handle = handle
	w.startHandling()
}

func (w *Watcher) startHandling() {
	if w.handle != nil && !w.handling {
		w.handling = true
		go w.handleEvents(w.handle)
	}
}

func (w *Watcher) handleEvents(handle func(Event, error)) {
	for {
		w.driver.mu.Lock()
		select {
		case e, open := <-w.events:
			w.driver.mu.Unlock()
			if !open {
				handle(Event{Path: w.path}, w.Err())
				return
			}
			handle(e, nil)
		default:
			w.handling = false
			w.driver.mu.Unlock()
			return
		}
	}
}

// Err returns why Events was closed, or nil if it is open.
func (w *Watcher) Err() error {
	w.driver.mu.Lock()
	defer w.driver.mu.Unlock()
	return w.err
}

// Close ends the Watcher, with ErrClosed.
func (w *Watcher) Close() {
	w.driver.step(func(clock.Instant) { w.driver.session.EndWatch(w.watch, ErrClosed) })
}

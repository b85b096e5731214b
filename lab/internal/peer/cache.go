package peer

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A Name is a file, or the children of a directory.
type Name struct {
	Path string
	Dir  bool
}

// A State is one version of a Name. Version 0 is a file's absence.
type State struct {
	system.File
	Children []string // sorted, and never changed
}

// A Loader reads a name, gives the state to feed, and has a watch tell feed of
// what follows.
type Loader func(ctx context.Context, name Name, feed Feed) (State, error)

// A Cache holds whatever a session has read, for as long as a watch vouches for
// it. Nobody waits for a watch, so it may be behind. It implements the cached
// part of system.Session.
type Cache struct {
	life *Lifetime
	load Loader

	mu      sync.Mutex
	entries map[Name]*entry
	stats   system.Stats
}

type entry struct {
	state   State
	valid   bool
	loading bool
	epoch   int           // rises with each invalidation, which ends the Feed
	changed chan struct{} // nil unless somebody waits
}

// NewCache returns an empty cache.
func NewCache(life *Lifetime, load Loader) *Cache {
	return &Cache{life: life, load: load, entries: map[Name]*entry{}}
}

func (e *entry) next() <-chan struct{} {
	if e.changed == nil {
		e.changed = make(chan struct{})
	}
	return e.changed
}

func (e *entry) wake() {
	if e.changed != nil {
		close(e.changed)
		e.changed = nil
	}
}

// A Feed keeps one name current, until it is invalidated.
type Feed struct {
	cache *Cache
	entry *entry
	epoch int
}

// Set gives the name's latest state.
func (f Feed) Set(state State) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if e := f.entry; e.epoch == f.epoch {
		if e.valid {
			f.cache.stats.Invalidations++
		}
		e.state, e.valid = state, true
		e.wake()
	}
}

// End says that the watch is over.
func (f Feed) End() {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.entry.epoch == f.epoch {
		f.cache.invalidate(f.entry)
	}
}

// Invalidate has the next read of a name load it again.
func (c *Cache) Invalidate(name Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[name]; e != nil {
		c.invalidate(e)
	}
}

func (c *Cache) invalidate(e *entry) {
	if e.valid {
		c.stats.Invalidations++
	}
	e.state, e.valid = State{}, false
	e.epoch++
	e.wake()
}

// get returns a name's state. Of the callers that miss, one loads it.
func (c *Cache) get(ctx context.Context, name Name) (state State, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[name]
	if e == nil {
		e = new(entry)
		c.entries[name] = e
	}
	if e.valid {
		c.stats.Hits++
		return e.state, nil
	}
	if ctx.Err() != nil {
		return State{}, ctx.Err()
	}
	c.stats.Misses++
	for !e.valid && e.loading && err == nil {
		changed := e.next()
		c.mu.Unlock()
		err = c.life.Await(ctx, changed)
		c.mu.Lock()
	}
	if e.valid || err != nil {
		return e.state, err
	}
	feed := Feed{c, e, e.epoch}
	e.loading = true
	c.mu.Unlock()
	state, err = c.load(ctx, name, feed)
	c.mu.Lock()
	e.loading = false
	e.wake()
	return state, err
}

// awaitChange waits until a name that was got may no longer be at a version.
func (c *Cache) awaitChange(name Name, version uint64) error {
	c.mu.Lock()
	e := c.entries[name]
	if !e.valid || e.state.Version != version {
		c.mu.Unlock()
		return c.life.Err()
	}
	changed := e.next()
	c.mu.Unlock()
	return c.life.Await(c.life.Context(), changed)
}

// Read implements system.Session.
func (c *Cache) Read(ctx context.Context, path string) (system.File, error) {
	state, err := c.get(ctx, Name{Path: path})
	return Found(state.File, err)
}

// Found turns a file's absence into an error.
func Found(f system.File, err error) (system.File, error) {
	if err == nil && f.Version == 0 {
		err = bastion.ErrNotFound
	}
	return f, err
}

// List implements system.Session.
func (c *Cache) List(ctx context.Context, dir string) (uint64, iter.Seq[string], error) {
	state, err := c.get(ctx, Name{dir, true})
	return state.Version, slices.Values(state.Children), err
}

// Follow implements system.Session.
func (c *Cache) Follow(ctx context.Context, path string, children bool, tell func(system.File)) error {
	events, err := c.Watch(ctx, path, children)
	if err == nil {
		go func() {
			for e := range events {
				tell(e)
			}
		}()
	}
	return err
}

// Watch returns the events that Follow tells of.
func (c *Cache) Watch(ctx context.Context, path string, children bool) (iter.Seq[system.File], error) {
	name := Name{path, children}
	state, err := c.get(ctx, name)
	return func(yield func(system.File) bool) {
		for err == nil && yield(state.File) {
			for told := state.Version; err == nil && state.Version == told; {
				if err = c.awaitChange(name, told); err == nil {
					state, err = c.get(c.life.Context(), name)
				}
			}
		}
	}, err
}

// Stats implements system.Session.
func (c *Cache) Stats() system.Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stats
}

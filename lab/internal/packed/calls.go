package packed

// This file implements system.Session. It asks of the core what package bastion asks, and gives the same errors.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/system"
)

var errCancelled = fmt.Errorf("%w: %w", bastion.ErrUnavailable, context.Canceled)

func unavailable(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return errCancelled // every miss begins with a read that fails so
	}
	return fmt.Errorf("%w: %w", bastion.ErrUnavailable, ctx.Err())
}

type result[T any] struct {
	value T
	err   error
}

// call starts a call, and waits for its result or the end of ctx.
func call[T any](ctx context.Context, c *client, start func(clock.Instant, func(T, error)) *session.Call) (T, error) {
	var r result[T]
	if ctx.Err() != nil {
		return r.value, unavailable(ctx)
	}
	var pending *session.Call
	results := make(chan result[T], 1)
	c.step(func(now clock.Instant) {
		pending = start(now, func(value T, err error) { results <- result[T]{value, err} })
	})
	select {
	case r = <-results:
	case <-ctx.Done():
		c.step(func(clock.Instant) { c.core.Cancel(pending, unavailable(ctx)) })
		r = <-results
	}
	return r.value, r.err
}

// lookup returns the answer under a name, from the cache if it is there. An absence is an error.
func (c *client) lookup(ctx context.Context, name string) (a *session.Answer, err error) {
	c.mu.Lock()
	a = c.core.Cached(readClock(), name, false)
	c.mu.Unlock()
	if a != nil {
		return a, a.Err
	}
	return present(call(ctx, c, func(now clock.Instant, done func(*session.Answer, error)) *session.Call {
		return c.core.Read(now, name, false, done)
	}))
}

func present(a *session.Answer, err error) (*session.Answer, error) {
	if err != nil {
		return nil, err
	}
	return a, a.Err
}

func fileOf(a *session.Answer) system.File {
	if a == nil {
		return system.File{}
	}
	return system.File{Version: a.Node.Generation, Data: a.Node.Data}
}

func namesOf(a *session.Answer) iter.Seq[string] {
	return func(yield func(string) bool) {
		if a.Children == nil {
			return
		}
		for e := range a.Children.From("") {
			if !yield(e.Name) {
				return
			}
		}
	}
}

func (c *client) Read(ctx context.Context, path string) (system.File, error) {
	a, err := c.lookup(ctx, path)
	return fileOf(a), err
}

func (c *client) Fetch(ctx context.Context, path string) (system.File, error) {
	a, err := present(call(ctx, c, func(now clock.Instant, done func(*session.Answer, error)) *session.Call {
		return c.core.Fetch(now, &pb.Read{Name: path}, done)
	}))
	return fileOf(a), err
}

func (c *client) Peek(ctx context.Context, path string) (system.File, error) {
	return c.Fetch(ctx, path)
}

func (c *client) List(ctx context.Context, dir string) (uint64, iter.Seq[string], error) {
	a, err := c.lookup(ctx, name.Listing(dir))
	if err != nil {
		return 0, nil, err
	}
	return a.Version, namesOf(a), nil
}

func (c *client) Follow(ctx context.Context, path string, children bool, tell func(system.File)) error {
	if children {
		path = name.Listing(path)
	}
	return c.FollowAll(ctx, []string{path}, []func(system.File){tell})
}

// A watcher passes on the events of one watch. It is used within the client's steps.
type watcher struct {
	tell  func(system.File)
	begun chan<- error // is told of the first event or error, and is then nil
}

func (w *watcher) notify(a *session.Answer, err error) {
	if w.begun != nil {
		w.begun <- err
		w.begun = nil
	}
	if err == nil {
		w.tell(system.File{Version: a.Version, Data: a.Node.Data})
	}
}

// FollowAll implements system.BatchFollower.
func (c *client) FollowAll(ctx context.Context, names []string, tells []func(system.File)) (err error) {
	watches, begun := make([]*session.Watch, len(names)), make(chan error, len(names))
	watchers := make([]watcher, len(names))
	c.step(func(now clock.Instant) {
		for i, name := range names {
			watchers[i] = watcher{tells[i], begun}
			watches[i] = c.core.Watch(now, name, watchers[i].notify)
		}
	})
	for n := 0; n < len(watches) && err == nil; n++ {
		select {
		case err = <-begun:
		case <-ctx.Done():
			err = unavailable(ctx)
		}
	}
	if err != nil {
		c.step(func(clock.Instant) {
			for _, w := range watches {
				c.core.EndWatch(w, bastion.ErrClosed)
			}
		})
	}
	return err
}

func (c *client) Write(ctx context.Context, path string, data []byte, how system.Write) (_ uint64, err error) {
	op := &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: data, Ephemeral: how.Ephemeral}
	if how.Swap {
		op.IfGeneration = &how.Expected
	}
	if how.IfHeld != "" {
		if op.IfHeld, err = pb.ParseSequencer(how.IfHeld); err != nil {
			return 0, err
		}
	}
	return c.change(ctx, op)
}

func (c *client) Delete(ctx context.Context, path string) (uint64, error) {
	return c.change(ctx, &pb.Op{Kind: pb.Op_DELETE, Path: path})
}

func (c *client) Mkdir(ctx context.Context, path string) error {
	_, err := c.change(ctx, &pb.Op{Kind: pb.Op_MKDIR, Path: path, Parents: true})
	return err
}

func (c *client) change(ctx context.Context, op *pb.Op) (uint64, error) {
	txn := &pb.Txn{Ops: []*pb.Op{op}}
	reply, err := call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		if deadline, ok := ctx.Deadline(); ok {
			return c.core.ChangeBy(now, now.Add(time.Until(deadline)), txn, done)
		}
		return c.core.Change(now, txn, done)
	})
	if err != nil {
		return 0, err
	}
	return reply.Revision, nil
}

func (c *client) Acquire(ctx context.Context, path string, shared, wait bool) (system.Lock, error) {
	if ctx.Err() != nil {
		return system.Lock{}, unavailable(ctx)
	}
	var claim *session.Claim
	grants := make(chan result[*pb.Sequencer], 1)
	c.step(func(now clock.Instant) {
		claim = c.core.Acquire(now, &pb.Acquire{Path: path, Shared: shared, Wait: wait}, func(s *pb.Sequencer, err error) { grants <- result[*pb.Sequencer]{s, err} })
	})
	var grant result[*pb.Sequencer]
	select {
	case grant = <-grants:
	case <-ctx.Done():
		grant.err = unavailable(ctx)
	}
	if grant.err == nil {
		grant.err = c.awaitSafe(ctx) // the grant may have been long on its way
	}
	switch err := grant.err; {
	case err == nil:
		release := func(ctx context.Context) error { return c.release(ctx, claim) }
		return system.Lock{Sequencer: grant.value.Text(), Number: grant.value.Number, Release: release}, nil
	case errors.Is(err, bastion.ErrUnavailable), errors.Is(err, bastion.ErrExpired), errors.Is(err, bastion.ErrClosed):
		return system.Lock{}, c.withdraw(claim, err)
	default:
		return system.Lock{}, err
	}
}

// withdraw gives up a claim for the given reason, and adds to that if the cell may yet grant it.
func (c *client) withdraw(claim *session.Claim, reason error) error {
	c.step(func(now clock.Instant) {
		c.core.Release(now, claim, func(error) {})
		if claim.Sent() {
			reason = fmt.Errorf("%w; %w", reason, bastion.ErrUnknownOutcome)
		}
	})
	return reason
}

func (c *client) release(ctx context.Context, claim *session.Claim) error {
	released := make(chan error, 1)
	c.step(func(now clock.Instant) { c.core.Release(now, claim, func(err error) { released <- err }) })
	select {
	case err := <-released:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, unavailable(ctx))
	}
}

func (c *client) Check(ctx context.Context, text string) error {
	sequencer, err := pb.ParseSequencer(text)
	if err != nil {
		return err
	}
	_, err = call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		return c.core.Query(now, &pb.Request{Check: sequencer}, done)
	})
	return err
}

func (c *client) SafeFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.core.SafeUntil().Sub(readClock()), 0)
}

func (c *client) AwaitSafe(ctx context.Context) error {
	_ = c.awaitSafe(ctx) // a session that has ended is out of jeopardy too
	return ctx.Err()
}

// awaitSafe returns nil once the session is safe, or else why it never will be.
func (c *client) awaitSafe(ctx context.Context) (err error) {
	for {
		var changed chan struct{}
		c.step(func(now clock.Instant) {
			if err = c.core.Err(now); errors.Is(err, bastion.ErrJeopardy) {
				if c.changed == nil {
					c.changed = make(chan struct{})
				}
				changed = c.changed
			}
		})
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return unavailable(ctx)
		}
	}
}

// awaitOpen returns nil once the session is safe, on the terms that it asked for.
func (c *client) awaitOpen(ctx context.Context) error {
	err := c.awaitSafe(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if refusal := c.core.Refusal(); refusal != nil {
		return refusal
	}
	if err != nil {
		return err
	}
	return c.terms.Check(c.core.Granted(), c.core.Grace())
}

func (c *client) Err() (err error) {
	c.step(func(now clock.Instant) { err = c.core.Err(now) })
	if errors.Is(err, bastion.ErrJeopardy) {
		return nil
	}
	return err
}

func (c *client) Stats() system.Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return system.Stats(c.core.Stats())
}

func (c *client) Close(ctx context.Context) error {
	finished := make(chan struct{})
	c.step(func(now clock.Instant) {
		c.makeHits("")
		c.core.Close(now, func() { close(finished) })
	})
	select {
	case <-finished:
	case <-ctx.Done():
		return unavailable(ctx)
	}
	if err := c.Err(); !errors.Is(err, bastion.ErrClosed) {
		return err // it expired first
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.core.LeftOpen() {
		return fmt.Errorf("%w: it did not confirm the close", bastion.ErrUnavailable)
	}
	return nil
}

func (c *client) Abandon() { c.step(c.core.Abandon) }

package driver

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A client is a session of the system under test whose every call goes into
// the history. Its methods return an error only if they got no answer: a
// definite no is an answer.
type client struct {
	*driver
	id   uint64
	conn system.Session

	openedAt  history.Time
	safeUntil atomic.Int64 // the furthest that the library has been seen to vouch for
	mayExpire atomic.Bool  // we silenced it for long enough
}

// A target is a name to be read.
type target struct {
	path      string
	dir       bool
	deletable bool
}

func (d *driver) dial(ctx context.Context, dialer system.Dialer, terms system.Terms) (*client, error) {
	conn, err := d.System.Dial(ctx, d.Cell, dialer, terms)
	if err != nil {
		return nil, err
	}
	c := &client{driver: d, id: d.nextNumber(), conn: conn, openedAt: history.Now()}
	c.noteLease()
	return c, nil
}

// noteLease holds the library, and so the cell, to the lease that it now claims, and returns what is left of that.
func (c *client) noteLease() (left time.Duration) {
	now := history.Now()
	if left = c.conn.SafeFor(); left > 0 {
		c.safeUntil.Store(max(c.safeUntil.Load(), int64(now.Add(left))))
	}
	return left
}

func (c *client) close(ctx context.Context) {
	c.noteLease()
	record := history.Session{ID: c.id, SafeUntil: min(history.Time(c.safeUntil.Load()), history.Now()), Closed: history.Never}
	err := c.conn.Err()
	if err == nil {
		err = c.conn.Close(ctx)
	}
	switch {
	case err == nil:
		record.Closed = history.Now()
	case errors.Is(err, bastion.ErrExpired):
		record.Lost = !c.mayExpire.Load() && !c.predatesOutage()
	case !c.mayExpire.Load():
		c.meter.problem("close", err)
	}
	c.conn.Abandon()
	c.recorder.Session(record)
}

// outOfJeopardy calls ask until it is not refused for jeopardy, and returns
// the last call.
func (c *client) outOfJeopardy(ctx context.Context, ask func() error) (history.Call, error) {
	for {
		start := history.Now()
		err := ask()
		call := history.Call{Session: c.id, Start: start, End: history.Now()}
		if !errors.Is(err, bastion.ErrJeopardy) {
			return call, err
		}
		if err := c.conn.AwaitSafe(ctx); err != nil {
			return call, err
		}
	}
}

// read reads a file or lists a directory, through the cache, and returns its version.
func (c *client) read(ctx context.Context, t target) (uint64, error) {
	if t.dir {
		return c.list(ctx, t.path)
	}
	f, err := c.get(ctx, t, history.Read, c.conn.Read)
	return f.Version, err
}

func (c *client) fetch(ctx context.Context, t target) (system.File, error) {
	return c.get(ctx, t, history.Fetch, c.conn.Fetch)
}

func (c *client) get(ctx context.Context, t target, source history.Source, how func(context.Context, string) (system.File, error)) (f system.File, err error) {
	call, err := c.outOfJeopardy(ctx, func() (err error) {
		f, err = how(ctx, t.path)
		return err
	})
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return system.File{}, err
	}
	c.found(call, source, t, f)
	return f, nil
}

// found records the state of a file.
func (c *client) found(call history.Call, source history.Source, t target, f system.File) {
	c.foundValue(call, source, t, valueOf(f))
}

func (c *client) foundValue(call history.Call, source history.Source, t target, v history.Value) {
	if v == (history.Value{}) && t.deletable {
		c.recorder.Absence(call, source, t.path)
	} else {
		c.recorder.Answer(call, source, t.path, v)
	}
}

// valueOf sums a file's bytes afresh every time: a cache that handed out the
// same memory again might have written over it.
func valueOf(f system.File) history.Value {
	if f.Version == 0 && f.Data == "" {
		return history.Value{}
	}
	return history.Value{Version: f.Version, Sum: history.SumString(f.Data)}
}

func (c *client) list(ctx context.Context, dir string) (version uint64, err error) {
	names := slices.Values[[]string](nil)
	call, err := c.outOfJeopardy(ctx, func() error {
		v, listed, err := c.conn.List(ctx, dir)
		if err == nil {
			version, names = v, listed
		}
		return err
	})
	// Nobody removes a directory, so its absence is both a failure and an
	// answer for the checker to look at.
	if err == nil || errors.Is(err, bastion.ErrNotFound) {
		c.recorder.Listing(call, dir, version, names)
	}
	return version, err
}

// write writes a new value of some size as change says, under the sequencer of
// its Guard if it has one, and returns the change completed.
func (c *client) write(ctx context.Context, change history.Change, size int, sequencer string) (history.Change, error) {
	how := system.Write{Ephemeral: change.Ephemeral, Swap: change.Swap, Expected: change.Expected, IfHeld: sequencer}
	answers := map[error]history.Outcome{}
	if change.Swap {
		answers[bastion.ErrConflict] = history.Conflict
	}
	if sequencer != "" {
		answers[bastion.ErrStale] = history.Stale
	}
	for {
		value := history.NewValue(c.nextNumber(), size)
		change.Sum = history.Sum(value)
		done, err := c.change(change, answers, func() (uint64, error) { return c.conn.Write(ctx, change.Path, value, how) })
		if !errors.Is(err, system.ErrTryAgain) && !waitsToRetry(ctx, err) {
			return done, err
		}
	}
}

// waitsToRetry waits as an overloaded cell has asked, unless the caller has a deadline. The operation's time goes on running.
func waitsToRetry(ctx context.Context, err error) bool {
	_, hasDeadline := ctx.Deadline()
	return !hasDeadline && errors.Is(err, bastion.ErrOverloaded) && sleepUntil(ctx, history.Now().Add(bastion.RetryAfter(err)))
}

func (c *client) delete(ctx context.Context, path string) (history.Change, error) {
	answers := map[error]history.Outcome{bastion.ErrNotFound: history.Absent}
	for {
		done, err := c.change(history.Change{Path: path, Delete: true}, answers, func() (uint64, error) { return c.conn.Delete(ctx, path) })
		if !errors.Is(err, system.ErrTryAgain) {
			return done, err
		}
	}
}

func (c *client) change(change history.Change, answers map[error]history.Outcome, do func() (uint64, error)) (_ history.Change, err error) {
	change.Session, change.Start = c.id, history.Now()
	change.Revision, err = do()
	change.End = history.Now()
	change.Outcome, err = outcome(err, answers)
	c.recorder.Change(change)
	return change, err
}

// outcome takes the library at its word: any error but ErrUnknownOutcome says
// that nothing happened.
func outcome(err error, answers map[error]history.Outcome) (history.Outcome, error) {
	if err == nil {
		return history.Done, nil
	}
	if errors.Is(err, bastion.ErrUnknownOutcome) {
		return history.Unknown, err
	}
	for no, meaning := range answers {
		if errors.Is(err, no) {
			return meaning, nil
		}
	}
	return history.Failed, err
}

// acquire completes a claim. The caller records it, once it is over.
func (c *client) acquire(ctx context.Context, claim *history.Claim) (lock system.Lock, err error) {
	claim.Session, claim.ReleaseStart, claim.ReleaseEnd = c.id, history.Never, history.Never
	claim.Start = history.Now()
	lock, err = c.conn.Acquire(ctx, claim.Lock, claim.Shared, claim.Elected)
	claim.End, claim.Number = history.Now(), lock.Number
	answers := map[error]history.Outcome{}
	if !claim.Elected {
		answers[bastion.ErrBusy] = history.Busy
	}
	claim.Outcome, err = outcome(err, answers)
	return lock, err
}

func (c *client) release(ctx context.Context, claim *history.Claim, lock system.Lock) error {
	claim.ReleaseStart = history.Now()
	err := lock.Release(ctx)
	if err == nil {
		claim.ReleaseEnd = history.Now()
	}
	return err
}

func (c *client) check(ctx context.Context, grant history.Grant, sequencer string) (valid bool, err error) {
	call, err := c.outOfJeopardy(ctx, func() error { return c.conn.Check(ctx, sequencer) })
	if err != nil && !errors.Is(err, bastion.ErrStale) {
		return false, err
	}
	c.recorder.Verdict(call, grant, err == nil)
	return err == nil, nil
}

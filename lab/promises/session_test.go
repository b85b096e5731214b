//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
)

func awaitState(t *testing.T, c *bastion.Client, want bastion.State) {
	t.Helper()
	eventually(t, "the session is "+want.String(), func() bool { return c.State() == want })
}

// safeUntil returns a time before which the session has been promised its holdings.
func safeUntil(t *testing.T, c *bastion.Client) time.Time {
	t.Helper()
	awaitState(t, c, bastion.Safe)
	now := time.Now()
	_, left, _ := c.Lease()
	return now.Add(left)
}

func notBefore(t *testing.T, what string, when, earliest time.Time) {
	t.Helper()
	if when.Before(earliest) {
		t.Errorf("%s %v too early", what, earliest.Sub(when))
	}
}

// awaitLoss queues for the lock and watches the file. The function that it
// returns waits until both have gone, and says when each did.
func (e holdings) awaitLoss(ctx context.Context, t *testing.T, successor *bastion.Client) func() (lock, file time.Time) {
	old := e.lock.Sequencer()
	watch := follower{Watcher: got(successor.Watch(ctx, e.file)).ok(t)}
	deleted := later(func() (time.Time, error) {
		_, err := watch.await(ctx, 0)
		return time.Now(), err
	})
	granted := later(func() (time.Time, error) {
		lock, err := successor.Acquire(ctx, old.Path)
		if err == nil && lock.Sequencer().Number <= old.Number {
			err = fmt.Errorf("P3: %v came after %v", lock.Sequencer(), old)
		}
		return time.Now(), err
	})
	awaitClaims(ctx, t, successor, old.Path, 1, 1)
	return func() (lock, file time.Time) {
		lock, file = (<-granted).ok(t), (<-deleted).ok(t)
		must(t, useSequencer(ctx, successor, old, bastion.ErrStale))
		read(ctx, successor.Read, e.file).fails(t, bastion.ErrNotFound)
		return lock, file
	}
}

func TestDeadClientLosesAllButNotEarly(t *testing.T) {
	const delay = 3 * time.Second
	ctx := parallel(t)
	c := startCell(t, brief)
	holder := c.dial()
	await := takeHoldings(ctx, t, holder, "/job", bastion.LockDelay(delay)).awaitLoss(ctx, t, c.dial())
	promised := safeUntil(t, holder)
	abandon(holder)
	lock, file := await()
	notBefore(t, "the file went", file, promised)
	notBefore(t, "the lock went", lock, promised.Add(delay))
}

func TestClientThatDiesWithMasterKeepsAllThroughGrace(t *testing.T) {
	eachLoss(t, brief, func(ctx context.Context, t *testing.T, c *cell, how loss) {
		holder, master := c.dial(), c.master()
		await := takeHoldings(ctx, t, holder, "/job").awaitLoss(ctx, t, c.dial())
		promised := safeUntil(t, holder)
		how.begin(c, master)
		abandon(holder)
		lock, file := await()
		// So long would it have gone on looking for the cell, had it been alive.
		notBefore(t, "the file went", file, promised.Add(c.grace))
		notBefore(t, "the lock went", lock, promised.Add(c.grace))
	})
}

func TestLockDelayOutlivesMaster(t *testing.T) {
	const delay = 8 * time.Second
	ctx := parallel(t)
	c := startCell(t, brief)
	holder, successor := c.dial(), c.dial()
	e := takeHoldings(ctx, t, holder, "/job", bastion.LockDelay(delay))
	await := e.awaitLoss(ctx, t, successor)
	promised := safeUntil(t, holder)
	abandon(holder)
	eventually(t, "the holder expires", func() bool { return errors.Is(read(ctx, successor.Fetch, e.file).err, bastion.ErrNotFound) })
	must(t, useSequencer(ctx, successor, e.lock.Sequencer(), bastion.ErrStale))
	c.failOver(killed)
	lock, _ := await()
	notBefore(t, "the lock went", lock, promised.Add(delay))
}

func TestJeopardyThenSafe(t *testing.T) {
	eachLoss(t, setup{lease: brief.lease, grace: roomy.grace}, func(ctx context.Context, t *testing.T, c *cell, how loss) {
		g, master := newGate(t), c.master()
		holder, rival := c.dial(g.option()), c.dial()
		e := takeHoldings(ctx, t, holder, "/job")
		got(rival.Write(ctx, "/config", []byte("old"))).ok(t)
		watch := follower{Watcher: got(holder.Watch(ctx, "/config")).ok(t)}
		read(ctx, holder.Read, "/config").ok(t)

		how.begin(c, master)
		g.shut()
		generation := got(rival.Write(ctx, "/config", []byte("new"))).ok(t)
		awaitState(t, holder, bastion.Jeopardy)
		got(holder.Read(ctx, "/config")).fails(t, bastion.ErrJeopardy)
		got(0, e.lock.Err()).fails(t, bastion.ErrJeopardy)
		waiting := later(func() (uint64, error) { return holder.Create(ctx, "/later", nil, bastion.IfHeld(e.lock.Sequencer())) })
		time.Sleep(c.lease) // a new master that granted only a fresh lease would now be wrong
		must(t, e.intact(ctx, rival))

		g.open()
		(<-waiting).ok(t)
		eventually(t, "the lock is usable again", func() bool { return e.lock.Err() == nil })
		equal(t, "the file", read(ctx, holder.Read, "/config").ok(t).Data, "new")
		got(watch.await(ctx, generation)).ok(t)
		must(t, e.intact(ctx, rival))
	})
}

func TestJeopardyThenExpired(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, brief), newGate(t)
	holder := c.dial(g.option())
	e := takeHoldings(ctx, t, holder, "/job")
	watch := got(holder.Watch(ctx, "/job")).ok(t)
	promised := safeUntil(t, holder)
	g.shut()
	write := later(func() (uint64, error) { return holder.Write(ctx, "/lost", nil) })
	claim := later(func() (*bastion.Lock, error) { return holder.Acquire(ctx, "/job") })
	awaitState(t, holder, bastion.Expired)
	notBefore(t, "the client gave up", time.Now(), promised.Add(c.grace*9/10)) // less any allowance for drift
	<-holder.Done()
	for range watch.Events() {
	}
	if err := (<-write).err; !isAny(err, bastion.ErrUnknownOutcome, bastion.ErrExpired) {
		t.Errorf("a write in flight ended with %v", err)
	}
	g.open()
	for _, err := range []error{holder.Err(), e.lock.Err(), watch.Err(), (<-claim).err, got(holder.Read(ctx, "/job")).err} {
		got(0, err).fails(t, bastion.ErrExpired)
	}
}

// A holder's write is held up in the network until its lock has moved.
func TestDelayedWriteOfOldHolderIsRefused(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, brief), newGate(t)
	holder, successor := c.dial(g.option()), c.dial()
	e := takeHoldings(ctx, t, holder, "/job")
	await := e.awaitLoss(ctx, t, successor)
	g.mute.Store(true)
	write := later(func() (uint64, error) { return holder.Write(ctx, "/owned", nil, bastion.IfHeld(e.lock.Sequencer())) })
	await()
	if e.lock.Err() == nil {
		t.Error("P2: the old holder still believes in its lock")
	}
	g.open()
	if (<-write).err == nil {
		t.Error("P3: the write was acknowledged")
	}
	awaitState(t, holder, bastion.Expired)
	c.failOver(killed)
	read(ctx, successor.Fetch, "/owned").fails(t, bastion.ErrNotFound)
	must(t, useSequencer(ctx, successor, e.lock.Sequencer(), bastion.ErrStale))
}

// The lease is far longer than the test, so only Close can have freed anything.
func TestCloseFreesAllWithNoDelay(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, setup{lease: 10 * time.Minute, grace: roomy.grace, longLeases: true})
	holder, other := c.dial(), c.dial()
	e := takeHoldings(ctx, t, holder, "/job", bastion.LockDelay(time.Minute))
	equal(t, "Ephemeral", read(ctx, other.Stat, e.file).ok(t).Ephemeral, true)
	got(other.Write(ctx, e.file, nil)).fails(t, bastion.ErrPermission)
	got(other.Delete(ctx, e.file)).fails(t, bastion.ErrPermission)

	// A name that was once its ephemeral file must not go with it.
	got(holder.Commit(ctx, bastion.OpCreate("/reused", nil, bastion.Ephemeral()), bastion.OpDelete("/reused"))).ok(t)
	got(other.Create(ctx, "/reused", nil)).ok(t)

	kill(c.master())
	must(t, holder.Shutdown(ctx))
	read(ctx, other.Stat, e.file).fails(t, bastion.ErrNotFound)
	read(ctx, other.Stat, "/reused").ok(t)
	got(other.TryAcquire(ctx, "/job")).ok(t)
	got(0, e.lock.Err()).fails(t, bastion.ErrClosed)
	got(holder.Write(ctx, "/job", nil)).fails(t, bastion.ErrClosed)
}

// It is not parallel, since it counts all of the program's goroutines.
func TestCloseLeavesNoGoroutine(t *testing.T) {
	ctx := within(t, waitLimit)
	c := startCell(t, roomy)
	before := goleak.IgnoreCurrent()
	busy := func(path string) (*bastion.Client, <-chan answer[*bastion.Lock]) {
		client := c.dial()
		takeHoldings(ctx, t, client, path)
		got(client.Watch(ctx, path)).ok(t) // never read, and never closed
		got(client.WatchChildren(ctx, "/")).ok(t)
		waiter := later(func() (*bastion.Lock, error) { return client.Acquire(ctx, path) })
		awaitClaims(ctx, t, client, path, 1, 1)
		return client, waiter
	}
	polite, first := busy("/a")
	stranded, second := busy("/b")
	c.failOver(killed)
	must(t, polite.Shutdown(ctx))
	kill(c.replicas...)
	if stranded.Shutdown(within(t, 100*time.Millisecond)) == nil {
		t.Error("a dead cell confirmed a shutdown")
	}
	(<-first).fails(t, bastion.ErrClosed)
	(<-second).fails(t, bastion.ErrClosed)
	got(bastion.Dial(within(t, 100*time.Millisecond), addrs(c.replicas...))).fails(t, bastion.ErrUnavailable)
	goleak.VerifyNone(t, before)
}

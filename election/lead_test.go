package election_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A leader is a call of Lead whose function returns only when the test says so.
type leader struct {
	t      *testing.T
	runs   chan run
	result chan error
	stop   context.CancelFunc
}

// A run is one call of the function.
type run struct {
	ctx       context.Context
	sequencer bastion.Sequencer
	finish    chan<- error
}

func startLeader(ctx context.Context, t *testing.T, c *bastion.Client) *leader {
	ctx, stop := context.WithCancel(ctx)
	l := &leader{t, make(chan run, 16), make(chan error, 1), stop}
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		l.result <- election.Lead(ctx, c, dir, "a:1", func(ctx context.Context, s bastion.Sequencer) error {
			finish := make(chan error, 1)
			l.runs <- run{ctx, s, finish}
			select {
			case err := <-finish:
				return err
			case <-t.Context().Done():
				return nil
			}
		})
	}()
	t.Cleanup(func() {
		stop()
		<-returned
	})
	return l
}

func (l *leader) nextRun() run {
	l.t.Helper()
	select {
	case r := <-l.runs:
		return r
	case err := <-l.result:
		l.t.Fatalf("Lead returned %v", err)
		return run{}
	}
}

func awaitWaiters(ctx context.Context, t *testing.T, c *bastion.Client, n int) {
	t.Helper()
	expect.Eventually(t, "the queue has the expected length", func() bool {
		return len(expect.That(c.LockInfo(ctx, dir)).OK(t).Waiters) == n
	})
}

func TestFunctionThatReturnsResigns(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	// An error of the function's is never taken for the end of Lead's own session.
	for _, result := range []error{nil, errors.New("the disk is full"), bastion.ErrExpired} {
		l := startLeader(ctx, t, c)
		r := l.nextRun()
		expect.Is(t, c.Check(ctx, r.sequencer), nil)
		expect.Equal(t, expect.That(election.Current(ctx, c, dir)).OK(t).Address, "a:1")

		r.finish <- result
		expect.Is(t, <-l.result, result)
		expect.Is(t, r.ctx.Err(), context.Canceled)
		expect.Is(t, c.Check(ctx, r.sequencer), bastion.ErrStale)
		expect.That(election.Current(ctx, c, dir)).Fails(t, election.ErrNoLeader)
	}
}

func TestLeadKeepsTheLockUntilItsFunctionHasReturned(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	l := startLeader(ctx, t, c)
	r := l.nextRun()

	l.stop()
	<-r.ctx.Done()
	time.Sleep(200 * time.Millisecond) // for a resignation that must not come
	expect.Is(t, c.Check(ctx, r.sequencer), nil)
	unflushed := errors.New("the last records were not flushed")
	r.finish <- unflushed

	err := <-l.result
	expect.Is(t, err, context.Canceled)
	expect.Is(t, err, unflushed)
	expect.Is(t, c.Check(ctx, r.sequencer), bastion.ErrStale)
}

func TestOutageOfTheCellChangesNoLeader(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(5*time.Second, time.Minute))
	ctx, c := cell.Context(), cell.Dial()
	l := startLeader(ctx, t, c)
	first := l.nextRun()
	won := challenge(ctx, t, cell.Dial(), "b:1")
	cell.FailOver()
	expect.Is(t, first.ctx.Err(), nil)

	// The function returns during the outage, and is not run again until that ends.
	cell.Stop()
	<-first.ctx.Done()
	expect.Is(t, context.Cause(first.ctx), bastion.ErrJeopardy)
	first.finish <- errors.New("interrupted")
	time.Sleep(200 * time.Millisecond)
	expect.Equal(t, len(l.runs), 0)
	cell.Restart()
	second := l.nextRun()
	expect.Equal(t, second.sequencer, first.sequencer)

	// The function outlasts the outage, and is not run again until it returns.
	cell.Stop()
	<-second.ctx.Done()
	cell.Restart()
	expect.Eventually(t, "the session is safe again", func() bool { return c.State() == bastion.Safe })
	expect.Is(t, c.Check(ctx, second.sequencer), nil)
	expect.Equal(t, len(l.runs), 0)
	second.finish <- nil
	third := l.nextRun()
	expect.Equal(t, third.sequencer, first.sequencer)

	expect.Equal(t, len(won), 0)
	third.finish <- nil
	expect.Is(t, <-l.result, nil)
	expect.Is(t, <-won, nil)
}

func TestLeaderThatLosesItsSessionCampaignsOnAnother(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c, rival := cell.Context(), cell.Dial(), cell.Dial()
	l := startLeader(ctx, t, c)
	first := l.nextRun()
	expect.Equal(t, election.Client(first.ctx) == c, true)

	cell.Disconnect(c)
	term := win(ctx, t, rival, "b:1")
	expect.Is(t, context.Cause(first.ctx), bastion.ErrJeopardy)
	first.finish <- nil
	cell.Reconnect(c)
	awaitWaiters(ctx, t, rival, 1)
	expect.Is(t, term.Resign(ctx), nil)

	second := l.nextRun()
	session := election.Client(second.ctx)
	expect.Equal(t, second.sequencer.Number > term.Sequencer().Number, true)
	expect.Equal(t, expect.That(election.Current(ctx, session, dir)).OK(t).Address, "a:1")
	second.finish <- nil
	expect.Is(t, <-l.result, nil)
	expect.That(rival.TryAcquire(ctx, dir)).OK(t)
	expect.Is(t, c.Close(), nil)
	expect.Is(t, session.Err(), bastion.ErrClosed)
}

func TestWaitingCandidateThatLosesItsSessionCampaignsOnAnother(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c, rival := cell.Context(), cell.Dial(), cell.Dial()
	term := win(ctx, t, rival, "b:1")
	l := startLeader(ctx, t, c)
	awaitWaiters(ctx, t, rival, 1)

	cell.Expire(c)
	expect.Is(t, term.Resign(ctx), nil)
	expect.Is(t, rival.Check(ctx, l.nextRun().sequencer), nil)
}

// The client gives its session up during the outage, and the cell that comes back still honours it.
// Until the cell expires it too, the principal's quota has no room for another.
func TestLeaderOutlastsAnOutageLongerThanTheGracePeriod(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin := cell.Context(), cell.Dial()
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).OK(t)
	expect.Is(t, admin.SetQuota(ctx, "a", bastion.Quota{Sessions: 1}), nil)
	c := cell.Dial(bastion.WithPrincipal("a", false))
	l := startLeader(ctx, t, c)
	first := l.nextRun()

	cell.Stop()
	<-c.Done()
	first.finish <- nil
	cell.Restart()
	expect.Equal(t, l.nextRun().sequencer.Number > first.sequencer.Number, true)
}

func TestLeadGivesUpWhenItCannotWin(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	l := startLeader(ctx, t, c)
	r := l.nextRun()
	expect.Is(t, c.Close(), nil)
	expect.Is(t, context.Cause(r.ctx), bastion.ErrClosed)
	r.finish <- nil
	expect.Is(t, <-l.result, bastion.ErrClosed)

	expect.That(cell.Dial().Write(ctx, "/acl/candidates", []byte("a\n"), bastion.Parents())).OK(t)
	expect.That(cell.Dial().SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: "candidates"})).OK(t)
	stranger := cell.Dial(bastion.WithPrincipal("stranger", false))
	expect.Is(t, <-startLeader(ctx, t, stranger).result, bastion.ErrPermission)
}

// Making the directory, taking the lock and publishing are three writes, so at least one is refused.
func TestLeadOutlastsARefusalForItsRateOfWrites(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin := cell.Context(), cell.Dial()
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).OK(t)
	expect.Is(t, admin.SetQuota(ctx, "a", bastion.Quota{Writes: 1}), nil)

	r := startLeader(ctx, t, cell.Dial(bastion.WithPrincipal("a", false))).nextRun()
	expect.Is(t, admin.Check(ctx, r.sequencer), nil)
	expect.Equal(t, expect.That(election.Current(ctx, admin, dir)).OK(t).Address, "a:1")
}

// A hookedConn calls a function with what it is about to send.
type hookedConn struct {
	net.Conn
	beforeWrite func([]byte)
}

func (c hookedConn) Write(p []byte) (int, error) {
	c.beforeWrite(p)
	return c.Conn.Write(p)
}

// Somebody tidies the empty directory away just after the candidate has made it.
func TestLeadMakesItsDirectoryAgainIfThatIsDeleted(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, janitor := cell.Context(), cell.Dial()
	var deleted atomic.Bool
	tidy := func(sent []byte) {
		if bytes.Contains(sent, []byte(dir)) && !deleted.Load() {
			_, err := janitor.Delete(ctx, dir)
			deleted.Store(err == nil)
		}
	}
	c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return hookedConn{nc, tidy}, err
	}))).OK(t)
	defer c.Close()

	expect.Is(t, election.Lead(ctx, c, dir, "a:1", func(context.Context, bastion.Sequencer) error { return nil }), nil)
	expect.Equal(t, deleted.Load(), true)
}

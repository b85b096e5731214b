package election_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

const dir = "/storage/primary"

func win(ctx context.Context, t *testing.T, c *bastion.Client, address string) *election.Term {
	t.Helper()
	term := expect.That(election.Campaign(ctx, c, dir)).OK(t)
	expect.Is(t, term.Publish(ctx, address), nil)
	return term
}

// challenge queues a candidate, which publishes its address if it wins.
func challenge(ctx context.Context, t *testing.T, c *bastion.Client, address string) <-chan error {
	t.Helper()
	won := make(chan error, 1)
	go func() {
		term, err := election.Campaign(ctx, c, dir)
		if err == nil {
			err = term.Publish(ctx, address)
		}
		won <- err
	}()
	expect.Eventually(t, "the candidate is queued", func() bool { return len(expect.That(c.LockInfo(ctx, dir)).OK(t).Waiters) == 1 })
	return won
}

func statesOf(ctx context.Context, t *testing.T, term *election.Term) (next func(want election.State)) {
	pull, stop := iter.Pull(term.States(ctx))
	t.Cleanup(stop)
	return func(want election.State) {
		t.Helper()
		state, ok := pull()
		expect.Equal(t, fmt.Sprint(state, ok), fmt.Sprint(want, true))
	}
}

func TestResignationPassesTheLeadOn(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute)) // so that no stall brings jeopardy
	ctx, a, observer := cell.Context(), cell.Dial(), cell.Dial()
	seen := expect.Pull(t, election.Observe(ctx, observer, dir))
	seen().Fails(t, election.ErrNoLeader)

	term := win(ctx, t, a, "a:1")
	first := seen().OK(t)
	expect.Equal(t, first.Address, "a:1")
	expect.Is(t, term.Publish(ctx, "a:2"), nil)
	expect.Equal(t, seen().OK(t), election.Leader{Address: "a:2", Since: first.Since})

	state, won := statesOf(ctx, t, term), challenge(ctx, t, cell.Dial(), "a:2")
	state(election.Leading)
	expect.Is(t, term.Resign(ctx), nil)
	state(election.Lost)
	expect.Is(t, <-won, nil)
	expect.Is(t, observer.Check(ctx, term.Sequencer()), bastion.ErrStale)
	expect.Is(t, term.Publish(ctx, "late"), bastion.ErrReleased)
	expect.Is(t, term.Resign(ctx), nil)

	second := seen().OK(t)
	expect.Equal(t, second.Address, "a:2")
	expect.Equal(t, second.Since > first.Since, true)
}

func TestLeaderRidesOutFailoverAndOutage(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(5*time.Second, time.Minute))
	ctx, observer := cell.Context(), cell.Dial()
	term := win(ctx, t, cell.Dial(), "a:1")
	won := challenge(ctx, t, cell.Dial(), "b:1")
	state, seen := statesOf(ctx, t, term), expect.Pull(t, election.Observe(ctx, observer, dir))
	state(election.Leading)
	leader := seen().OK(t)

	cell.FailOver()
	expect.Equal(t, term.State(), election.Leading)
	expect.Is(t, observer.Check(ctx, term.Sequencer()), nil)

	cell.Stop()
	state(election.Jeopardy)
	seen().Fails(t, bastion.ErrJeopardy)
	expect.That(election.Current(ctx, observer, dir)).Fails(t, bastion.ErrJeopardy)
	cell.Restart()
	state(election.Leading)
	expect.Equal(t, seen().OK(t), leader)
	expect.Equal(t, len(won), 0)

	expect.Is(t, term.Resign(ctx), nil)
	expect.Is(t, <-won, nil)
	expect.Equal(t, seen().OK(t).Address, "b:1")
}

func TestCutOffLeaderStopsBeforeItsSuccessorStarts(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, a, b := cell.Context(), cell.Dial(), cell.Dial()
	term := win(ctx, t, a, "a:1")
	won := challenge(ctx, t, b, "b:1")

	cell.Disconnect(a)
	late := make(chan error)
	go func() { late <- term.Publish(ctx, "late") }()
	expect.Is(t, <-won, nil)
	expect.Equal(t, term.State() == election.Leading, false)

	cell.Reconnect(a)
	expect.Is(t, <-late, bastion.ErrExpired)
	expect.Equal(t, term.State(), election.Lost)
	expect.Equal(t, expect.That(election.Current(ctx, b, dir)).OK(t).Address, "b:1")
}

func TestSlowObserverIsNotToldOfAFormerLeader(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, a, observer := cell.Context(), cell.Dial(), cell.Dial()
	seen := expect.Pull(t, election.Observe(ctx, observer, dir))
	seen().Fails(t, election.ErrNoLeader)

	// The observer's client hears of a, and of nothing after, while the observer is busy.
	term := win(ctx, t, a, "a:1")
	expect.That(election.Current(ctx, observer, dir)).OK(t)
	cell.Disconnect(observer)
	expect.Is(t, term.Resign(ctx), nil)

	seen().Fails(t, bastion.ErrJeopardy)
	seen().Fails(t, bastion.ErrExpired)
	seen().Fails(t, expect.ErrEnded)
}

func TestAddressGoesWithTheSessionDespiteLockDelay(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, a, b := cell.Context(), cell.Dial(), cell.Dial()
	term := expect.That(election.Campaign(ctx, a, dir, bastion.LockDelay(time.Minute))).OK(t)
	expect.Is(t, term.Publish(ctx, "a:1"), nil)
	expect.That(election.Current(ctx, b, dir)).OK(t)

	cell.Expire(a)
	expect.That(election.Current(ctx, b, dir)).Fails(t, election.ErrNoLeader)
	expect.That(b.TryAcquire(ctx, dir)).Fails(t, bastion.ErrBusy)
}

// Candidates give up on their calls at every stage. An address that outlived
// its lock would stop the next winner from publishing, or be seen as stale.
func TestCandidatesThatTimeOutLeaveNoAddressBehind(t *testing.T) {
	testcell.InMemory(t)
	cell := bastiontest.Start(t, bastiontest.Leases(12*time.Second, time.Minute))
	ctx, observer := cell.Context(), cell.Dial()
	var terms atomic.Int64
	var candidates sync.WaitGroup
	for range 3 {
		c := cell.Dial()
		candidates.Go(func() {
			for terms.Load() < 200 && !t.Failed() && ctx.Err() == nil {
				if err := leadBriefly(ctx, c); err != nil {
					t.Error(err)
				}
				terms.Add(1)
			}
		})
	}
	cell.FailOver()
	candidates.Wait()

	expect.That(election.Campaign(ctx, observer, dir)).OK(t)
	expect.That(election.Current(ctx, observer, dir)).Fails(t, election.ErrNoLeader)
}

func leadBriefly(ctx context.Context, c *bastion.Client) error {
	term, err := election.Campaign(ctx, c, dir)
	if err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, rand.N(3*time.Millisecond))
	defer cancel()
	defer term.Resign(brief)
	if leader, err := election.Current(ctx, c, dir); !errors.Is(err, election.ErrNoLeader) {
		return fmt.Errorf("a new leader found %+v, %v", leader, err)
	}
	brief, cancel = context.WithTimeout(ctx, rand.N(3*time.Millisecond))
	defer cancel()
	if err := term.Publish(brief, fmt.Sprint(c.ID())); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

func TestRightsThatAnElectionNeeds(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin := cell.Context(), cell.Dial()
	a, observer := cell.Dial(bastion.WithPrincipal("a", false)), cell.Dial(bastion.WithPrincipal("observer", false))
	expect.That(admin.Write(ctx, "/acl/candidates", []byte("a\n"), bastion.Parents())).OK(t)
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: "candidates"})).OK(t)
	expect.That(election.Campaign(ctx, observer, dir)).Fails(t, bastion.ErrPermission)
	term := win(ctx, t, a, "a:1")
	expect.That(election.Current(ctx, observer, dir)).OK(t)

	// A leader that has lost its rights can still go in good order.
	expect.That(admin.Write(ctx, "/acl/candidates", nil)).OK(t)
	expect.Is(t, term.Resign(ctx), nil)
	expect.That(election.Current(ctx, observer, dir)).Fails(t, election.ErrNoLeader)
	cell.Expire(a)
}

func TestWhatIsNoElection(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	expect.That(election.Campaign(ctx, c, dir, bastion.Shared())).Fails(t, bastion.ErrInvalid)
	expect.That(c.TryAcquire(ctx, dir)).OK(t)

	file := dir + "/" + election.LeaderFile
	expect.That(c.Write(ctx, file, []byte("pretender:1"))).OK(t)
	expect.That(election.Current(ctx, c, dir)).Fails(t, election.ErrNoLeader)
	expect.That(election.Campaign(ctx, c, file)).Fails(t, bastion.ErrNotDir)
	expect.Pull(t, election.Observe(ctx, c, "relative"))().Fails(t, bastion.ErrInvalid)
}

func TestResignationReleasesTheLockWhateverBecameOfTheFile(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, a, other := cell.Context(), cell.Dial(), cell.Dial()
	file := dir + "/" + election.LeaderFile
	for _, replacement := range [][]bastion.Op{
		{bastion.OpCheck(dir)}, // nothing takes its place
		{bastion.OpWrite(file, nil, bastion.Ephemeral())},
		{bastion.OpMkdir(file+"/child", bastion.Parents())},
	} {
		term := win(ctx, t, a, "a:1")
		expect.That(a.Delete(ctx, file)).OK(t)
		expect.That(other.Commit(ctx, replacement...)).OK(t)

		expect.Is(t, term.Resign(ctx), nil)
		expect.Is(t, other.Check(ctx, term.Sequencer()), bastion.ErrStale)
		other.Delete(ctx, file)
	}
}

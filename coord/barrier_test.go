package coord_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func barrierOf(parties int, c *bastion.Client) coord.Barrier {
	return coord.Barrier{Client: c, Dir: dir, Parties: parties}
}

func startWaiting(ctx context.Context, b coord.Barrier, party string) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- b.Wait(ctx, party) }()
	return ended
}

// cancelledAfter has no deadline, by which the cell might shed a change.
func cancelledAfter(ctx context.Context, d time.Duration) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(d, cancel)
	return ctx
}

func expectHeld(t *testing.T, b coord.Barrier, party string) {
	t.Helper()
	expect.Is(t, b.Wait(cancelledAfter(t.Context(), 300*time.Millisecond), party), context.Canceled)
}

func TestAPartyThatGaveUpWhileCutOffDoesNotCount(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	gone, b := barrierOf(2, cell.Dial()), barrierOf(2, cell.Dial())
	ctx, giveUp := context.WithCancel(cell.Context())
	ended := startWaiting(ctx, gone, "a")
	awaitChildren(t, cell, 1)
	cell.Disconnect(gone.Client)
	defer cell.Reconnect(gone.Client)
	giveUp()
	expect.Is(t, <-ended, context.Canceled)

	ctx, giveUp = context.WithCancel(cell.Context())
	ended = startWaiting(ctx, b, "b")
	awaitChildren(t, cell, 3) // the tickets, and b's confirmation
	giveUp()
	expect.Is(t, <-ended, bastion.ErrUnknownOutcome)
	awaitChildren(t, cell, 2) // a's ticket, and the gate
}

func TestATicketThatMayYetBeMadeIsInDoubt(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	b := barrierOf(2, cell.Dial())
	cell.Disconnect(b.Client)
	defer cell.Reconnect(b.Client)
	err := b.Wait(cancelledAfter(t.Context(), time.Second), "a")
	expect.Is(t, err, bastion.ErrUnavailable)
	expect.Is(t, err, bastion.ErrUnknownOutcome)
}

// ticketOfKilled leaves what a run of party a leaves if it is killed, and returns its ticket.
func ticketOfKilled(t *testing.T, cell *bastiontest.Cell) string {
	path := expect.That(cell.Dial().CreateSequential(cell.Context(), dir+"/a+", nil, bastion.Ephemeral(), bastion.Parents())).OK(t)
	return strings.TrimPrefix(path, dir+"/a+")
}

func TestARoundWaitsForAPartyThatIsRestarted(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	b := barrierOf(2, cell.Dial())
	ticketOfKilled(t, cell)
	expectHeld(t, b, "b")
	restarted := startWaiting(cell.Context(), barrierOf(2, cell.Dial()), "a")
	expect.Is(t, b.Wait(cell.Context(), "b"), nil)
	expect.Is(t, <-restarted, nil)
	expectHeld(t, b, "a")
	expectHeld(t, b, "b")
}

func TestAPartyThatComesBackBehindOthersTakesItsOldPlace(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	ticketOfKilled(t, cell)
	second := startWaiting(ctx, b, "b")
	awaitChildren(t, cell, 3)
	third := startWaiting(ctx, b, "c")
	awaitChildren(t, cell, 4)
	expect.Is(t, b.Wait(ctx, "a"), nil)
	expect.Is(t, <-second, nil)
	expect.Equal(t, len(third), 0)
	expect.Is(t, b.Wait(ctx, "d"), nil)
	expect.Is(t, <-third, nil)
	expectHeld(t, b, "a")
}

func TestAPartyThatWasCountedUnawaresPassesOnce(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	ticket := ticketOfKilled(t, cell)
	ended := startWaiting(ctx, b, "b")
	awaitChildren(t, cell, 3)
	last := strings.TrimPrefix(expect.That(b.Client.List(ctx, dir)).OK(t).Names()[1], "b+")
	expect.That(b.Client.Create(ctx, dir+"/confirmed."+ticket+"."+last+".0", nil)).OK(t) // the last that a did
	expect.Is(t, <-ended, nil)

	restarted := barrierOf(2, cell.Dial())
	expect.Is(t, restarted.Wait(ctx, "a"), nil)
	expect.Is(t, restarted.Client.Shutdown(ctx), nil)
	expectHeld(t, b, "a")
	expectHeld(t, b, "b")
}

func TestAllOfARoundPassUnderAQuotaOfWrites(t *testing.T) {
	t.Parallel()
	const parties = 8
	cell := bastiontest.Start(t)
	ctx, admin := cell.Context(), cell.Dial()
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).OK(t)
	expect.Is(t, admin.SetQuota(ctx, "team", bastion.Quota{Writes: parties}), nil)
	b := barrierOf(parties, cell.Dial(bastion.WithPrincipal("team", false)))
	var waits []<-chan error
	for i := range parties {
		waits = append(waits, startWaiting(ctx, b, fmt.Sprint(i)))
	}
	for _, ended := range waits {
		expect.Is(t, <-ended, nil)
	}
}

// waitImpatiently gives up at random moments, and tries again, until it passes or fails for another reason.
func waitImpatiently(ctx context.Context, b coord.Barrier, party string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for patience := 2 * time.Millisecond; ; patience = min(patience+patience/2, time.Minute) {
		err := b.Wait(cancelledAfter(ctx, rand.N(patience)), party)
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil {
			return err
		}
	}
}

func TestPartiesThatKeepGivingUpStayInStep(t *testing.T) {
	t.Parallel()
	const parties = 3
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var arrived [20]atomic.Int32
	var all sync.WaitGroup
	for i := range parties {
		b := barrierOf(parties, cell.Dial())
		all.Go(func() {
			for round := range arrived {
				arrived[round].Add(1)
				if err := waitImpatiently(ctx, b, fmt.Sprint(i)); err != nil {
					t.Errorf("party %d was left behind in round %d: %v", i, round, err)
					stop()
					return
				}
				if n := arrived[round].Load(); n != parties {
					t.Errorf("round %d opened with %d", round, n)
				}
			}
		})
	}
	all.Wait()
}

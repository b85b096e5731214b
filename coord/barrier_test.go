package coord_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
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

func startWaiting(ctx context.Context, b coord.Barrier, party string, round uint64) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- b.Wait(ctx, party, round) }()
	return ended
}

// cancelledAfter has no deadline, by which the cell might shed a change.
func cancelledAfter(ctx context.Context, d time.Duration) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(d, cancel)
	return ctx
}

func expectHeld(t *testing.T, b coord.Barrier, party string, round uint64) {
	t.Helper()
	expect.Is(t, b.Wait(cancelledAfter(t.Context(), 300*time.Millisecond), party, round), context.Canceled)
}

const roundsDir = dir + "/rounds"

// awaitFiles returns the names of the barrier's files, once there are so many.
func awaitFiles(t *testing.T, cell *bastiontest.Cell, n int) []string {
	t.Helper()
	for ctx, c := cell.Context(), cell.Dial(); ; time.Sleep(5 * time.Millisecond) {
		listing, _ := c.List(ctx, roundsDir)
		if names := listing.Names(); len(names) == n {
			return names
		} else if ctx.Err() != nil {
			t.Fatalf("the files are %v, and not %d", names, n)
		}
	}
}

// ticketOfKilled leaves what a run of a party leaves if it is killed in round 1, and returns its ticket.
func ticketOfKilled(t *testing.T, cell *bastiontest.Cell, party string) string {
	prefix := roundsDir + "/1." + party + "+"
	path := expect.That(cell.Dial().CreateSequential(cell.Context(), prefix, nil, bastion.Ephemeral(), bastion.Parents())).OK(t)
	return strings.TrimPrefix(path, prefix)
}

// confirmFor leaves the confirmation that a party made before it was killed.
func confirmFor(t *testing.T, cell *bastiontest.Cell, ticket, newest string) {
	expect.That(cell.Dial().Create(cell.Context(), roundsDir+"/confirmed."+ticket+"."+newest, nil, bastion.Ephemeral())).OK(t)
}

func TestABarrierKeepsRoundsApartThroughAFailover(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	var arrived [6]atomic.Int32
	crowd(t, cell, len(arrived), func(c *bastion.Client, round int) error {
		arrived[round].Add(1)
		err := barrierOf(4, c).Wait(cell.Context(), fmt.Sprint(c.ID()), uint64(round))
		if n := arrived[round].Load(); err == nil && n != 4 {
			t.Errorf("round %d opened with %d", round, n)
		}
		return err
	})
	awaitFiles(t, cell, 1) // the gate
}

func TestABarrierCountsNobodyWhoHasGone(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	dies, lives := barrierOf(2, cell.Dial()), barrierOf(2, cell.Dial())
	ended := startWaiting(cell.Context(), dies, "dies", 1)
	awaitFiles(t, cell, 1)
	cell.Expire(dies.Client)
	expect.Is(t, <-ended, bastion.ErrExpired)
	expectHeld(t, lives, "lives", 1)
	awaitFiles(t, cell, 0)
}

func TestAPartyThatComesBackCountsOnce(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	lastRun := startWaiting(ctx, b, "a+1.2", 0) // which the cell cannot tell from one that has crashed
	awaitFiles(t, cell, 1)
	expectHeld(t, b, "a+1.2", 0)
	expect.Is(t, b.Wait(ctx, "a/1", 0), bastion.ErrInvalid)
	expect.Is(t, b.Wait(ctx, "b", 0), nil)
	expect.Is(t, <-lastRun, nil)
}

func TestAPartyThatGaveUpWhileCutOffDoesNotCount(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	gone, b := barrierOf(2, cell.Dial()), barrierOf(2, cell.Dial())
	ctx, giveUp := context.WithCancel(cell.Context())
	ended := startWaiting(ctx, gone, "a", 1)
	awaitFiles(t, cell, 1)
	cell.Disconnect(gone.Client)
	defer cell.Reconnect(gone.Client)
	giveUp()
	expect.Is(t, <-ended, context.Canceled)

	ctx, giveUp = context.WithCancel(cell.Context())
	ended = startWaiting(ctx, b, "b", 1)
	awaitFiles(t, cell, 3) // the tickets, and b's confirmation
	giveUp()
	expect.Is(t, <-ended, bastion.ErrUnknownOutcome)
	awaitFiles(t, cell, 1) // a's ticket
}

func TestATicketThatMayYetBeMadeIsInDoubt(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	b, isHeld, release := holdingBack(t, cell, "/1.a+")
	defer release()
	err := b.Wait(isHeld, "a", 1)
	expect.Is(t, err, bastion.ErrUnavailable)
	expect.Is(t, err, bastion.ErrUnknownOutcome)
}

// holdingBack returns a barrier of two whose client sends nothing from the first write that matches, until it is released.
// The context ends at that write.
func holdingBack(t *testing.T, cell *bastiontest.Cell, parts ...string) (_ coord.Barrier, isHeld context.Context, release func()) {
	link := new(tap)
	c := expect.That(bastion.Dial(cell.Context(), cell.Addrs(), bastion.WithDialer(link.dial))).OK(t)
	t.Cleanup(func() { c.Close() })
	isHeld, hold := context.WithCancel(t.Context())
	released, release := context.WithCancel(t.Context())
	hook := func(b []byte) {
		if !slices.ContainsFunc(parts, func(part string) bool { return !bytes.Contains(b, []byte(part)) }) {
			hold()
			<-released.Done()
		}
	}
	link.beforeWrite.Store(&hook)
	return barrierOf(2, c), isHeld, release
}

func TestARoundWaitsForAPartyThatIsRestarted(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	b := barrierOf(2, cell.Dial())
	ticketOfKilled(t, cell, "a")
	expectHeld(t, b, "b", 1)
	restarted := startWaiting(cell.Context(), barrierOf(2, cell.Dial()), "a", 1)
	expect.Is(t, b.Wait(cell.Context(), "b", 1), nil)
	expect.Is(t, <-restarted, nil)
	expectHeld(t, b, "a", 2)
}

func TestAKilledPartyHoldsUpNoRoundThatHasEnoughOthers(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	ticketOfKilled(t, cell, "a")
	second := startWaiting(ctx, b, "b", 1)
	awaitFiles(t, cell, 3)
	expect.Is(t, b.Wait(ctx, "c", 1), nil)
	expect.Is(t, <-second, nil)
	expect.Is(t, b.Wait(ctx, "a", 1), nil)
	awaitFiles(t, cell, 2) // a's first ticket, and the gate
}

func TestPartiesThatNeverWaitedAtOnceDoNotPass(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	confirmFor(t, cell, ticketOfKilled(t, cell, "a"), ticketOfKilled(t, cell, "b"))
	expectHeld(t, barrierOf(2, cell.Dial()), "b", 1)
}

func TestATicketCountsOnlyInItsOwnRound(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	behind := startWaiting(ctx, b, "a", 1)
	awaitFiles(t, cell, 1)
	expectHeld(t, b, "b", 11)
	expect.Equal(t, len(behind), 0)

	ahead := startWaiting(ctx, b, "c", math.MaxUint64)
	expect.Is(t, b.Wait(ctx, "b", math.MaxUint64), nil)
	expect.Is(t, errors.Join(<-ahead, <-behind), nil)
}

// The round passes with a party that has given up, and whose withdrawal is still on its way.
func TestARetryCountsOnceOnAnyClientAndAfterItsSessionHasEnded(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, second := cell.Context(), barrierOf(2, cell.Dial())
	first, isOpening, release := holdingBack(t, cell, "/passed", "/1.a+")
	defer release()
	other := ticketOfKilled(t, cell, "b")
	ended := startWaiting(isOpening, first, "a", 1)
	_, own, _ := strings.Cut(awaitFiles(t, cell, 3)[0], "+")
	confirmFor(t, cell, other, own)
	expect.Is(t, <-ended, bastion.ErrUnknownOutcome)
	expect.Is(t, second.Wait(ctx, "b", 1), nil)

	expect.Is(t, second.Wait(ctx, "a", 1), nil)
	release()
	expect.Is(t, first.Wait(ctx, "a", 1), nil)
	expect.Is(t, first.Client.Shutdown(ctx), nil)
	expect.Is(t, second.Wait(ctx, "a", 1), nil)
	expectHeld(t, second, "b", 2)
}

func TestAGateThatOpensAfterItsWriterGaveUpLetsTheOthersGo(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx := cell.Context()
	expect.That(cell.Dial().Write(ctx, roundsDir+"/passed", []byte("0\n"), bastion.Parents())).OK(t) // from now on, a write of it changes no listing
	behind := startWaiting(ctx, barrierOf(2, cell.Dial()), "c", 1)
	awaitFiles(t, cell, 2)
	writer, isOpening, release := holdingBack(t, cell, "/passed", "/2.a+")
	defer release()
	writer.Parties = 1
	expect.Is(t, writer.Wait(isOpening, "a", 2), bastion.ErrUnknownOutcome)
	release()
	expect.Is(t, <-behind, nil)
}

func TestALateOpeningDoesNotLowerTheGate(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, ahead := cell.Context(), barrierOf(1, cell.Dial())
	late, isOpening, release := holdingBack(t, cell, "/passed", "/1.a+")
	defer release()
	late.Parties = 1
	ended := startWaiting(ctx, late, "a", 1)
	<-isOpening.Done()
	expect.Is(t, ahead.Wait(ctx, "b", 2), nil)
	release()
	expect.Is(t, <-ended, nil)
	expect.Equal(t, expect.That(ahead.Client.Fetch(ctx, roundsDir+"/passed")).OK(t).Data, "2")
}

// Release 1c4515cb takes any name in the directory itself that has a "+" for a ticket, and its gate for the last that may pass.
func TestFilesOfABarrierWithoutRoundsAreLeftAloneAndLetNobodyPass(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	old := expect.That(b.Client.CreateSequential(ctx, dir+"/b+", nil, bastion.Ephemeral(), bastion.Parents())).OK(t)
	expect.That(b.Client.Write(ctx, dir+"/gate", []byte("09000000000000000000"))).OK(t)
	ended := startWaiting(ctx, b, "a", 1)
	awaitFiles(t, cell, 1)
	expectHeld(t, b, "a", 1)
	expect.Equal(t, strings.Join(expect.That(b.Client.List(ctx, dir)).OK(t).Names(), " "), path.Base(old)+" gate rounds")
	expect.Is(t, b.Wait(ctx, "b", 1), nil)
	expect.Is(t, <-ended, nil)
}

func TestAGateThatHoldsNoNumberIsAnError(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	b := barrierOf(1, cell.Dial())
	expect.That(b.Client.Write(cell.Context(), roundsDir+"/passed", []byte("-1"), bastion.Parents())).OK(t)
	expect.Is(t, b.Wait(cell.Context(), "a", 0), bastion.ErrInvalid)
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
		waits = append(waits, startWaiting(ctx, b, fmt.Sprint(i), 1))
	}
	for _, ended := range waits {
		expect.Is(t, <-ended, nil)
	}
}

// waitImpatiently gives up at random moments, and tries again, until it passes or fails for another reason.
func waitImpatiently(ctx context.Context, b coord.Barrier, party string, round uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for patience := 2 * time.Millisecond; ; patience = min(patience+patience/2, time.Minute) {
		err := b.Wait(cancelledAfter(ctx, rand.N(patience)), party, round)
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
				if err := waitImpatiently(ctx, b, fmt.Sprint(i), uint64(round)); err != nil {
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

//go:build linux

package promises

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func TestWaitersAreServedInOrder(t *testing.T) {
	eachLoss(t, roomy, func(ctx context.Context, t *testing.T, c *cell, how loss) {
		const path, quitter = "/queue", 3
		judge := c.dial()
		held := []*bastion.Lock{got(judge.Acquire(ctx, path, bastion.CreateIfAbsent(), bastion.Shared())).ok(t)}
		quitting, quit := context.WithCancel(ctx)
		defer quit()
		var claims []<-chan answer[*bastion.Lock]
		for i, mode := range "XSSXSXXS" {
			client, ctx, opts := c.dialAt(c.replicas[i%5].addr), ctx, []bastion.LockOption(nil)
			if mode == 'S' {
				opts = append(opts, bastion.Shared())
			}
			if i == quitter {
				ctx = quitting
			}
			claims = append(claims, later(func() (*bastion.Lock, error) { return client.Acquire(ctx, path, opts...) }))
			awaitClaims(ctx, t, judge, path, 1, i+1)
		}
		got(judge.TryAcquire(ctx, path, bastion.Shared())).fails(t, bastion.ErrBusy) // it may not pass those who wait

		how.begin(c, c.master())
		quit()
		(<-claims[quitter]).fails(t, context.Canceled)
		waiting, number, generation := len(claims)-1, held[0].Sequencer().Number, uint64(0)
		for _, turn := range [][]int{{0}, {1, 2, 4}, {5}, {6}, {7}} {
			for i, lock := range held {
				awaitClaims(ctx, t, judge, path, len(held)-i, waiting)
				must(t, lock.Release(ctx))
			}
			held, waiting = nil, waiting-len(turn)
			info := awaitClaims(ctx, t, judge, path, len(turn), waiting)
			for _, i := range turn {
				lock := (<-claims[i]).ok(t)
				if lock.Sequencer().Number <= number || info.Generation <= generation {
					t.Fatalf("waiter %d got %v, generation %d, after #%d, generation %d", i, lock.Sequencer(), info.Generation, number, generation)
				}
				held, number = append(held, lock), lock.Sequencer().Number
			}
			generation = info.Generation
		}
	})
}

// The grant is made, but the claimant gives up before it can hear so.
func TestCancelLeavesNoGrant(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, roomy), newGate(t)
	claimant, judge := c.dial(g.option()), c.dial()
	first := got(judge.Acquire(ctx, "/job", bastion.CreateIfAbsent())).ok(t)
	shortCtx, cancel := context.WithCancel(ctx)
	claim := later(func() (*bastion.Lock, error) {
		return claimant.Acquire(shortCtx, "/job", bastion.LockDelay(time.Minute))
	})
	awaitClaims(ctx, t, judge, "/job", 1, 1)
	g.shut()
	must(t, first.Release(ctx))
	equal(t, "the holder", awaitClaims(ctx, t, judge, "/job", 1, 0).Holders[0].Session, claimant.ID())
	cancel()
	(<-claim).fails(t, context.Canceled)
	g.cut()
	kill(c.master())
	g.open()
	awaitClaims(ctx, t, judge, "/job", 0, 0)
	must(t, claimant.Err())
}

func TestDeadWaiterAndDeadSharerBlockNobody(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, brief)
	sharer, waiter, survivor := c.dial(), c.dial(), c.dial()
	dead := got(sharer.Acquire(ctx, "/job", bastion.CreateIfAbsent(), bastion.Shared())).ok(t)
	live := got(survivor.Acquire(ctx, "/job", bastion.Shared())).ok(t)
	later(func() (*bastion.Lock, error) { return waiter.Acquire(ctx, "/job", bastion.LockDelay(time.Minute)) })
	awaitClaims(ctx, t, survivor, "/job", 2, 1)
	abandon(sharer)
	abandon(waiter)
	awaitClaims(ctx, t, survivor, "/job", 1, 0)
	must(t, useSequencer(ctx, survivor, dead.Sequencer(), bastion.ErrStale))
	must(t, useSequencer(ctx, survivor, live.Sequencer(), nil))
	must(t, live.Release(ctx))
	got(survivor.TryAcquire(ctx, "/job")).ok(t)
}

func TestLockBelongsToItsName(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	holder, rival := c.dial(), c.dial()
	got(holder.Acquire(ctx, "/job")).fails(t, bastion.ErrNotFound)
	first := got(holder.Acquire(ctx, "/job", bastion.CreateIfAbsent())).ok(t)
	got(holder.TryAcquire(ctx, "/job")).fails(t, bastion.ErrBusy)
	got(rival.Delete(ctx, "/job")).ok(t)
	kill(c.replicas...)
	start(c.replicas...)
	got(rival.TryAcquire(ctx, "/job", bastion.CreateIfAbsent())).fails(t, bastion.ErrBusy)
	must(t, useSequencer(ctx, rival, first.Sequencer(), nil))
	must(t, first.Release(ctx))

	// Neither the old sequencer nor a second release touches the session's next grant.
	second := got(holder.TryAcquire(ctx, "/job", bastion.CreateIfAbsent())).ok(t)
	must(t, first.Release(ctx))
	got(0, first.Err()).fails(t, bastion.ErrReleased)
	must(t, useSequencer(ctx, holder, first.Sequencer(), bastion.ErrStale))
	must(t, useSequencer(ctx, holder, second.Sequencer(), nil))
}

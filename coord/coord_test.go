package coord_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const dir = "/app/shared"

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

// briefly is for a call that must go on waiting.
func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

// crowd runs work so many times in each of four sessions, and fails the cell over when that is half done.
func crowd(t *testing.T, cell *bastiontest.Cell, times int, work func(c *bastion.Client, round int) error) {
	var all sync.WaitGroup
	halfway := make(chan struct{}, 8)
	for range 4 {
		c := cell.Dial()
		all.Go(func() {
			defer func() { halfway <- struct{}{} }()
			for i := range times {
				if i == times/2 {
					halfway <- struct{}{}
				}
				if err := work(c, i); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	<-halfway
	cell.FailOver()
	all.Wait()
}

func TestEveryItemIsDoneOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, taken := cell.Context(), make(chan string, 40)
	crowd(t, cell, 10, func(c *bastion.Client, _ int) error {
		q := coord.Queue{Client: c, Dir: dir}
		id, err := coord.Counter{Client: c, Path: "/app/ids"}.Add(ctx, 1)
		if err == nil {
			_, err = q.Put(ctx, fmt.Append(nil, id))
		}
		if err != nil {
			return err
		}
		item, err := q.Take(ctx)
		if err != nil {
			return err
		}
		taken <- string(item.Data)
		return item.Done(ctx, bastion.OpAdd("/app/done", 1))
	})
	close(taken)
	distinct := map[string]bool{}
	for id := range taken {
		distinct[id] = true
	}
	expect.Equal(t, len(distinct), 40)
	expect.Equal(t, expect.That(coord.Counter{Client: cell.Dial(), Path: "/app/done"}.Value(ctx)).OK(t), 40)
}

func TestAnItemReturnsToItsPlace(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, dies, lives := cell.Context(), coord.Queue{Client: cell.Dial(), Dir: dir}, coord.Queue{Client: cell.Dial(), Dir: dir}
	put := bastion.OpCreateSequential(dir+"/item-", nil, bastion.Parents())
	paths := expect.That(dies.Client.Transact(ctx, slices.Repeat([]bastion.Op{put}, 2)...)).OK(t).Paths
	lost := expect.That(dies.Take(ctx)).OK(t)
	second := expect.That(lives.Take(ctx)).OK(t)
	expect.Equal(t, []string{lost.Path, second.Path}, paths)
	expect.That(lives.Take(briefly(t))).Fails(t, bastion.ErrUnavailable)

	expect.Is(t, second.Release(ctx), nil)
	cell.Expire(dies.Client)
	expect.Is(t, lost.Err(), bastion.ErrExpired)
	for _, path := range paths {
		expect.Equal(t, expect.That(lives.Take(ctx)).OK(t).Path, path)
	}
	expect.Is(t, second.Done(ctx), bastion.ErrConflict)
}

func TestASemaphoreKeepsToItsLimitThroughAFailover(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx := cell.Context()
	var holders atomic.Int32
	crowd(t, cell, 4, func(c *bastion.Client, _ int) error {
		permit, err := coord.Semaphore{Client: c, Dir: dir, Limit: 2}.Acquire(ctx)
		if err != nil {
			return err
		}
		if n := holders.Add(1); n > 2 {
			t.Errorf("%d holders", n)
		}
		time.Sleep(30 * time.Millisecond)
		holders.Add(-1)
		return permit.Release(ctx)
	})
}

func TestAPermitGoesWithItsSession(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, dies, lives := cell.Context(), cell.Dial(), coord.Semaphore{Client: cell.Dial(), Dir: dir, Limit: 1}
	lost := expect.That(coord.Semaphore{Client: dies, Dir: dir, Limit: 1}.Acquire(ctx)).OK(t)
	expect.That(lives.Acquire(briefly(t))).Fails(t, bastion.ErrUnavailable)
	expect.That(coord.Semaphore{Client: lives.Client, Dir: dir, Limit: 2}.Acquire(ctx)).Fails(t, bastion.ErrInvalid)
	cell.Expire(dies)
	expect.Is(t, expect.That(lives.Acquire(ctx)).OK(t).Err(), nil)
	expect.That(lives.Client.Commit(ctx, lost.OpCheck())).Fails(t, bastion.ErrConflict)
}

func TestDonePutsBackAnItemThatWasRewritten(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, q := cell.Context(), coord.Queue{Client: cell.Dial(), Dir: dir}
	path := expect.That(q.Put(ctx, []byte("a"))).OK(t)
	item := expect.That(q.Take(ctx)).OK(t)
	expect.Is(t, item.Done(ctx, bastion.OpCheck(path, bastion.IfGeneration(1))), bastion.ErrConflict)
	expect.Is(t, item.Err(), nil) // the conflict was the caller's own

	expect.That(q.Client.Write(ctx, path, []byte("a and b"))).OK(t)
	expect.Is(t, item.Done(ctx), bastion.ErrConflict)
	expect.Is(t, item.Err(), bastion.ErrReleased)
	expect.Equal(t, string(expect.That(q.Take(ctx)).OK(t).Data), "a and b")
}

func TestAHoldIsNotSureAfterADoneThatMayYetTakeEffect(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, q, cacher := cell.Context(), coord.Queue{Client: cell.Dial(), Dir: dir}, cell.Dial()
	for {
		path := expect.That(q.Put(ctx, nil)).OK(t)
		item := expect.That(q.Take(ctx)).OK(t)
		expect.That(cacher.Read(ctx, path)).OK(t)
		cell.Disconnect(cacher) // so the removal waits for its cache to lapse
		err := item.Done(briefly(t))
		cell.Reconnect(cacher)
		if errors.Is(err, bastion.ErrUnknownOutcome) {
			expect.Is(t, item.Err(), bastion.ErrReleased)
			return
		}
		if err != nil { // a stall of the machine kept it from being sent
			expect.Is(t, item.Done(ctx), nil)
		}
	}
}

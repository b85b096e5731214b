package fence_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const lock = "/storage/primary"

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

func exclusive(n uint64) bastion.Sequencer { return bastion.Sequencer{Path: lock, Number: n} }

func shared(n uint64) bastion.Sequencer {
	return bastion.Sequencer{Path: lock, Mode: bastion.ModeShared, Number: n}
}

func nothing(context.Context) error { return nil }

func durable(t *testing.T, dir string, cell fence.Checker) *fence.Guard {
	t.Helper()
	g := expect.That(fence.Durable(lock, dir, cell)).OK(t)
	t.Cleanup(func() { g.Close() })
	return g
}

func acquire(ctx context.Context, t *testing.T, c *bastion.Client) *bastion.Lock {
	t.Helper()
	return expect.That(c.Acquire(ctx, lock, bastion.CreateIfAbsent())).OK(t)
}

type checker func(context.Context, bastion.Sequencer) error

func (c checker) Check(ctx context.Context, s bastion.Sequencer) error { return c(ctx, s) }

func TestRequestPausedAfterTheCellsCheckCannotLand(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, server, a := cell.Context(), cell.Dial(), cell.Dial()
	first := acquire(ctx, t, a).Sequencer()
	checked, wake := make(chan error), make(chan struct{})
	g := fence.Checked(lock, checker(func(ctx context.Context, s bastion.Sequencer) error {
		err := server.Check(ctx, s)
		if s == first {
			checked <- err
			<-wake
		}
		return err
	}))
	data, late := "", make(chan error)
	go func() { late <- g.Write(ctx, first, func(context.Context) error { data = "a"; return nil }) }()
	expect.Is(t, <-checked, nil)

	cell.Expire(a)
	second := acquire(ctx, t, cell.Dial()).Sequencer()
	expect.Is(t, g.Write(ctx, second, func(context.Context) error { data = "b"; return nil }), nil)
	close(wake)
	expect.Is(t, <-late, bastion.ErrStale)
	expect.Equal(t, data, "b")
}

func TestSuccessorWaitsForARequestPausedInside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, g := t.Context(), durable(t, t.TempDir(), nil)
		var order []string
		var cause error
		wake, results := make(chan struct{}), make(chan error, 3)
		write := func(n uint64, f func(context.Context) error) {
			go func() { results <- g.Write(ctx, exclusive(n), f) }()
			synctest.Wait()
		}
		write(1, func(ctx context.Context) error {
			<-wake
			order, cause = append(order, "1"), context.Cause(ctx)
			return nil
		})
		expect.Is(t, g.Write(ctx, exclusive(1), nothing), nil) // beside the first

		write(2, func(context.Context) error { order = append(order, "2"); return nil })
		expect.Equal(t, len(results), 0)
		expect.Is(t, g.Write(ctx, exclusive(1), nothing), bastion.ErrStale) // or 2 could wait for ever
		write(3, func(context.Context) error { order = append(order, "3"); return nil })
		expect.Is(t, <-results, bastion.ErrStale) // 2 was overtaken while it waited

		gone, cancel := context.WithCancel(ctx)
		cancel()
		expect.Is(t, g.Write(gone, exclusive(3), nothing), bastion.ErrUnavailable)

		close(wake)
		expect.Is(t, errors.Join(<-results, <-results), nil)
		expect.Equal(t, order, []string{"1", "3"})
		expect.Is(t, cause, bastion.ErrStale)
	})
}

func TestRacingHoldersWriteInOrderOfGrant(t *testing.T) {
	t.Parallel()
	g := fence.Checked(lock, checker(func(context.Context, bastion.Sequencer) error { return nil }))
	var grants atomic.Uint64
	var last uint64 // the race detector sees whether two holders are ever inside at once
	var holders sync.WaitGroup
	for range 8 {
		holders.Go(func() {
			for range 2000 {
				n := grants.Add(1)
				g.Write(t.Context(), exclusive(n), func(context.Context) error {
					if n < last {
						t.Errorf("%d wrote after %d", n, last)
					}
					last = n
					return nil
				})
			}
		})
	}
	holders.Wait()
	expect.Equal(t, last, grants.Load())
}

func TestWhatOutranksWhatAcrossRestarts(t *testing.T) {
	t.Parallel()
	const restored = 1 << 48 // where a cell's numbers begin after its first restore
	dir := filepath.Join(t.TempDir(), "fence")
	for i, step := range []struct {
		s    bastion.Sequencer
		want error
	}{
		{exclusive(5), nil},
		{exclusive(4), bastion.ErrStale},
		{shared(3), bastion.ErrStale},
		{exclusive(5), nil},
		{shared(7), nil},
		{shared(6), nil}, // they may both hold it
		{exclusive(5), bastion.ErrStale},
		{exclusive(8), nil},
		{shared(7), bastion.ErrStale},
		{bastion.Sequencer{Path: "/other", Number: 99}, fence.ErrWrongLock},
		{exclusive(8), nil},
		{exclusive(restored + 2), nil},
		{exclusive(9), bastion.ErrStale},
	} {
		g := durable(t, dir, nil)
		if err := g.Read(t.Context(), step.s, nothing); !errors.Is(err, step.want) {
			t.Errorf("step %d: got %v, want %v", i, err, step.want)
		}
		expect.Is(t, g.Close(), nil)
	}
	expect.Is(t, durable(t, dir, nil).Write(t.Context(), shared(restored+3), nothing), fence.ErrShared)
}

func TestMarksAreOnDiskBeforeTheWriteBegins(t *testing.T) {
	t.Parallel()
	ctx, dir, crashed := t.Context(), t.TempDir(), t.TempDir()
	g := durable(t, dir, nil)
	expect.Is(t, g.Write(ctx, exclusive(2), func(context.Context) error { return os.CopyFS(crashed, os.DirFS(dir)) }), nil)
	expect.Is(t, durable(t, crashed, nil).Write(ctx, exclusive(1), nothing), bastion.ErrStale)

	obstacle := filepath.Join(dir, "marks.next")
	expect.Is(t, os.RemoveAll(obstacle), nil)
	expect.Is(t, os.Mkdir(obstacle, 0o700), nil)
	for range 2 {
		err := g.Write(ctx, exclusive(3), func(context.Context) error { return nil })
		expect.Equal(t, err != nil && strings.Contains(err.Error(), "saving"), true)
	}
	expect.Is(t, g.Write(ctx, exclusive(2), nothing), bastion.ErrStale) // the guard knows of its successor, saved or not
	expect.Is(t, os.Remove(obstacle), nil)
	expect.Is(t, g.Write(ctx, exclusive(3), nothing), nil)
}

func TestDirectoryThatCannotBeTrustedIsRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	refused := func(lock, reason string) {
		t.Helper()
		if _, err := fence.Durable(lock, dir, nil); err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("got %v, want %q", err, reason)
		}
	}
	g := durable(t, dir, nil)
	expect.Is(t, g.Write(t.Context(), exclusive(77), nothing), nil)
	refused(lock, "another guard")
	expect.Is(t, g.Close(), nil)
	refused("/other", "not of the lock")

	file := filepath.Join(dir, "marks")
	good := string(expect.That(os.ReadFile(file)).OK(t))
	for _, bad := range []string{"", good[:len(good)-1], strings.ReplaceAll(good, " 77 ", " 17 ")} {
		expect.Is(t, os.WriteFile(file, []byte(bad), 0o600), nil)
		refused(lock, "damaged")
	}
}

func TestWhatTheCellAdds(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, server := cell.Context(), cell.Dial()
	checked, verified, credulous := fence.Checked(lock, server), durable(t, t.TempDir(), server), durable(t, t.TempDir(), nil)
	write := func(s bastion.Sequencer, wants ...error) {
		t.Helper()
		for i, g := range []*fence.Guard{checked, verified, credulous} {
			expect.Is(t, g.Write(ctx, s, nothing), wants[i])
		}
	}
	former := acquire(ctx, t, cell.Dial())
	write(former.Sequencer(), nil, nil, nil)
	expect.Is(t, former.Release(ctx), nil)
	write(former.Sequencer(), bastion.ErrStale, nil, nil) // no successor has come

	s := acquire(ctx, t, cell.Dial()).Sequencer()
	forged := s
	forged.Number += 1000
	write(forged, bastion.ErrStale, bastion.ErrStale, nil)
	cell.FailOver()
	write(s, nil, nil, bastion.ErrStale)

	cell.Stop()
	write(s, bastion.ErrJeopardy, nil, bastion.ErrStale)
}

func TestForgeryOfAKnownNumberIsRefused(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	held := acquire(ctx, t, c)
	genuine := held.Sequencer()
	for _, verifier := range []fence.Checker{c, nil} {
		dir := t.TempDir()
		first := durable(t, dir, verifier)
		expect.Is(t, first.Write(ctx, genuine, nothing), nil)
		expect.Is(t, first.Write(ctx, exclusive(genuine.Number), nothing), bastion.ErrStale)
		expect.Is(t, first.Close(), nil)

		restarted := durable(t, dir, verifier)
		expect.Is(t, restarted.Write(ctx, exclusive(genuine.Number), nothing), bastion.ErrStale)
		expect.Is(t, restarted.Write(ctx, genuine, nothing), nil)
	}
	expect.Is(t, durable(t, t.TempDir(), c).Write(ctx, exclusive(0), nothing), bastion.ErrStale)
}

func TestEachSharedHolderIsCheckedOnce(t *testing.T) {
	t.Parallel()
	var asked []uint64
	const forged = 6
	g := durable(t, t.TempDir(), checker(func(_ context.Context, s bastion.Sequencer) error {
		asked = append(asked, s.Number)
		if s.Number == forged {
			return bastion.ErrStale
		}
		return nil
	}))
	for _, n := range []uint64{7, 5, 9, 7, 5, 9} {
		expect.Is(t, g.Read(t.Context(), shared(n), nothing), nil)
	}
	expect.Is(t, g.Read(t.Context(), shared(forged), nothing), bastion.ErrStale)
	expect.Equal(t, asked, []uint64{7, 5, 9, forged})
}

// Once it is closed another guard may use the directory, and admit a successor.
func TestClosedGuardAdmitsNobody(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	closed := durable(t, dir, nil)
	expect.Is(t, closed.Write(ctx, exclusive(1), nothing), nil)
	expect.Is(t, closed.Close(), nil)
	expect.Is(t, durable(t, dir, nil).Write(ctx, exclusive(5), nothing), nil)

	expect.Is(t, closed.Write(ctx, exclusive(1), nothing), bastion.ErrClosed)
	expect.Is(t, closed.Write(ctx, exclusive(2), nothing), bastion.ErrClosed)
	expect.Is(t, closed.Close(), nil)
}

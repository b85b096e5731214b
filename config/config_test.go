package config_test

import (
	"iter"
	"strconv"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/config"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

func TestGetIsCurrentAndDecodesOnce(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, writer, decoded := cell.Context(), cell.Dial(), 0
	v := config.New(cell.Dial(), "/n", func(data []byte) (int, error) {
		decoded++
		return strconv.Atoi(string(data))
	})
	expect.That(v.Get(ctx)).Fails(t, bastion.ErrNotFound)
	for n := range 20 {
		expect.That(writer.Write(ctx, "/n", []byte(strconv.Itoa(n)))).OK(t)
		expect.Equal(t, expect.That(v.Get(ctx)).OK(t), n)
		expect.Equal(t, expect.That(v.Get(ctx)).OK(t), n)
	}
	expect.Equal(t, decoded, 20)
}

func TestLastGoodValueComesOnlyWithAnError(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, writer, reader := cell.Context(), cell.Dial(), cell.Dial()
	write := func(text string) { expect.That(writer.Write(ctx, "/n", []byte(text))).OK(t) }
	seen := expect.Pull(t, config.New(reader, "/n", config.JSON[int]).Watch(ctx))
	write("1")
	expect.Equal(t, seen().OK(t), 1)

	write("two")
	expect.Equal(t, seen().Fails(t, config.ErrMalformed), 1)
	cell.FailOver()
	write("3")
	expect.Equal(t, seen().OK(t), 3)

	cell.Stop()
	expect.Equal(t, seen().Fails(t, bastion.ErrJeopardy), 3)
	cell.Restart()
	expect.Equal(t, seen().OK(t), 3)

	expect.That(writer.Delete(ctx, "/n")).OK(t)
	expect.Equal(t, seen().Fails(t, bastion.ErrNotFound), 3)
	expect.Is(t, reader.Close(), nil)
	expect.Equal(t, seen().Fails(t, bastion.ErrClosed), 3)
	seen().Fails(t, expect.ErrEnded)
}

func TestWatchThatBeginsInAnOutageSaysSoAndOutlastsIt(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, c := cell.Context(), cell.Dial()
	expect.That(c.Write(ctx, "/limit", []byte("7"))).OK(t)
	cell.Stop()
	next, stop := iter.Pull2(config.New(c, "/limit", config.JSON[int]).Watch(ctx))
	defer stop()
	_, err, _ := next()
	expect.Is(t, err, bastion.ErrJeopardy)

	cell.Restart()
	for value, err, more := next(); value != 7 || err != nil; value, err, more = next() {
		if !more {
			t.Fatal("the watch has ended")
		}
	}
}

func TestValueOutlastsItsSession(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, writer, reader := cell.Context(), cell.Dial(), cell.Dial()
	expect.That(writer.Write(ctx, "/n", []byte("1"))).OK(t)
	v := config.New(reader, "/n", config.JSON[int])
	seen := expect.Pull(t, v.Follow(ctx))
	expect.Equal(t, seen().OK(t), 1)

	cell.Expire(reader)
	expect.That(writer.Write(ctx, "/n", []byte("2"))).OK(t)
	expect.Equal(t, seen().Fails(t, bastion.ErrExpired), 1)
	expect.Eventually(t, "Get recovers by itself", func() bool {
		n, err := v.Get(ctx)
		expect.Equal(t, n == 2, err == nil)
		return err == nil
	})
	expect.Equal(t, seen().OK(t), 2)
}

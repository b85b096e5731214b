package watch_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/watch"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

func TestWatchesOutlastTheirSession(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, writer, c := cell.Context(), cell.Dial(), cell.Dial()
	file, dir := expect.Pull(t, watch.File(ctx, c, "/d/a")), expect.Pull(t, watch.Children(ctx, c, "/d"))
	file().Fails(t, bastion.ErrNotFound)
	expect.That(writer.Write(ctx, "/d/a", []byte("1"), bastion.Parents())).OK(t)
	expect.Equal(t, file().OK(t).Data, "1")
	expect.Equal(t, dir().OK(t).Names(), []string{"a"})

	cell.Expire(c)
	expect.That(writer.Write(ctx, "/d/b", nil)).OK(t)
	file().Fails(t, bastion.ErrExpired)
	dir().Fails(t, bastion.ErrExpired)
	expect.Equal(t, file().OK(t).Data, "1")
	expect.Equal(t, dir().OK(t).Names(), []string{"a", "b"})
	expect.That(writer.Write(ctx, "/d/a", []byte("2"))).OK(t)
	expect.Equal(t, file().OK(t).Data, "2")

	expect.Is(t, c.Close(), nil)
	file().Fails(t, bastion.ErrClosed)
	file().Fails(t, expect.ErrEnded)
}

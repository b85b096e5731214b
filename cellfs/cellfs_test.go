package cellfs_test

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/cellfs"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestMain(m *testing.M) { os.Exit(bastiontest.WithCell(m).Run()) }

func TestFS(t *testing.T) {
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	expect.That(c.Commit(ctx,
		bastion.OpWrite("/site/a/b/deep", []byte("contents"), bastion.Parents()),
		bastion.OpWrite("/site/empty", nil),
		bastion.OpWrite("/site/naïve name", []byte{0, 0xff}, bastion.Ephemeral()),
		bastion.OpMkdir("/site/hollow"),
		bastion.OpWrite("/outside", nil),
	)).OK(t)
	site := cellfs.New(ctx, c, "/site")
	expect.Is(t, fstest.TestFS(site, "a/b/deep", "empty", "naïve name", "hollow"), nil)
	expect.Is(t, fstest.TestFS(cellfs.New(ctx, c, "/"), "site/a/b/deep", "outside"), nil)

	expect.That(site.Open("../outside")).Fails(t, fs.ErrInvalid)
	expect.That(site.Open("outside")).Fails(t, fs.ErrNotExist)
	expect.That(site.ReadDir("empty")).Fails(t, bastion.ErrNotDir)

	expect.That(cell.Dial().Write(ctx, "/site/a/b/deep", []byte("newer"))).OK(t)
	expect.Equal(t, string(expect.That(fs.ReadFile(site, "a/b/deep")).OK(t)), "newer")
	cell.Expire(c)
	expect.That(site.Open("empty")).Fails(t, bastion.ErrExpired)
}

func TestGlobFailsIfItCannotKnow(t *testing.T) {
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	expect.That(c.Commit(ctx, bastion.OpWrite("/site/en/index.html", nil, bastion.Parents()), bastion.OpWrite("/site/file", nil))).OK(t)
	site := cellfs.New(ctx, c, "/site")
	sub := expect.That(fs.Sub(site, "en")).OK(t)
	for pattern, matches := range map[string]int{"*/*.html": 1, "en/index.html": 1, "absent/*": 0, "absent": 0, "file/*": 0} {
		expect.Equal(t, len(expect.That(fs.Glob(site, pattern)).OK(t)), matches)
	}
	expect.Is(t, c.Close(), nil)
	expect.That(fs.Glob(site, "*/*.html")).Fails(t, bastion.ErrClosed)
	expect.That(fs.Glob(site, "en/index.html")).Fails(t, bastion.ErrClosed)
	expect.That(fs.Glob(sub, "*.html")).Fails(t, bastion.ErrClosed)
}

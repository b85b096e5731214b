//go:build linux

package promises

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestCommitIsAllOrNothing(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	client := c.dial()
	released := got(client.Acquire(ctx, "/dir/file", bastion.CreateIfAbsent())).ok(t)
	must(t, released.Release(ctx))
	before := got(client.Write(ctx, "/kept", []byte("before"))).ok(t)
	ops := []bastion.Op{
		bastion.OpWrite("/kept", []byte("after")),
		bastion.OpMkdir("/new"),
		bastion.OpCreate("/new/mine", nil, bastion.Ephemeral()),
	}
	for want, last := range map[error]bastion.Op{
		bastion.ErrExists:   bastion.OpCreate("/new/mine", nil),
		bastion.ErrNotFound: bastion.OpWrite("/no/parent", nil),
		bastion.ErrNotEmpty: bastion.OpDelete("/new"),
		bastion.ErrIsDir:    bastion.OpWrite("/dir", nil),
		bastion.ErrNotDir:   bastion.OpWrite("/kept/below", nil, bastion.Parents()),
		bastion.ErrConflict: bastion.OpCheck("/kept", bastion.IfGeneration(before)),
		bastion.ErrStale:    bastion.OpCheck("/kept", bastion.IfHeld(released.Sequencer())),
	} {
		got(client.Commit(ctx, append(ops[:3:3], last)...)).fails(t, want)
	}
	kill(c.master())
	equal(t, "/kept", read(ctx, client.Fetch, "/kept").ok(t).Generation, before)
	equal(t, "/", names(ctx, t, client, "/"), "dir kept")

	after := got(client.Commit(ctx, append(ops, bastion.OpDelete("/dir/file"), bastion.OpDelete("/dir"))...)).ok(t)
	equal(t, "/kept", read(ctx, client.Read, "/kept").ok(t).Generation, after)
	equal(t, "/new/mine", read(ctx, client.Read, "/new/mine").ok(t).Instance, after)
	equal(t, "/", names(ctx, t, client, "/"), "kept new")
}

func TestHandleIsBoundToOneInstance(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	client, other := c.dial(), c.dial()
	got(client.Open(ctx, "/file")).fails(t, bastion.ErrNotFound)
	got(other.Create(ctx, "/file", nil)).ok(t)
	h := read(ctx, client.Open, "/file").ok(t)
	c.failOver(killed)
	got(h.Write(ctx, []byte("mine"))).ok(t)
	equal(t, "the file", got(h.Read(ctx)).ok(t).Data, "mine")
	must(t, got(h.TryAcquire(ctx)).ok(t).Release(ctx))

	for _, change := range [][]bastion.Op{
		{bastion.OpDelete("/file"), bastion.OpCreate("/file", []byte("mine"))},
		{bastion.OpDelete("/file")},
		{bastion.OpCreate("/file", []byte("theirs"))},
	} {
		got(other.Commit(ctx, change...)).ok(t)
		got(h.Read(ctx)).fails(t, bastion.ErrGone)
		got(h.Stat(ctx)).fails(t, bastion.ErrGone)
		got(h.Write(ctx, nil)).fails(t, bastion.ErrGone)
		got(h.Delete(ctx)).fails(t, bastion.ErrGone)
		got(h.Acquire(ctx, bastion.CreateIfAbsent())).fails(t, bastion.ErrGone)
		got(h.TryAcquire(ctx)).fails(t, bastion.ErrGone)
	}
	equal(t, "the file", read(ctx, client.Read, "/file").ok(t).Data, "theirs")
}

// The names are as long as may be, so that a page is as large as may be.
func TestLargeDirectoryComesInPages(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	reader, writer := c.dial(), c.dial()
	var want []string
	for i := range 25_000 {
		want = append(want, fmt.Sprintf("%06d", i)+strings.Repeat("x", 249))
	}
	for batch := range slices.Chunk(want, 128) {
		var ops []bastion.Op
		for _, name := range batch {
			ops = append(ops, bastion.OpCreate("/big/"+name, nil, bastion.Parents()))
		}
		got(writer.Commit(ctx, ops...)).ok(t)
	}
	listed := func() bool { return slices.Equal(read(ctx, reader.List, "/big").ok(t).Names(), want) }
	equal(t, "whether List is right", listed(), true)
	got(writer.Delete(ctx, "/big/"+want[len(want)-1])).ok(t)
	want = want[:len(want)-1]
	equal(t, "whether List is right after a change to its last page", listed(), true)

	var walked []string
	for entry, err := range reader.Entries(ctx, "/big") {
		must(t, err)
		if walked = append(walked, entry.Name); len(walked) == 1 {
			kill(c.master())
			got(writer.Delete(ctx, "/big/"+entry.Name)).ok(t) // shifts every later name by one
		}
	}
	equal(t, "whether Entries is right", slices.Equal(walked, want), true)
}

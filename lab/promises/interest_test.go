//go:build linux

package promises

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/tallowmere/bastion"
)

// The cache lease outlasts each fault, so the client has no cause to ask again:
// only what the replicas remember of its interests can keep it right.
func TestInterestsOutliveEveryReplicasMemory(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, setup{lease: 3 * waitLimit, cache: waitLimit, grace: roomy.grace, size: 3, longLeases: true})
	cacher, writer := c.dial(), c.dial()
	faults := []func(){c.restart, c.restartGracefully, c.restoreEachFromSnapshot, c.restart}
	var proofs []func()
	for i := range faults { // all before the first, so that the last are old
		proofs = append(proofs, takeInterest(ctx, t, cacher, writer, fmt.Sprint("/dir", i)))
	}
	for i, fault := range faults {
		fault()
		c.settle()
		proofs[i]()
	}
}

// takeInterest caches a file, an absence and a listing, and watches two more. The
// function that it returns changes them all, and sees that the cacher knows.
func takeInterest(ctx context.Context, t *testing.T, cacher, writer *bastion.Client, dir string) func() {
	file, absent, watched := dir+"/file", dir+"/absent", dir+"-watched/file"
	got(writer.Write(ctx, file, nil, bastion.Parents())).ok(t)
	contents := follower{Watcher: got(cacher.Watch(ctx, watched)).ok(t)}
	children := follower{Watcher: got(cacher.WatchChildren(ctx, dir+"-watched")).ok(t)}
	fillCache(ctx, t, cacher, cacher.Read, watched)
	fillCache(ctx, t, cacher, cacher.Read, file)
	fillCache(ctx, t, cacher, cacher.Read, absent)
	fillCache(ctx, t, cacher, cacher.List, dir)
	return func() {
		misses := cacher.Stats().Misses
		read(ctx, cacher.Read, file).ok(t)
		equal(t, "the number of misses, after a fault that should cost no cache", cacher.Stats().Misses, misses)

		revision := got(writer.Commit(ctx, bastion.OpDelete(file), bastion.OpCreate(absent, nil), bastion.OpCreate(watched, nil, bastion.Parents()))).ok(t)
		agree(ctx, t, cacher, writer, file)
		agree(ctx, t, cacher, writer, absent)
		equal(t, dir, names(ctx, t, cacher, dir), "absent")
		got(contents.await(ctx, revision)).ok(t)
		got(children.await(ctx, revision)).ok(t)
	}
}

func (c *cell) restartGracefully() {
	for _, r := range c.replicas {
		r.terminate()
	}
	start(c.replicas...)
}

// restoreEachFromSnapshot has each replica in turn start empty, so that all the cell knows has been through a snapshot.
func (c *cell) restoreEachFromSnapshot() {
	for _, r := range c.replicas {
		kill(r)
		must(c.t, os.RemoveAll(r.data))
		r.start()
		c.settle()
		eventually(c.t, r.name+" has had a snapshot", func() bool {
			return bytes.Contains(got(os.ReadFile(r.log)).ok(c.t), []byte("installed a snapshot"))
		})
	}
}

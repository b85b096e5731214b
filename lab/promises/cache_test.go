//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
)

// fillCache repeats a read until the cache answers it.
func fillCache[T any](ctx context.Context, t *testing.T, c *bastion.Client, call func(context.Context, string) (T, error), path string) {
	t.Helper()
	eventually(t, path+" is cached", func() bool {
		before := c.Stats().Hits
		read(ctx, call, path)
		return c.Stats().Hits > before
	})
}

// The cache is filled under one master and emptied by the next.
func TestCachedAbsenceMetadataAndListings(t *testing.T) {
	eachLoss(t, roomy, func(ctx context.Context, t *testing.T, c *cell, how loss) {
		reader, writer := c.dial(), c.dial()
		got(writer.Write(ctx, "/dir/file", []byte("old"), bastion.Parents())).ok(t)
		for _, path := range []string{"/dir/file", "/dir/new", "/dir/new/deep/file", "/dir/lock", "/dir/file/below"} {
			read(ctx, reader.Stat, path)
		}
		fillCache(ctx, t, reader, reader.Stat, "/dir/file")
		fillCache(ctx, t, reader, reader.Stat, "/dir/new/deep/file")
		fillCache(ctx, t, reader, reader.List, "/dir")
		read(ctx, reader.List, "/dir/new").fails(t, bastion.ErrNotFound)
		how.begin(c, c.master())

		revision := got(writer.Write(ctx, "/dir/file", []byte("newer"))).ok(t)
		stat := read(ctx, reader.Stat, "/dir/file").ok(t)
		equal(t, "generation, size and checksum", fmt.Sprint(stat.Generation, stat.Size, stat.Checksum), fmt.Sprint(revision, 5, xxhash.Sum64String("newer")))

		// Names also come into being as a side effect of other changes.
		got(writer.Write(ctx, "/dir/new/deep/file", nil, bastion.Parents())).ok(t)
		read(ctx, reader.Stat, "/dir/new/deep/file").ok(t)
		equal(t, "Dir", read(ctx, reader.Stat, "/dir/new").ok(t).Dir, true)
		equal(t, "/dir/new", names(ctx, t, reader, "/dir/new"), "deep")
		equal(t, "/dir", names(ctx, t, reader, "/dir"), "file new")
		got(writer.Acquire(ctx, "/dir/lock", bastion.CreateIfAbsent())).ok(t)
		read(ctx, reader.Stat, "/dir/lock").ok(t)
		equal(t, "/dir", names(ctx, t, reader, "/dir"), "file lock new")

		got(writer.Commit(ctx, bastion.OpDelete("/dir/file"), bastion.OpWrite("/dir/file/below", nil, bastion.Parents()))).ok(t)
		read(ctx, reader.Stat, "/dir/file/below").ok(t)
		equal(t, "the first entry", read(ctx, reader.List, "/dir").ok(t).At(0), bastion.Entry{Name: "file", Dir: true})
	})
}

func names(ctx context.Context, t *testing.T, c *bastion.Client, dir string) string {
	t.Helper()
	return strings.Join(read(ctx, c.List, dir).ok(t).Names(), " ")
}

func TestDeposedMasterAnswersNothingStale(t *testing.T) {
	eachLoss(t, roomy, testDeposedMaster)
}

// It wakes with no replica to tell it that it has been replaced.
func TestDeposedMasterThatWakesAloneAnswersNothingStale(t *testing.T) {
	ctx := parallel(t)
	testDeposedMaster(ctx, t, startCell(t, cuttable), loss{
		begin: func(c *cell, p *process) {
			p.pause()
			c.net.isolate(p)
		},
		end: func(c *cell, p *process) {
			p.resume()
			time.Sleep(2 * time.Second)
			c.net.heal()
		},
	})
}

// A client that can reach only the old master must learn nothing old from it.
func testDeposedMaster(ctx context.Context, t *testing.T, c *cell, how loss) {
	old := c.master()
	loyal, writer := c.dialAt(old.addr, only(old)), c.dialAt(addrs(c.except(old)...))
	lock := got(writer.Acquire(ctx, "/dir/file", bastion.CreateIfAbsent())).ok(t)
	fillCache(ctx, t, loyal, loyal.Read, "/dir/file")
	fillCache(ctx, t, loyal, loyal.Stat, "/dir/absent")
	fillCache(ctx, t, loyal, loyal.List, "/dir")
	how.begin(c, old)
	must(t, lock.Release(ctx))
	got(writer.Commit(ctx, bastion.OpDelete("/dir/file"), bastion.OpCreate("/dir/absent", nil))).ok(t)
	must(t, refusesAll(ctx, loyal, "/dir/file", "/dir/absent", "/dir"))

	fetched := later(func() (bastion.File, error) { a := read(ctx, loyal.Fetch, "/dir/file"); return a.value, a.err })
	checked := later(func() (int, error) { return 0, check(ctx, loyal, lock.Sequencer()).err })
	time.Sleep(cacheLease) // for the questions to reach it
	how.end(c, old)
	(<-fetched).fails(t, bastion.ErrNotFound)
	(<-checked).fails(t, bastion.ErrStale)
	equal(t, "/dir", names(ctx, t, loyal, "/dir"), "absent")
}

// A write that waits for a silent cacher is in the log, but must not be seen by
// some while that cacher still serves what it replaces.
func TestWriteIsUnseenWhileACacheHoldsTheOld(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, roomy), newGate(t)
	silent, writer, witness := c.dial(g.option()), c.dial(), c.dial()
	for i, fault := range []func(){func() {}, func() { c.failOver(killed) }, func() { c.failOver(paused) }} {
		path := fmt.Sprint("/file", i)
		c.settle()
		fillCache(ctx, t, silent, silent.Read, path)
		g.shut()
		write := later(func() (uint64, error) { return writer.Write(ctx, path, nil) })
		verdict := later(func() (int, error) {
			for errors.Is(read(ctx, witness.Fetch, path).err, bastion.ErrNotFound) {
				time.Sleep(time.Millisecond)
			}
			return 0, refusesAll(ctx, silent, path, path, path)
		})
		fault()
		(<-verdict).ok(t)
		(<-write).ok(t)
		g.open()
		read(ctx, silent.Read, path).ok(t)
	}
}

// The reader's cache is too small for what it reads, and its watchers do not listen.
func TestTinyCacheAndSlowWatchers(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	reader, writer := c.dial(bastion.WithCacheSize(4<<10)), c.dial()
	closed := got(reader.Watch(ctx, "/file0")).ok(t)
	slow := follower{Watcher: got(reader.Watch(ctx, "/file0")).ok(t)}
	closed.Close()
	var last uint64
	for i := range 201 {
		if i == 100 {
			kill(c.master())
		}
		path, data := fmt.Sprint("/file", i%10), fmt.Sprintf("%1000d", i)
		last = got(writer.Write(ctx, path, []byte(data))).ok(t)
		equal(t, path, read(ctx, reader.Read, path).ok(t).Data, data)
	}
	got(slow.await(ctx, last)).ok(t)
}

// An operator shortens the leases. Those already granted still bind the cell.
func TestShorterLeasesDoNotCutOldOnesShort(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, roomy), newGate(t)
	restart := func(flags ...string) {
		kill(c.replicas...)
		for _, r := range c.replicas {
			r.args = append(r.args, flags...)
			r.start()
		}
	}
	restart("--cache-lease", "8s", "--session-lease", "16s")
	holder := c.dial(g.option())
	e := takeHoldings(ctx, t, holder, "/job")
	fillCache(ctx, t, holder, holder.Stat, "/file")
	promised := safeUntil(t, holder)
	g.shut()
	restart("--cache-lease", "500ms", "--session-lease", "3s", "--grace", "3s")
	got(c.dial().Write(ctx, "/file", nil)).ok(t)
	must(t, refusesAll(ctx, holder, "/file", "/file", "/file"))

	rival := c.dial()
	for time.Now().Before(promised) {
		must(t, e.intact(ctx, rival))
		time.Sleep(100 * time.Millisecond)
	}
}

//go:build linux

package promises

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

const (
	cachedFiles    = 300 // more than one revalidation asks after
	cachedFileSize = 4 << 10
)

func cachedPath(i int) string { return fmt.Sprint("/shelf/", i) }

// A meter counts the bytes that a client receives.
type meter struct {
	net.Conn
	received *atomic.Int64
}

func (m meter) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	m.received.Add(int64(n))
	return n, err
}

func (g *gate) metered(received *atomic.Int64) bastion.Option {
	return bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := g.dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return meter{conn, received}, nil
	})
}

// A cache that has gone unconfirmed keeps what did not change, and nothing else.
// What it keeps is invalidated afterwards like anything newly read.
func TestCacheSurvivesALapse(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cell){
		"alone": func(*cell) {},
		"failover": func(c *cell) {
			c.settle() // a cell of three cannot spare its master until the last one is proven again
			c.failOver(killed)
		},
		"restart": (*cell).restart,
	} {
		t.Run(name, func(t *testing.T) {
			ctx := parallel(t)
			// The session must outlast the lapse, however slow the machine.
			testLapse(ctx, t, startCell(t, setup{lease: waitLimit, grace: roomy.grace, size: 3}), fault)
		})
	}
}

func testLapse(ctx context.Context, t *testing.T, c *cell, fault func(*cell)) {
	var received atomic.Int64
	g, admin := newGate(t), c.dial()
	createCachedFiles(ctx, t, admin)
	alice := c.dial(c.principal("alice"), g.metered(&received))
	paths := []string{"/odd/written", "/odd/deleted", "/odd/reborn", "/odd/created", "/odd/fleeting", "/odd/never"}
	for i := range cachedFiles {
		paths = append(paths, cachedPath(i))
	}
	fillCacheWithAll(ctx, t, alice, append(paths, "/barred/by-acl", "/barred/by-list"))
	fillCache(ctx, t, alice, alice.List, "/odd")
	fillCache(ctx, t, alice, alice.List, "/barred")
	changed := follower{Watcher: got(alice.Watch(ctx, "/odd/written")).ok(t)}
	untouched := follower{Watcher: got(alice.Watch(ctx, cachedPath(0))).ok(t)}
	revoked := got(alice.Watch(ctx, "/barred/by-list")).ok(t)

	g.shut()
	g.cut()
	fault(c)
	// This outwaits the lease. Of the changes that follow, alice need never be told.
	got(admin.Write(ctx, "/odd/written", []byte("new"))).ok(t)
	makeSubtleChanges(ctx, t, admin)
	fault(c)
	received.Store(0)
	g.open()

	must(t, expectDenied("Read", read(ctx, alice.Read, "/barred/by-acl").err))
	must(t, expectDenied("Read", read(ctx, alice.Read, "/barred/by-list").err))
	must(t, expectDenied("List", read(ctx, alice.List, "/barred").err))
	must(t, (&revokee{watcher: revoked}).hearsNoMore(ctx))
	for _, path := range paths {
		agree(ctx, t, alice, admin, path)
	}
	equal(t, "/odd", names(ctx, t, alice, "/odd"), "created reborn written")
	got(changed.await(ctx, read(ctx, admin.Fetch, "/odd/written").ok(t).Generation)).ok(t)
	if n := received.Load(); n > cachedFiles*cachedFileSize/4 {
		t.Errorf("C8: %d bytes were sent to a client that had nearly all of them", n)
	}

	got(untouched.await(ctx, got(admin.Write(ctx, cachedPath(0), nil)).ok(t))).ok(t)
	rewriteAll(ctx, t, alice, admin, paths)
}

// The writes race with the revalidation, so some overtake its question and some its answer.
func TestWritesOvertakeRevalidation(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, setup{lease: waitLimit, grace: roomy.grace, size: 3}), newGate(t)
	admin, reader := c.dial(), c.dial(g.option())
	var paths []string
	for i := range 40 {
		paths = append(paths, cachedPath(i))
	}
	for round := range 6 {
		fillCacheWithAll(ctx, t, reader, paths)
		g.shut()
		got(admin.Write(ctx, paths[0], nil, bastion.Parents())).ok(t)
		time.AfterFunc(time.Duration(round)*2*time.Millisecond, g.open)
		rewriteAll(ctx, t, reader, admin, paths)
	}
}

func fillCacheWithAll(ctx context.Context, t *testing.T, c *bastion.Client, paths []string) {
	eventually(t, "all is cached", func() bool {
		before := c.Stats().Hits
		for _, path := range paths {
			read(ctx, c.Read, path)
		}
		return c.Stats().Hits == before+uint64(len(paths))
	})
}

func createCachedFiles(ctx context.Context, t *testing.T, admin *bastion.Client) {
	got(admin.SetACL(ctx, "/", bastion.ACL{Read: bastion.Everyone})).ok(t)
	for i := range cachedFiles {
		got(admin.Write(ctx, cachedPath(i), make([]byte, cachedFileSize), bastion.Parents())).ok(t)
	}
	ops := []bastion.Op{setList("alice")}
	for _, path := range []string{"/odd/written", "/odd/deleted", "/odd/reborn", "/barred/by-acl", "/barred/by-list"} {
		ops = append(ops, bastion.OpCreate(path, []byte("old"), bastion.Parents()))
	}
	listed := bastion.ACL{Read: "keepers"}
	got(admin.Commit(ctx, append(ops, bastion.OpSetACL("/barred", listed), bastion.OpSetACL("/barred/by-list", listed))...)).ok(t)
}

// makeSubtleChanges makes the changes that leave a name looking most as it did.
func makeSubtleChanges(ctx context.Context, t *testing.T, admin *bastion.Client) {
	for _, op := range []bastion.Op{
		bastion.OpDelete("/odd/deleted"),
		bastion.OpDelete("/odd/reborn"), bastion.OpCreate("/odd/reborn", []byte("old")),
		bastion.OpCreate("/odd/created", nil),
		bastion.OpCreate("/odd/fleeting", nil), bastion.OpDelete("/odd/fleeting"),
		bastion.OpSetACL("/barred/by-acl", bastion.ACL{}),
		setList("bob"),
	} {
		got(admin.Commit(ctx, op)).ok(t)
	}
}

// agree compares what a cacher says of a name, which nobody is changing, with what the master does.
func agree(ctx context.Context, t *testing.T, cacher, other *bastion.Client, path string) {
	t.Helper()
	have, want := read(ctx, cacher.Read, path), read(ctx, other.Fetch, path)
	equal(t, path, fmt.Sprint(have.value.Stat, have.err), fmt.Sprint(want.value.Stat, want.err))
	equal(t, path, have.value.Data, want.value.Data)
}

// rewriteAll writes each name, a little after the last, and reads it the moment that is acknowledged.
func rewriteAll(ctx context.Context, t *testing.T, cacher, writer *bastion.Client, paths []string) {
	var writes sync.WaitGroup
	for _, path := range paths {
		writes.Go(func() {
			generation, err := writer.Write(ctx, path, []byte(path))
			if f := read(ctx, cacher.Read, path); err != nil || f.value.Generation != generation {
				t.Errorf("P4: writing %s gave %d and error %v, and then a read %+v and error %v", path, generation, err, f.value.Stat, f.err)
			}
		})
		time.Sleep(300 * time.Microsecond)
	}
	writes.Wait()
}

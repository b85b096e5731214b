package bastion_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestFileLifecycle(t *testing.T) {
	ctx, c, dir := dial(t)
	path := dir + "/a/f"
	changed(t, bastion.ErrNotFound)(c.Write(ctx, path, nil))
	created := changed(t, nil)(c.Create(ctx, path, []byte("one"), bastion.Parents()))
	changed(t, bastion.ErrExists)(c.Create(ctx, path, nil))
	changed(t, bastion.ErrConflict)(c.Write(ctx, path, nil, bastion.IfGeneration(0)))
	written := changed(t, nil)(c.Write(ctx, path, []byte("two"), bastion.IfGeneration(created)))

	stat, err := c.Stat(ctx, path)
	is(t, err, nil)
	equal(t, stat, bastion.Stat{
		Instance: created, Generation: written, ACLGeneration: created, Checksum: xxhash.Sum64String("two"), Size: 3,
		Created: stat.Created, Modified: stat.Modified, Writer: "anonymous",
	})
	for _, at := range []bastion.Timestamp{stat.Created, stat.Modified} {
		equal(t, time.Since(at.Time()).Abs() < time.Hour, true)
	}
	f, err := c.Read(ctx, path) // the cached Stat must not pass for the contents
	is(t, err, nil)
	equal(t, f, bastion.File{Stat: stat, Data: "two"})

	is(t, errOf(c.Read(ctx, dir)), bastion.ErrIsDir)
	is(t, errOf(c.List(ctx, path)), bastion.ErrNotDir)
	changed(t, bastion.ErrIsDir)(c.Write(ctx, dir, nil))
	changed(t, bastion.ErrNotDir)(c.Write(ctx, path+"/below", nil, bastion.Parents()))
	changed(t, bastion.ErrNotEmpty)(c.Delete(ctx, dir+"/a"))
	changed(t, nil)(c.Commit(ctx, bastion.OpDelete(path), bastion.OpDelete(dir+"/a")))
	is(t, errOf(c.Fetch(ctx, path)), bastion.ErrNotFound)
}

func TestBadInputChangesNothing(t *testing.T) {
	ctx, c, dir := dial(t)
	full := make([]byte, bastion.MaxFileSize)
	changed(t, nil)(c.Write(ctx, dir+"/full", full))
	changed(t, bastion.ErrTooLarge)(c.Write(ctx, dir+"/over", append(full, 0)))
	changed(t, bastion.ErrTooLarge)(c.Commit(ctx, slices.Repeat([]bastion.Op{bastion.OpWrite(dir+"/many", full)}, 5)...))
	changed(t, bastion.ErrInvalid)(c.Commit(ctx))
	changed(t, bastion.ErrInvalid)(c.Commit(ctx, bastion.Op{}))
	changed(t, bastion.ErrInvalid)(c.Mkdir(ctx, dir+"/d", bastion.Ephemeral()))
	changed(t, bastion.ErrInvalid)(c.Delete(ctx, "/"))
	is(t, errOf(c.Acquire(ctx, dir, bastion.LockDelay(time.Hour))), bastion.ErrInvalid)

	l, err := c.List(ctx, dir)
	is(t, err, nil)
	equal(t, strings.Join(l.Names(), " "), "full")
	is(t, errOf(c.Stat(ctx, "/")), nil)
	// With those two cached, the first paths here are the names of cache entries.
	for _, path := range []string{dir + "/", "", "relative", "/a//b", "/a/../b", "/a\x00"} {
		is(t, errOf(c.Read(ctx, path)), bastion.ErrInvalid)
		is(t, errOf(c.List(ctx, path)), bastion.ErrInvalid)
		is(t, errOf(c.Watch(ctx, path)), bastion.ErrInvalid)
		changed(t, bastion.ErrInvalid)(c.Write(ctx, path, nil))
	}
}

func TestHandleIsBoundToOneInstance(t *testing.T) {
	ctx, c, dir := dial(t)
	changed(t, nil)(c.Write(ctx, dir+"/f", nil))
	h, err := c.Open(ctx, dir+"/f")
	is(t, err, nil)
	changed(t, nil)(h.Write(ctx, []byte("mine")))
	is(t, errOf(h.Read(ctx)), nil)

	changed(t, nil)(c.Commit(ctx, bastion.OpDelete(h.Path()), bastion.OpCreate(h.Path(), nil)))
	is(t, errOf(h.Read(ctx)), bastion.ErrGone)
	is(t, errOf(h.Stat(ctx)), bastion.ErrGone)
	is(t, errOf(h.TryAcquire(ctx)), bastion.ErrGone)
	changed(t, bastion.ErrGone)(h.Write(ctx, nil))
	changed(t, bastion.ErrGone)(h.Delete(ctx))
}

func TestListingInPages(t *testing.T) {
	ctx, c, dir := dial(t)
	var want []string
	for i := range 3000 { // three pages' worth
		want = append(want, fmt.Sprintf("%0200d", i))
	}
	for names := range slices.Chunk(want, 100) {
		var ops []bastion.Op
		for _, name := range names {
			ops = append(ops, bastion.OpCreate(dir+"/"+name, nil))
		}
		changed(t, nil)(c.Commit(ctx, ops...))
	}
	for range 2 { // the second time from the cached first page
		l, err := c.List(ctx, dir)
		is(t, err, nil)
		equal(t, slices.Equal(l.Names(), want), true)
	}
	var got []string
	for e, err := range c.Entries(ctx, dir) {
		is(t, err, nil)
		got = append(got, e.Name)
	}
	equal(t, slices.Equal(got, want), true)
}

// Far more calls than the client has lanes or the proxy takes at once.
func TestSharedBetweenGoroutines(t *testing.T) {
	ctx, c, dir := dial(t)
	var wg sync.WaitGroup
	for i := range 3000 {
		wg.Go(func() {
			path, value := fmt.Sprint(dir, "/", i), strconv.Itoa(i)
			_, writeErr := c.Create(ctx, path, []byte(value))
			if f, err := c.Read(ctx, path); writeErr != nil || err != nil || f.Data != value {
				t.Errorf("%s: wrote with error %v, then read %q, %v", path, writeErr, f.Data, err)
			}
		})
	}
	wg.Wait()
}

// A write waits only for sessions that have an interest in its name.
func TestFetchCachesNothingAndSoDelaysNoWriter(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, reader, writer := cell.Context(), cell.Dial(bastion.WithPrincipal("reader", false)), cell.Dial()
	interests := func() uint64 {
		usage, err := writer.Usage(ctx, "reader")
		is(t, err, nil)
		return usage[0].Interests
	}
	changed(t, nil)(writer.Write(ctx, "/file", nil))
	changed(t, nil)(writer.SetACL(ctx, "/", bastion.ACL{Read: bastion.Everyone}))
	changed(t, nil)(writer.SetACL(ctx, "/file", bastion.ACL{Read: bastion.Everyone}))
	for range 2 {
		is(t, errOf(reader.Fetch(ctx, "/file")), nil)
		is(t, errOf(reader.Fetch(ctx, "/absent")), bastion.ErrNotFound)
	}
	equal(t, reader.Stats().Hits, 0)
	equal(t, interests(), 0)

	is(t, errOf(reader.Read(ctx, "/file")), nil)
	equal(t, interests(), 1)
}

func TestAScannerReadsEveryKindOfNameWithNoInterest(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, reader, writer := cell.Context(), cell.Dial(bastion.WithPrincipal("reader", true)), cell.Dial()
	interests := func() uint64 {
		usage, err := writer.Usage(ctx, "reader")
		is(t, err, nil)
		return usage[0].Interests
	}
	changed(t, nil)(writer.Write(ctx, "/dir/file", []byte("old"), bastion.Parents()))
	for batch := range 30 { // three pages' worth
		var ops []bastion.Op
		for i := range 100 {
			ops = append(ops, bastion.OpCreate(fmt.Sprintf("/dir/%0200d", 100*batch+i), nil))
		}
		changed(t, nil)(writer.Commit(ctx, ops...))
	}
	for i := range 200 {
		is(t, errOf(reader.Read(ctx, fmt.Sprint("/absent", i))), bastion.ErrNotFound)
	}
	readAll := func(want string) {
		f, err := reader.Read(ctx, "/dir/file")
		is(t, err, nil)
		equal(t, f.Data, want)
		l, err := reader.List(ctx, "/dir")
		is(t, err, nil)
		equal(t, len(l.Names()), 3001)
	}
	st, err := reader.Stat(ctx, "/dir")
	is(t, err, nil)
	equal(t, st.Dir, true)
	is(t, errOf(reader.List(ctx, "/dir/file")), bastion.ErrNotDir)
	readAll("old")
	equal(t, interests(), 16)

	readAll("old")
	equal(t, interests(), 18)
	changed(t, nil)(writer.Write(ctx, "/dir/file", []byte("new")))
	readAll("new")
}

func TestSmallCacheEvictsAndStaysFresh(t *testing.T) {
	ctx, c, dir := dial(t, bastion.WithCacheSize(4000))
	_, writer, _ := dial(t)
	for round := range 3 {
		for i := range 20 {
			path, value := fmt.Sprint(dir, "/", i), strings.Repeat(strconv.Itoa(round), 1000)
			changed(t, nil)(writer.Write(ctx, path, []byte(value)))
			f, err := c.Read(ctx, path)
			is(t, err, nil)
			equal(t, f.Data, value)
		}
	}
	before := c.Stats().Hits
	for i := range 20 {
		is(t, errOf(c.Read(ctx, fmt.Sprint(dir, "/", i))), nil)
	}
	if hits := c.Stats().Hits - before; hits > 4 {
		t.Fatalf("%d files of 1000 bytes were kept in a cache of 4000", hits)
	}
}

func TestCloseEndsEverything(t *testing.T) {
	ctx, c, dir := dial(t)
	_, other, _ := dial(t)
	changed(t, nil)(c.Write(ctx, dir+"/e", nil, bastion.Ephemeral()))
	is(t, errOf(c.Read(ctx, dir+"/e")), nil)
	held, err := c.Acquire(ctx, dir, bastion.LockDelay(time.Minute))
	is(t, err, nil)
	w, err := c.Watch(ctx, dir+"/e")
	is(t, err, nil)

	is(t, c.Close(), nil)
	<-c.Done()
	for range w.Events() {
		continue
	}
	is(t, w.Err(), bastion.ErrClosed)
	is(t, held.Err(), bastion.ErrClosed)
	is(t, errOf(c.Read(ctx, dir+"/e")), bastion.ErrClosed)
	is(t, errOf(other.Read(ctx, dir+"/e")), bastion.ErrNotFound)
	is(t, errOf(other.TryAcquire(ctx, dir)), nil)
}

func TestDialWithNoCell(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	is(t, errOf(bastion.Dial(ctx, "no-port")), bastion.ErrInvalid)
	_, err := bastion.Dial(ctx, testcell.PortsFor(t).Addr(0))
	is(t, err, bastion.ErrUnavailable)
	is(t, err, context.DeadlineExceeded)
}

func TestCacheHitDoesNotAllocate(t *testing.T) {
	ctx, c, dir := dial(t)
	changed(t, nil)(c.Write(ctx, dir+"/f", []byte("contents")))
	for _, path := range []string{dir + "/f", dir + "/absent"} {
		// The count includes the cell's own goroutines, which on a busy machine can only add to it.
		fewest := math.Inf(1)
		for try := 0; try < 10 && fewest > 0; try++ {
			fewest = min(fewest, testing.AllocsPerRun(10_000, func() { _, _ = c.Read(ctx, path) }))
		}
		equal(t, fewest, 0)
	}
}

func BenchmarkCacheHit(b *testing.B) {
	ctx, c, dir := dial(b)
	path := dir + "/f"
	changed(b, nil)(c.Write(ctx, path, make([]byte, 1024)))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Read(ctx, path); err != nil {
			b.Fatal(err)
		}
	}
}

// Sessions share their timers, so one whose mutex is held must not keep the others from renewing.
func TestASessionThatIsHeldDelaysNoOtherAlarm(t *testing.T) {
	ctx, c, _ := dial(t)
	defer c.Freeze()()
	rung := make(chan struct{})
	go func() {
		c.RingAlarm()
		close(rung)
	}()
	select {
	case <-rung:
	case <-ctx.Done():
		t.Error("its alarm waited for it")
	}
}

//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
)

// An activity is what goes on as a fault strikes.
type activity struct {
	name string
	// prepare returns begin, which does not wait, and end, which waits and judges.
	prepare func(*trial) (begin, end func())
}

var (
	idle       = activity{"nothing else", func(*trial) (begin, end func()) { return func() {}, func() {} }}
	handovers  = activity{"handovers", prepareHandovers}
	flood      = activity{"a flood", prepareFlood}
	largeEnd   = activity{"a large session ends", prepareLargeEnd}
	largeGrant = activity{"a crowd is granted", prepareLargeGrant}

	activities = []activity{idle, handovers, flood, largeEnd, largeGrant}
)

// large returns how many claims a large session or lock has. It takes several log entries to deal with them.
func large() int {
	if *servingLong {
		return 8000
	}
	return 1200
}

// prepareHandovers asks for about two handovers a second. A fault may make any of them fail.
func prepareHandovers(tr *trial) (begin, end func()) {
	var stop func()
	return func() {
		stop = tr.inBackground(1, func(context.Context) {
			tr.command("handover", "--timeout", "2s")
			time.Sleep(rand.N(600 * time.Millisecond))
		})
	}, func() { stop() }
}

const flooder = "mallory"

// prepareFlood has another principal keep writing and fetching the largest files, through every server (P11).
func prepareFlood(tr *trial) (begin, end func()) {
	var clients []*bastion.Client
	for _, door := range tr.load.doors {
		clients = append(clients, tr.dialAt(door.addr, tr.credentials(flooder)))
	}
	var stop func()
	var written atomic.Int64
	full := make([]byte, bastion.MaxFileSize)
	work := func(ctx context.Context) {
		c, path := clients[rand.N(len(clients))], fmt.Sprint("/flood/", rand.N(32))
		if _, err := c.Write(ctx, path, full, bastion.Parents()); err == nil {
			written.Add(1)
		}
		if _, err := c.Fetch(ctx, path); err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return func() { stop = tr.inBackground(large()/50, work) }, func() {
		eventually(tr.t, "the flood has begun", func() bool { return written.Load() > 0 })
		stop()
		tr.t.Logf("the flood wrote %d MiB", written.Load()/4)
		for _, c := range clients {
			must(tr.t, c.Shutdown(within(tr.t, waitLimit)))
		}
	}
}

// each does n things, many at once.
func each(n int, do func(i int) error) error {
	var g errgroup.Group
	g.SetLimit(512)
	for i := range n {
		g.Go(func() error { return do(i) })
	}
	return g.Wait()
}

// prepareLargeEnd closes a session that has many locks and ephemeral files. Its end takes several
// steps, but must look like one to whoever checks its sequencers, and must leave nothing behind.
func prepareLargeEnd(tr *trial) (begin, end func()) {
	t, dir := tr.t, tr.newPath("/large")
	ctx, owner, successor := tr.load.ctx, tr.dial(), tr.dial()
	held := make([]bastion.Sequencer, large())
	got(owner.Mkdir(ctx, dir+"/alive", bastion.Parents())).ok(t)
	must(t, each(len(held), func(i int) error {
		lock, err := owner.Acquire(ctx, fmt.Sprint(dir, "/", i), bastion.CreateIfAbsent())
		if err != nil {
			return err
		}
		held[i] = lock.Sequencer()
		if i%16 == 0 {
			_, err = owner.Create(ctx, fmt.Sprint(dir, "/alive/", i), nil, bastion.Ephemeral())
		}
		return err
	}))
	var closed, observed <-chan answer[struct{}]
	return func() {
			ctx = within(t, waitLimit)
			observed = later(func() (struct{}, error) { return struct{}{}, observeEnd(ctx, successor, held, dir+"/alive") })
			closed = later(func() (struct{}, error) { return struct{}{}, owner.Shutdown(ctx) })
		}, func() {
			(<-closed).ok(t)
			(<-observed).ok(t)
			must(t, each(len(held), func(i int) error {
				lock, err := successor.TryAcquire(ctx, held[i].Path)
				if err != nil || lock.Sequencer().Number <= held[i].Number {
					return errors.Join(fmt.Errorf("P3: after the close, no higher grant follows %v", held[i]), err)
				}
				return nil
			}))
			must(t, successor.Shutdown(ctx))
		}
}

// observeEnd waits until the newest sequencer is stale. From then on all must be, and the files must have gone.
func observeEnd(ctx context.Context, c *bastion.Client, held []bastion.Sequencer, files string) error {
	for check(ctx, c, held[len(held)-1]).err == nil {
		time.Sleep(time.Millisecond)
	}
	for i := 0; i < len(held); i += len(held) / 20 {
		if err := check(ctx, c, held[i]).err; !errors.Is(err, bastion.ErrStale) {
			return fmt.Errorf("P3: a session has begun to end, but a check of %v gave error %v", held[i], err)
		}
	}
	if left := read(ctx, c.List, files); left.err != nil || left.value.Len() > 0 {
		return fmt.Errorf("a session's sequencers are stale, but %d of its files are left, with error %v", left.value.Len(), left.err)
	}
	return nil
}

// prepareLargeGrant releases a lock for which a crowd of shared claims is waiting. All must be granted, each with
// a number of its own. An exclusive claim that is made once they have been must wait until the last has gone.
func prepareLargeGrant(tr *trial) (begin, end func()) {
	const claimsOfASession = 400
	t, ctx, path, holder := tr.t, tr.load.ctx, tr.newPath("/crowd"), tr.dial()
	first := got(holder.Acquire(ctx, path, bastion.CreateIfAbsent())).ok(t)
	var sessions []*bastion.Client
	var grants []<-chan answer[*bastion.Lock]
	for i := range large() / claimsOfASession {
		c := tr.dialAt(tr.load.doors[i%len(tr.load.doors)].addr)
		sessions = append(sessions, c)
		for range claimsOfASession {
			grants = append(grants, later(func() (*bastion.Lock, error) { return c.Acquire(ctx, path, bastion.Shared()) }))
		}
	}
	awaitClaims(ctx, t, holder, path, 1, len(grants))
	var released <-chan answer[struct{}]
	return func() {
			released = later(func() (struct{}, error) { return struct{}{}, first.Release(ctx) })
		}, func() {
			(<-released).ok(t)
			numbers := map[uint64]bool{}
			for _, grant := range grants {
				if len(grant) == 0 {
					eventually(t, "the whole crowd has been granted", func() bool { return len(grant) > 0 })
				}
				s := (<-grant).ok(t).Sequencer()
				if s.Number <= first.Sequencer().Number || numbers[s.Number] {
					t.Fatalf("P3: %v is a repeat, or not above %v", s, first.Sequencer())
				}
				numbers[s.Number] = true
			}
			for _, c := range sessions {
				got(holder.TryAcquire(ctx, path)).fails(t, bastion.ErrBusy)
				must(t, c.Shutdown(within(t, waitLimit)))
			}
			got(holder.TryAcquire(ctx, path)).ok(t)
			must(t, holder.Shutdown(within(t, waitLimit)))
		}
}

package fleet

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/driver"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

const (
	// sessionsPerProxy is about what a real proxy holds, with room to spare.
	sessionsPerProxy = 15_000
	interests        = 12
	// stuckAfter is how long the opening of sessions may make no progress.
	stuckAfter = time.Minute
)

// cached is what each of Tallowmere's workers caches, but for one leader's address.
var cached = []struct {
	fileset string
	count   int
	zipf    float64
}{{"configs", 5, 1.1}, {"addresses", 6, 0.9}, {"leaders", 1, 0.8}}

// A sessionSet is all the sessions on shared connections.
type sessionSet struct {
	proxies []*simulatedProxy
	running sync.WaitGroup
}

// draw gives each of n sessions its interests.
func draw(w *workload.Workload, n int) (names []string, sessions []session) {
	sessions, first := make([]session, n), 0
	for _, c := range cached {
		paths := driver.Paths(w, local.Root, c.fileset)
		law, dice := workload.NewDistribution(len(paths), c.zipf, 0), w.Rand("interests "+c.fileset)
		for i := range sessions {
			for j, item := range law.Distinct(dice, c.count) {
				sessions[i].interests[first+j] = int32(len(names) + item)
			}
		}
		names, first = append(names, paths...), first+c.count
	}
	return names, sessions
}

// start begins to open n sessions, which live until ctx ends.
func (c *sessionSet) start(ctx context.Context, cell bastion.Status, w *workload.Workload, n int) {
	var replicas []*pb.Address
	for _, r := range cell.Replicas {
		replicas = append(replicas, &pb.Address{Name: r.Name, Addr: r.Addr})
	}
	names, sessions := draw(w, n)
	for i, count := 0, (n+sessionsPerProxy-1)/sessionsPerProxy; i < count; i++ {
		s := newSimulatedProxy(cell.Cell, names, sessions[i*n/count:(i+1)*n/count])
		c.proxies = append(c.proxies, s)
		c.running.Go(func() { s.run(ctx, replicas) })
	}
}

// awaitWarm waits until n sessions have all their interests.
func (c *sessionSet) awaitWarm(ctx context.Context, n int, report func(string, ...any)) error {
	const poll, reportEvery = 100 * time.Millisecond, 100
	progressed, warm := time.Now(), 0
	for polls := 1; clock.Sleep(ctx, poll); polls++ {
		now := c.count()
		switch {
		case now.err != nil || now.warm == n:
			return now.err
		case now.warm > warm:
			progressed, warm = time.Now(), now.warm
		case time.Since(progressed) > stuckAfter:
			return errors.New("the cell has stopped opening sessions: run again with --keep, and read the logs")
		}
		if polls%reportEvery == 0 {
			report("%d sessions are open", warm)
		}
	}
	return context.Cause(ctx)
}

// count sums the stand-ins' censuses.
func (c *sessionSet) count() sessionStats {
	sum := sessionStats{bytes: map[string]int{}}
	for _, s := range c.proxies {
		s.mu.Lock()
		sum.master, sum.err = cmp.Or(sum.master, s.sessionStats.master), cmp.Or(sum.err, s.sessionStats.err)
		sum.warm += s.sessionStats.warm
		sum.renewals += s.sessionStats.renewals
		sum.lapses += s.sessionStats.lapses
		sum.revalidations += s.sessionStats.revalidations
		sum.invalidations += s.sessionStats.invalidations
		for replica, n := range s.sessionStats.bytes {
			sum.bytes[replica] += n
		}
		s.mu.Unlock()
	}
	return sum
}

// countLost counts the sessions that have been lost. It also brings the count of lapses up to date.
func (c *sessionSet) countLost() (lost int) {
	for _, s := range c.proxies {
		s.mu.Lock()
		now := clock.Now()
		for i := range s.sessions {
			sess := &s.sessions[i]
			if s.age(now, sess); sess.lost {
				lost++
			}
		}
		s.mu.Unlock()
	}
	return lost
}

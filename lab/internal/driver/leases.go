package driver

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/prefetch"
	"github.com/tallowmere/bastion/lab/internal/history"
)

const (
	// leaseTick is how late a lease may be looked at. A shorter lapse may go unseen.
	leaseTick = 10 * time.Millisecond
	// lookAgain is the wait for a renewal that is overdue.
	lookAgain = 250 * time.Millisecond
)

// A leaseWatch looks at each session's lease once for each renewal: at the moment
// when its cache lease would run out, had that renewal not come.
type leaseWatch struct {
	mu      sync.Mutex
	joining []watchedLease
}

type watchedLease struct {
	session *session
	lookAt  history.Time
	lapsed  bool // at the last look
}

// add has a session watched until it leaves.
func (w *leaseWatch) add(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.joining = append(w.joining, watchedLease{session: s})
}

func (w *leaseWatch) takeJoining() (joining []watchedLease) {
	w.mu.Lock()
	defer w.mu.Unlock()
	joining, w.joining = w.joining, nil
	return joining
}

// watchLeases notes every session's lease, counts lapses, and replaces the sessions that have expired.
func (sh *Shard) watchLeases(ctx context.Context) {
	byTick := map[int][]watchedLease{} // those to look at, once that leaseTick has begun
	var spare [][]watchedLease         // the memory of past ticks
	start := history.Now()
	for next := 0; sleepUntil(ctx, start.Add(time.Duration(next)*leaseTick)); next++ {
		lookLater := func(l watchedLease) {
			tick := max(int(l.lookAt.Sub(start)/leaseTick), next) + 1
			leases, isBegun := byTick[tick]
			if !isBegun && len(spare) > 0 {
				leases, spare = spare[len(spare)-1], spare[:len(spare)-1]
			}
			byTick[tick] = append(leases, l)
		}
		for due := range slices.Chunk(append(byTick[next], sh.leases.takeJoining()...), prefetch.Batch) {
			due = passOverRenewed(due, lookLater)
			prefetchLeases(due)
			for _, l := range due {
				if l.session.stay.Err() == nil {
					sh.lookAtLease(ctx, &l)
					lookLater(l)
				}
			}
		}
		if past, wasUsed := byTick[next]; wasUsed {
			clear(past)
			spare = append(spare, past[:0])
			delete(byTick, next)
		}
	}
}

// passOverRenewed returns the leases that need a look. A packed session that is sure of its hits has one that does not.
func passOverRenewed(leases []watchedLease, lookLater func(watchedLease)) (rest []watchedLease) {
	for _, l := range leases {
		l.session.prefetchHead()
	}
	now, rest := history.Now(), leases[:0]
	for _, l := range leases {
		if until := history.Time(l.session.hitsUntil.Load()); now < until {
			lookLater(watchedLease{session: l.session, lookAt: until})
		} else {
			rest = append(rest, l)
		}
	}
	return rest
}

func prefetchLeases(leases []watchedLease) {
	for _, l := range leases {
		prefetch.Object(l.session)
	}
	for _, l := range leases {
		l.session.prefetchClient()
		prefetch.RegionOf(l.session.stay).Fetch()
	}
	for _, l := range leases {
		if c := l.session.prefetcher; c != nil {
			c.Prefetch()
		}
	}
}

func (sh *Shard) lookAtLease(ctx context.Context, l *watchedLease) {
	s, timeouts := l.session, l.session.group.timeouts
	left := s.noteLease()
	now := history.Now()
	if left == 0 && s.conn.Err() != nil && s.group.takeIfLive(s) {
		sh.background.Go(func() { s.retire(sh.working) })
		sh.replace(ctx, s, now)
	}
	if timeouts.Cache == 0 {
		l.lookAt = now.Add(time.Second)
		return
	}
	cacheLeft := timeouts.CacheLeft(left)
	lapsed := cacheLeft <= 0
	if lapsed && !l.lapsed && s.awakeSince(now.Add(-timeouts.Cache)) {
		sh.meter.lapse(now)
	}
	l.lapsed = lapsed
	l.lookAt = now.Add(min(cacheLeft, 2*timeouts.Renewal))
	if lapsed {
		l.lookAt = now.Add(lookAgain)
	}
}

// Settle lets a large shard get over its login, which may have filled the machine.
// It waits, but not for long, until it has seen no lapse for a cache lease.
func (sh *Shard) Settle(ctx context.Context) {
	const large, sample, patience = 2000, 200, 30 * time.Second
	// The run can now use the pages that logging in took. This also teaches Go
	// how large a new stack should be, or each KeepAlive would have to grow one.
	sessions, lease := liveSessions(sh.groups), sh.System.Timeouts(0).Cache
	if len(sessions) >= large && sh.System.Traits().Packed {
		sh.collector.prepare(float64(sh.Shard) / float64(sh.Shards))
	} else {
		runtime.GC()
	}
	if len(sessions) < large {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for calmSince := history.Now(); history.Now().Sub(calmSince) < lease && sleep(ctx, lookAgain); {
		for range sample {
			if s := sessions[rand.N(len(sessions))]; s.group.timeouts.CacheLeft(s.noteLease()) <= 0 {
				calmSince = history.Now()
			}
		}
	}
}

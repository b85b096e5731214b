package driver

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// startFleet opens the first session of every slot, and then fills their caches. Each campaigns as soon as
// it can: if all waited for the warm-up, that would begin with news for every watcher of every leader.
func (sh *Shard) startFleet(ctx context.Context) error {
	due := history.Now()
	var opened []*session
	for _, g := range sh.groups {
		sessions := make([]*session, len(g.slots))
		if err := sh.inParallel(ctx, len(sessions), func(ctx context.Context, i int) (err error) {
			sessions[i], err = sh.open(ctx, g, g.slots[i], 0)
			return err
		}); err != nil {
			return while("opening sessions", err)
		}
		opened = append(opened, sessions...)
	}
	current := make([]history.Time, len(opened))
	if err := sh.inParallel(ctx, len(opened), func(ctx context.Context, i int) error {
		if err := opened[i].subscribe(ctx); err != nil {
			return err
		}
		opened[i].begin()
		err := opened[i].readUnwatched(ctx)
		current[i] = history.Now()
		return err
	}); err != nil {
		return while("reading and watching the working sets", err)
	}
	sh.meter.update(func(p *figures.Part) { p.FirstCurrent = current })
	sh.reportBatch(figures.Batch{Occurrence: figures.FirstStart, Sessions: len(opened), Due: due, Current: history.Now()})
	return nil
}

// readUnwatched reads the working sets that subscribe has not brought.
func (s *session) readUnwatched(ctx context.Context) error {
	for _, stream := range s.group.streams {
		if !stream.cached() || stream.Watch {
			continue
		}
		items := s.workingSet(stream)
		for i := range items {
			s.noteCached(items[i].path)
			if _, err := s.read(ctx, stream.target(items[i].path)); err != nil {
				return err
			}
		}
	}
	return nil
}

// startBatch replaces the victims of the nth occurrence, all at once, and times that.
func (sh *Shard) startBatch(ctx context.Context, n int, victims []*session, at history.Time) {
	if at >= sh.end || len(victims) == 0 || !sleepUntil(ctx, at) {
		return
	}
	current := make([]history.Time, len(victims))
	var starting sync.WaitGroup
	for i, old := range victims {
		// Each begins as soon as the driver has a thread for it, whatever the cell does. In one queue for
		// threads, thousands would find their dials late, as clients on their own machines would not, and dial again.
		hasBegun := make(chan struct{})
		starting.Go(func() {
			runtime.Gosched()
			close(hasBegun)
			current[i] = sh.restart(ctx, old, at)
		})
		<-hasBegun
	}
	starting.Wait()
	sh.reportBatch(figures.Batch{Occurrence: n, Sessions: len(current), Due: at, Current: slices.Max(current)})
}

// restart returns when a session's successor was current, or Never. That takes arrivals while it fills its cache.
func (sh *Shard) restart(ctx context.Context, old *session, at history.Time) history.Time {
	s := sh.succeed(ctx, old, at)
	if s == nil {
		return history.Never
	}
	s.busy.Add(1)
	defer s.busy.Done()
	s.begin()
	if err := s.readUnwatched(s.ctx); err != nil && !s.failureExpected() {
		sh.meter.problem("reading a working set", err)
		return history.Never
	}
	return history.Now()
}

func (sh *Shard) reportBatch(b figures.Batch) {
	sh.meter.update(func(p *figures.Part) { p.Batches = append(p.Batches, b) })
}

// replace gives a session's slot to a new one.
func (sh *Shard) replace(ctx context.Context, old *session, at history.Time) {
	sh.background.Go(func() {
		if s := sh.succeed(ctx, old, at); s != nil {
			s.begin()
		}
	})
}

// succeed opens a session, with its watches, in another's slot. It tries from
// some time on, and returns nil if ctx or the run ends first.
func (sh *Shard) succeed(ctx context.Context, old *session, at history.Time) *session {
	g, slot, turn := old.group, old.slot, old.turn
	for ; at < sh.end && sleepUntil(ctx, at); at = history.Now().Add(time.Second) {
		turn++
		s, err := sh.open(sh.working, g, slot, turn)
		if err == nil {
			if err = s.subscribe(s.ctx); err == nil {
				return s
			}
			s.retire(sh.working)
		}
		sh.meter.problem("opening a session", err)
	}
	return nil
}

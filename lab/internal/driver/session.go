package driver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/prefetch"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A sessionHead is all of a session that a hit needs.
type sessionHead struct {
	*client
	working []workingItem  // the working sets of all streams
	busy    sync.WaitGroup // its operations, its locks and its campaign

	hitsUntil atomic.Int64 // see system.PackedSession; zero for any other

	prefetcher system.Prefetcher // conn, if it is one
	connMemory prefetch.Region
}

// A session is one of the workload's clients.
type session struct {
	sessionHead

	shard *Shard
	group *group
	slot  int
	turn  int // how many had the slot before it
	place int // in group.live, and guarded with it
	gate  *gate

	ephemeral string
	watches   []*watch
	listed    *recordedListing // it is used only within the steps of a packed session

	// ctx is that of its operations. It ends if the session crashes.
	ctx    context.Context
	cancel context.CancelFunc
	// stay ends when it should give up its locks and its campaign.
	stay  context.Context
	leave context.CancelFunc

	watching sync.WaitGroup
	silenced atomic.Bool  // ever
	woke     atomic.Int64 // the history.Time at which its last silence ended; Never while one lasts

	mu        sync.Mutex
	cached    map[string]struct{} // all it has read but its watched names, if it may be silenced
	forgotten bool                // it hears no more events
}

// open opens a session in a slot, with its ephemeral file. It is not yet
// watching, campaigning or live.
func (sh *Shard) open(ctx context.Context, g *group, slot, turn int) (*session, error) {
	s := &session{shard: sh, group: g, slot: slot, turn: turn, gate: newGate(sh.network.dial)}
	var err error
	zone := cmp.Or(sh.Zone, sh.w.ZoneOfSession(g.Group, slot))
	if s.client, err = sh.dial(ctx, s.gate.dial, system.Terms{Lease: g.Lease.Duration, Grace: g.Grace.Duration, Herd: g.Herd, Principal: g.Principal, Zone: zone}); err != nil {
		return nil, err
	}
	s.prefetcher, _ = s.conn.(system.Prefetcher)
	s.connMemory = prefetch.RegionOf(s.conn)
	sh.cache.add(s.conn)
	s.ctx, s.cancel = context.WithCancel(sh.working)
	s.stay, s.leave = context.WithCancel(sh.working) // as a child of ctx it would take a map and a channel
	r := sh.w.Rand("session "+g.name, slot, turn)
	s.working = make([]workingItem, 0, g.workingItems)
	for _, stream := range g.streams {
		for _, item := range stream.distribution.Distinct(r, stream.WorkingSet) {
			s.working = append(s.working, workingItem{path: stream.paths.at(item), item: item})
		}
	}
	if e := g.Ephemeral; e != nil {
		s.ephemeral = fmt.Sprintf("%s/%d.%d", sh.layout.groupDirs[g.name][slot%e.Dirs], slot, turn)
		if _, err := s.write(ctx, history.Change{Path: s.ephemeral, Ephemeral: true}, e.Size.Draw(r), ""); err != nil {
			s.retire(ctx)
			return nil, err
		}
	}
	return s, nil
}

func (s *session) workingSet(of *stream) []workingItem {
	return s.working[of.firstWorking:][:of.workingItems()]
}

// begin sets the session campaigning, and has arrivals sent to it.
func (s *session) begin() {
	if s.group.Elect != nil {
		s.busy.Go(s.campaign)
	}
	if packed, ok := s.conn.(system.PackedSession); ok {
		packed.DeferHits(&s.hitsUntil, s)
	}
	s.group.add(s)
	s.shard.leases.add(s)
}

// noteCached notes what the cache may hold from now on.
func (s *session) noteCached(path string) {
	if !s.group.silenceable {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cached == nil {
		s.cached = map[string]struct{}{}
	}
	s.cached[path] = struct{}{}
}

// failureExpected reports whether the session's failures are of our own making.
func (s *session) failureExpected() bool {
	return s.predatesOutage() || s.silenced.Load() && (s.conn.Err() != nil || s.gate.isShut.Load())
}

// awakeSince reports whether the session has not been silent since a time.
func (s *session) awakeSince(t history.Time) bool { return history.Time(s.woke.Load()) < t }

// problem notes the failure of something that is not timed.
func (s *session) problem(doing string, err error) {
	if err != nil && !s.failureExpected() {
		s.meter.problem(doing, err)
	}
}

// retire lets the session finish what it is doing, and closes it.
func (s *session) retire(ctx context.Context) { s.retireAsOf(ctx, history.Now()) }

// retireAsOf is retire for a session whose watchers answer for every change until a given time.
func (s *session) retireAsOf(ctx context.Context, left history.Time) {
	s.leave()
	s.busy.Wait()
	s.close(ctx)
	s.forget(left)
}

// forget lets go of a session that is over.
func (s *session) forget(left history.Time) {
	s.mu.Lock()
	s.forgotten = true
	s.mu.Unlock()
	s.cancel()
	s.leave()
	s.busy.Wait()
	s.watching.Wait()
	s.settleHits()
	s.cache.remove(s.conn)
	s.reportWatches(left)
}

// silence shuts the session's gate for d, which may be for ever.
func (s *session) silence(d time.Duration) figures.Silence {
	timeouts := s.group.timeouts
	s.silenced.Store(true)
	if d >= timeouts.Lease-timeouts.Renewal {
		s.mayExpire.Store(true)
	}
	s.noteLease()
	s.woke.Store(int64(history.Never))
	s.gate.shut()
	if packed, ok := s.conn.(system.PackedSession); ok {
		packed.Silence()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	cached := slices.Collect(maps.Keys(s.cached))
	for _, w := range s.watches {
		cached = append(cached, w.path)
	}
	return figures.Silence{Session: s.id, From: history.Now(), Until: history.Never, Timeouts: timeouts, Cached: cached}
}

func (s *session) report(silence figures.Silence) {
	s.meter.update(func(p *figures.Part) { p.Silences = append(p.Silences, silence) })
}

// freeze silences the session for d, and then makes it live again.
func (s *session) freeze(d time.Duration) {
	silence := s.silence(d)
	s.shard.background.Go(func() {
		sleepUntil(s.ctx, silence.From.Add(d))
		s.noteLease() // one that it should no longer claim would show as two holders
		silence.Until = history.Now()
		s.woke.Store(int64(silence.Until))
		if packed, ok := s.conn.(system.PackedSession); ok {
			packed.Wake()
		}
		s.gate.open()
		s.report(silence)
		s.group.add(s)
	})
}

// crash silences sessions for good, all before any is cleared away. Their
// connections stay open, as those of a machine that has lost power do.
func crash(sessions ...*session) {
	silences := make([]figures.Silence, len(sessions))
	for i, s := range sessions {
		silences[i] = s.silence(time.Duration(history.Never))
	}
	for i, s := range sessions {
		s.clearAway(silences[i])
	}
}

func (s *session) clearAway(silence figures.Silence) {
	s.report(silence)
	s.shard.keepCrashed(s.gate)
	s.shard.background.Go(func() {
		s.conn.Abandon()
		s.recorder.Session(history.Session{ID: s.id, SafeUntil: history.Time(s.safeUntil.Load()), Closed: history.Never})
		s.forget(silence.From)
	})
}

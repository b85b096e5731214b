package driver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// openScripted opens the one session of a workload that has one file in its working set.
func openScripted(t *testing.T) *session {
	t.Helper()
	const text = "duration: 1s\nfilesets: {f: {count: 1}}\ngroups: {g: {sessions: 1, ops: [{op: read, on: f, rate: 1, working_set: 1}]}}"
	sh, err := NewShard(Config{Workload: []byte(text), Scale: 1, System: scriptedCell{}, Root: "/lab", Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	sh.meter.begin, sh.meter.end = history.Now(), history.Never
	s, err := sh.open(t.Context(), sh.groups[0], 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

type scriptedCache struct {
	system.Session
	holds system.File
}

func (c *scriptedCache) Read(context.Context, string) (system.File, error) { return c.holds, nil }
func (c *scriptedCache) Stats() system.Stats                               { return system.Stats{} }

func TestOneWrongHitAmongRightOnesIsCaught(t *testing.T) {
	first, second := system.File{Version: 1, Data: "first"}, system.File{Version: 2, Data: "second"}
	for want, hits := range map[check.Kind][]system.File{
		"":              {second, second, second},
		check.StaleRead: {first, second, second},
		check.Phantom:   {second, {Version: 2, Data: "sec0nd"}, second},
	} {
		s, cache := openScripted(t), new(scriptedCache)
		s.conn = cache
		write := func(f system.File) {
			now := history.Now()
			s.recorder.Change(history.Change{Path: s.working[0].path, Start: now, End: now, Revision: f.Version, Sum: history.SumString(f.Data)})
			time.Sleep(time.Millisecond)
		}
		read := func(files ...system.File) {
			for _, cache.holds = range files {
				s.hit(arrival{stream: s.group.streams[0], working: &s.working[0]}, history.Now())
			}
		}
		write(first)
		read(first, first)
		write(second)
		read(hits...)
		s.forget(history.Now())
		report := check.Histories([]*history.History{s.recorder.History()}, 0, check.Allowances{})
		if report.Checked != 7 || report.Total() != min(len(want), 1) || report.Violations[want] != report.Total() {
			t.Errorf("hits %v: %+v, want 7 answers checked, and %q", hits, report, want)
		}
	}
}

// A scriptedLease is renewed when the test says so.
type scriptedLease struct {
	system.Session
	renewed atomic.Int64
}

func (l *scriptedLease) SafeFor() time.Duration {
	return history.Time(l.renewed.Load()).Add(clock.LessDrift(bastion.DefaultSessionLease)).Sub(history.Now())
}

func TestEachLapseOfALiveSessionCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openScripted(t)
		lease := &scriptedLease{Session: s.conn}
		lease.renewed.Store(int64(history.Now()))
		s.conn = lease
		s.begin()
		go s.shard.watchLeases(t.Context())
		renewAfter := func(d time.Duration, want int) {
			t.Helper()
			time.Sleep(d)
			lease.renewed.Store(int64(history.Now()))
			s.meter.update(func(p *figures.Part) {
				if p.CachesLapsed != want {
					t.Errorf("after %v without a renewal: %d lapses, want %d", d, p.CachesLapsed, want)
				}
			})
		}
		renewAfter(2*time.Second, 0)
		renewAfter(2250*time.Millisecond, 0)
		renewAfter(2350*time.Millisecond, 1)
		renewAfter(2*time.Second, 1)
		renewAfter(8*time.Second, 2)
		renewAfter(2*time.Second, 2)
		s.group.takeIfLive(s)
		s.freeze(4 * time.Second)
		renewAfter(5*time.Second, 2)
		renewAfter(3*time.Second, 3)
	})
}

func TestALostZoneLeavesEveryLockSomeCandidates(t *testing.T) {
	const text = "duration: 9s\nlocksets: {l: {count: 100}}\ngroups: {g: {sessions: 300, elect: {on: l}}}\nevents: [{do: lose_zone}]"
	sh, err := NewShard(Config{Workload: []byte(text), Scale: 1, System: scriptedCell{}, Root: "/lab", Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	for slot := range 300 {
		sh.groups[0].add(&session{slot: slot})
	}
	o, struck := sh.w.Schedule()[0], map[int]bool{}
	victims := sh.victims(sh.shuffleSlots(0, o)[0], o)
	for _, s := range victims {
		struck[s.slot%100] = true
	}
	if len(victims) != 100 || len(struck) != 100 {
		t.Errorf("%d candidates of %d locks were lost, want one of each of 100", len(victims), len(struck))
	}
}

// A stuckCache has one name, and never gets another.
type stuckCache struct {
	scriptedCache
	has string
}

func (c *stuckCache) Read(ctx context.Context, path string) (system.File, error) {
	if path != c.has {
		<-ctx.Done()
		return system.File{}, ctx.Err()
	}
	return system.File{Version: 1}, nil
}

func TestHitsGoOnBehindManyMisses(t *testing.T) {
	s := openScripted(t)
	s.conn = &stuckCache{scriptedCache{Session: s.conn}, s.working[0].path}
	s.begin()
	sh, cached := s.shard, s.group.streams[0]
	cold := &stream{Stream: &workload.Stream{Op: workload.Read}, distribution: cached.distribution, paths: pathSet{dirs: []string{"/cold"}}}
	due := func(n float64, of *stream) source {
		return source{newPoisson(sh.w.Rand(""), n, history.Now().Add(-time.Second), history.Now()), s.group, of, nil}
	}
	reads := sh.readLane([]source{due(2*maxHeld, cold)}, newPool(sh.perform), 1)
	defer sh.giveUp()
	for range maxHeld {
		reads.handOn()
	}
	reads.sources = []source{due(maxBatch, cached)}
	if reads.handOn(); sh.Progress().Reads == 0 {
		t.Errorf("no hit was done behind %d misses", reads.sink.holding())
	}
}

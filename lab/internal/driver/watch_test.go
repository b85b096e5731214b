package driver_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/driver"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A laggingPeer is a peer with one file, whose caches hear of its second version
// only some time after they loaded the first.
type laggingPeer struct {
	system.System
	lag     time.Duration
	fetches atomic.Int64
}

func (*laggingPeer) Timeouts(time.Duration) system.Timeouts { return system.Timeouts{} }

func (*laggingPeer) Traits() system.Traits {
	return system.Traits{Peer: true, Allowances: check.Allowances{LaggingReads: true}}
}

func (l *laggingPeer) Dial(context.Context, []string, system.Dialer, system.Terms) (system.Session, error) {
	life := peer.NewLifetime()
	cache := peer.NewCache(life, func(_ context.Context, _ peer.Name, feed peer.Feed) (peer.State, error) {
		first := peer.State{File: system.File{Version: 1}}
		feed.Set(first)
		time.AfterFunc(l.lag, func() { feed.Set(peer.State{File: system.File{Version: 2}}) })
		return first, nil
	})
	return laggingSession{Lifetime: life, Cache: cache, of: l}, nil
}

type laggingSession struct {
	*peer.Lifetime
	*peer.Cache
	unused
	of *laggingPeer
}

// unused is one level deeper than the methods that are there, so that they win.
type unused struct{ system.Session }

func (s laggingSession) Fetch(context.Context, string) (system.File, error) {
	s.of.fetches.Add(1)
	return system.File{Version: 2}, nil
}

func (laggingSession) Write(context.Context, string, []byte, system.Write) (uint64, error) {
	return 2, nil
}

func (laggingSession) Close(context.Context) error { return nil }
func (s laggingSession) Abandon()                  { s.End(bastion.ErrClosed) }

const watchedWorkload = `
name: watched
duration: 1s
filesets:
  routing: {count: 1, size: {fixed: 16}}
groups:
  watchers: {sessions: 10, ops: [{op: read, on: routing, rate: 0.001, working_set: 1, watch: true}]}
events:
  - {at: 0.5s, do: publish, on: routing, item: 0}
`

func TestAWatcherWhoseCacheLagsHasItsTimeToCatchUp(t *testing.T) {
	for lag, want := range map[time.Duration]uint64{10 * time.Second: 2, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			sys := &laggingPeer{lag: lag}
			sh, err := driver.NewShard(driver.Config{Workload: []byte(watchedWorkload), Scale: 1, System: sys, Shards: 1})
			if err != nil {
				t.Fatal(err)
			}
			defer sh.Close()
			opening := sh.Open(t.Context())
			part, err := sh.Run(t.Context(), history.Now())
			if err := errors.Join(opening, err); err != nil || len(part.Watchers) != 10 {
				t.Fatalf("%v, %+v", err, part)
			}
			for _, w := range part.Watchers {
				if last := w.Sightings[len(w.Sightings)-1]; last.Version != want {
					t.Errorf("with a lag of %v a watcher ended at version %d, want %d", lag, last.Version, want)
				}
			}
			if n := sys.fetches.Load(); n > 2 {
				t.Errorf("%d fetches, though the watchers can share one, and one reads the file back", n)
			}
		})
	}
}

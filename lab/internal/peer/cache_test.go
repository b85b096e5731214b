package peer

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/system"
)

func version(v uint64) State { return State{File: system.File{Version: v}} }

func TestAWatchThatFiresDuringALoadIsNotMissed(t *testing.T) {
	var c *Cache
	loads := uint64(0)
	c = NewCache(NewLifetime(), func(_ context.Context, name Name, feed Feed) (State, error) {
		if loads++; loads == 1 {
			c.Invalidate(name)
		}
		feed.Set(version(loads))
		return version(loads), nil
	})
	for _, want := range []uint64{1, 2, 2} {
		if f, err := c.Read(t.Context(), "/f"); f.Version != want || err != nil {
			t.Errorf("read version %d and %v, want %d", f.Version, err, want)
		}
	}
}

func TestAWatcherFollowsItsFeedAndOutlivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		life, feeds := NewLifetime(), make(chan Feed, 1)
		loaded := version(1)
		c := NewCache(life, func(_ context.Context, _ Name, feed Feed) (State, error) {
			feed.Set(loaded)
			feeds <- feed
			return loaded, nil
		})
		events, err := c.Watch(t.Context(), "/f", false)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			first := <-feeds
			for _, step := range []func(){
				func() { first.Set(version(2)) },
				func() { loaded = version(3); first.End() },
				func() { first.Set(version(9)) },
				func() { life.End(bastion.ErrClosed) },
			} {
				time.Sleep(time.Second)
				step()
			}
		}()
		var got []uint64
		for e := range events {
			got = append(got, e.Version)
		}
		if want := []uint64{1, 2, 3}; !slices.Equal(got, want) {
			t.Errorf("events %v, want %v", got, want)
		}
	})
}

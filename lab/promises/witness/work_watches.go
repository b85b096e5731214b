package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
)

const beacons = 4 // of each witness

// signal has each witness write beacons that the next one watches. A lost change
// is hidden by the next, so a beacon is not written again until its watcher has
// echoed it: one that is never told is still behind at the end.
func (w *witness) signal(working, watching context.Context) {
	for i := range beacons {
		w.runSessions(working, func(ctx context.Context, s session) { s.flash(ctx, fmt.Sprint(w.Index, ".", i), 20<<(2*i)) })
	}
	w.runSessions(watching, func(ctx context.Context, s session) {
		var watches sync.WaitGroup
		for i := range beacons {
			name := fmt.Sprint((w.Index+1)%w.Of, ".", i)
			watches.Go(func() {
				s.watch(ctx, child(beaconsDir, name), func(data string) {
					// This fails only if the session is over, and the next one echoes again.
					_, _ = s.Write(ctx, child(echoesDir, name), []byte(data), bastion.Parents())
				})
			})
			watches.Go(func() { s.watch(ctx, child(filesDir, rand.N(sharedFiles/beacons)*beacons+i), func(string) {}) })
		}
		watches.Wait()
	})
}

func (s session) flash(ctx context.Context, name string, rests int) {
	path := child(beaconsDir, name)
	for n := 0; s.rest(ctx, rests); n++ {
		beacon, echo := s.read(ctx, s.Fetch, path), s.read(ctx, s.Fetch, child(echoesDir, name))
		if beacon.Outcome == absent || beacon.Outcome == done && beacon.Data == echo.Data {
			data := fmt.Sprint(s.ID(), ".", n)
			s.change(ctx, Event{Verb: writes, Path: path, Data: data}, bastion.OpWrite(path, []byte(data), bastion.Parents()))
		}
	}
}

func (s session) watch(ctx context.Context, path string, told func(data string)) {
	var watcher *bastion.Watcher
	start := Event{Outcome: refused}
	for start.Outcome != done {
		if !s.rest(ctx, 1) {
			return
		}
		start = s.time(Event{Verb: isTold, Path: path}, func(*Event) (err error) {
			watcher, err = s.Watch(ctx, path)
			return err
		})
	}
	s.w.add(start) // as if told that there is nothing, so that the judge knows of a watch that never speaks
	var latest atomic.Uint64
	defer context.AfterFunc(ctx, func() {
		s.awaitNews(path, &latest)
		watcher.Close()
	})()
	for news := range watcher.Events() {
		e := start
		_, e.Ended = s.w.Clock.now()
		e.Data, e.Version = news.File.Data, news.Version
		s.w.add(e)
		latest.Store(e.Version)
		told(e.Data)
	}
}

// awaitNews gives a watch that is behind at the end ample time to catch up.
func (s session) awaitNews(path string, latest *atomic.Uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for s.Err() == nil && s.rest(ctx, 10) {
		f, err := s.Fetch(ctx, path)
		if o := outcomeOf(err); o == absent || o == done && f.Generation <= latest.Load() {
			return
		}
	}
}

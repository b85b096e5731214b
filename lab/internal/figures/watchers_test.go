package figures

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/history"
)

func TestAWatchedChangeIsTimedToItsLastLiveWatcher(t *testing.T) {
	watcher := func(path string, until float64, sightings ...Sighting) Watcher {
		return Watcher{1, path, second(0), second(until), sightings}
	}
	stayed := func(w Watcher) Watcher {
		w.Until = history.Never
		return w
	}
	saw := func(at float64, version uint64) Sighting { return Sighting{second(at), version} }
	prompt := watcher("/d/a", 101, saw(1, 0), saw(10.5, 7))
	for name, c := range map[string]struct {
		watcher Watcher
		deleted bool // from 13 s to 14 s
		wantMs  float64
	}{
		"sees it late":              {watcher: watcher("/d/a", 101, saw(1, 0), saw(12, 7)), wantMs: 2000},
		"sees only a later one":     {watcher: watcher("/d/a", 101, saw(1, 0), saw(16, 9)), wantMs: 6000},
		"never sees it":             {watcher: stayed(watcher("/d/a", 101, saw(1, 0))), wantMs: infinite},
		"leaves just after the end": {watcher: watcher("/d/a", 101, saw(1, 0)), wantMs: 500},
		"leaves first":              {watcher: watcher("/d/a", 11, saw(1, 0)), wantMs: 500},
		"watches another":           {watcher: watcher("/d/b", 101, saw(1, 0)), wantMs: 500},
		"watches its directory":     {watcher: watcher("/d", 101, saw(1, 2), saw(13, 7)), wantMs: 3000},
		"sees only its deletion":    {watcher: watcher("/d/a", 101, saw(1, 3), saw(15, 0)), deleted: true, wantMs: 5000},
		"misses it and its end too": {watcher: watcher("/d/a", 101, saw(1, 0)), deleted: true, wantMs: 4000},
	} {
		r := merge(t, func(p *Part) {
			p.Changes = []Timing{{"/d/a", second(10), second(11), 7}}
			p.History.Changes = []history.Change{{Path: "/d/a", Revision: 7}}
			if c.deleted {
				p.History.Changes = append(p.History.Changes, history.Change{Path: "/d/a", Delete: true, Start: second(13), End: second(14), Revision: 8})
			}
			p.Watchers = []Watcher{prompt, c.watcher}
		})
		if want := (WatchMs{1, c.wantMs, c.wantMs, c.wantMs}); r.WatchMs != want {
			t.Errorf("with a watcher that %s: %+v, want %+v", name, r.WatchMs, want)
		}
	}
}

func TestHeldChangesAreNotInWatchMs(t *testing.T) {
	r := merge(t, func(p *Part) {
		p.Silences = []Silence{{Session: 2, From: second(9), Until: history.Never, Timeouts: shipped, Cached: []string{"/a"}}}
		p.Changes = []Timing{{"/a", second(10), second(12), 7}, {"/a", second(15), second(15.1), 8}, change("/b", 1, 2), change("/b", 2, 3)}
		p.Watchers = []Watcher{{1, "/a", second(0), second(101), []Sighting{{second(12), 7}, {second(15.25), 8}}}}
	})
	if r.WatchMs.Count != 1 || r.WatchMs.Max != 250 || r.Held.Share != 0.25 {
		t.Errorf("watch_ms %+v, held %+v; want one of 250 ms, and a share of 0.25", r.WatchMs, r.Held)
	}
}

func TestABatchIsCurrentWhenItsLastShardIs(t *testing.T) {
	a, b := part(0, 2), part(1, 2)
	a.Batches = []Batch{{3, 1, second(20), second(21)}, {FirstStart, 5, second(-9), second(-4)}, {4, 1, second(30), second(31)}}
	b.Batches = []Batch{{FirstStart, 6, second(-8), second(-2)}, {3, 2, second(20), second(24)}, {4, 1, second(30), history.Never}}
	r, err := Merge([]*Part{part(0, 0), a, b}, nil, 0)
	if want := []Start{{-9, 11, 7}, {20, 3, 4}, {30, 2, infinite}}; err != nil || !slices.Equal(r.Starts, want) {
		t.Errorf("starts %+v and %v, want %+v", r.Starts, err, want)
	}
}

func TestAMembersArrivalIsAWatchedChange(t *testing.T) {
	r := merge(t, func(p *Part) {
		p.History.Sessions = []history.Session{{ID: 2}}
		p.History.Changes = []history.Change{{Path: "/g/m", Session: 2, Ephemeral: true, Start: second(10), End: second(11), Revision: 7}}
		p.Watchers = []Watcher{{1, "/g", second(0), second(101), []Sighting{{second(12), 7}}}}
	})
	if r.WatchMs.Max != 2000 {
		t.Errorf("watch_ms %+v, want 2000", r.WatchMs)
	}
}

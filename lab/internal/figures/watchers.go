package figures

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A delivery is the way of one change to its live watchers.
type delivery struct {
	Timing
	watchers int
	last     history.Time // when the last of them had it, or Never
}

// sumWatchers times the publications, and all other changes that were watched.
// It returns the one with the most watchers that was not held, or nil.
func (r *run) sumWatchers(result *Result) (widest *delivery) {
	var publications, changes []*delivery
	for _, p := range r.shards {
		for _, c := range p.Publications {
			publications = append(publications, &delivery{Timing: c})
		}
		for _, c := range slices.Concat(p.Changes, r.announcements(p)) {
			if c.Revision != 0 {
				changes = append(changes, &delivery{Timing: c})
			}
		}
	}
	changes = append(changes, publications...)
	r.deliver(changes, func(d *delivery, seen history.Time, _ int) {
		d.watchers++
		d.last = max(d.last, seen)
	})

	slices.SortFunc(publications, func(a, b *delivery) int { return cmp.Compare(a.Due, b.Due) })
	result.Publishes = []Publish{}
	for _, d := range publications {
		result.Publishes = append(result.Publishes, Publish{wait(d.Due, d.End), wait(d.Due, max(d.last, d.Due)), d.watchers})
	}
	var waits []float64
	for _, d := range changes {
		if d.watchers > 0 && !r.isHeld(d.Timing) {
			waits = append(waits, wait(d.Due, d.last))
			if widest == nil || d.watchers > widest.watchers {
				widest = d
			}
		}
	}
	result.WatchMs = WatchMs{len(waits), quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 1)}
	return widest
}

// sightingsOf returns how long a change took to reach each of its live watchers.
func (r *run) sightingsOf(d *delivery) (finishes []finish) {
	r.deliver([]*delivery{{Timing: d.Timing}}, func(d *delivery, seen history.Time, driver int) {
		finishes = append(finishes, finish{wait(d.Due, seen), driver})
	})
	return finishes
}

// announcements returns a shard's writes of leaders' addresses and of ephemeral files.
// They belong to no stream, and so were due when they began.
func (r *run) announcements(p *Part) (writes []Timing) {
	for _, c := range p.History.Changes {
		timed := c.Start >= r.begin && c.Start < r.end
		if timed && (c.Ephemeral || c.Guard.Number != 0) {
			writes = append(writes, Timing{c.Path, c.Start, c.End, c.Revision})
		}
	}
	return writes
}

// deliver finds each change's live watchers, and tells when each had it.
func (r *run) deliver(changes []*delivery, tell func(d *delivery, seen history.Time, driver int)) {
	byName := map[string][]*delivery{}
	for _, d := range changes {
		for _, name := range r.namesChanged(d.Timing) {
			byName[name] = append(byName[name], d)
		}
	}
	for _, ofName := range byName {
		slices.SortFunc(ofName, func(a, b *delivery) int { return cmp.Compare(a.Revision, b.Revision) })
	}
	deletions := map[string][]*history.Change{}
	for _, c := range r.doneChanges(func(c *history.Change) bool { return c.Delete }) {
		deletions[c.Path] = append(deletions[c.Path], c)
	}
	for _, p := range r.shards {
		for _, w := range p.Watchers {
			r.deliverTo(w, byName[w.Path], deletions[w.Path], func(d *delivery, seen history.Time) { tell(d, seen, p.Shard) })
		}
	}
}

// deliverTo takes the changes and the deletions of a watcher's name, both by revision.
func (r *run) deliverTo(w Watcher, changes []*delivery, deletions []*history.Change, tell func(d *delivery, seen history.Time)) {
	next := 0 // the first sighting of a version at or above the change's
	for _, d := range changes {
		for next < len(w.Sightings) && w.Sightings[next].Version < d.Revision {
			next++
		}
		seen := history.Never
		if d.Revision != 0 {
			later := sort.Search(len(deletions), func(i int) bool { return deletions[i].Revision >= d.Revision })
			seen = w.sighted(next, deletions[later:])
		}
		if r.wasLive(w, d.Due, seen) {
			tell(d, seen)
		}
	}
}

// sighted returns when the watcher first held a change or something later. That is at the next
// sighting, unless it held the file's absence before, and that stands for one of the later deletions.
func (w Watcher) sighted(next int, later []*history.Change) history.Time {
	seen := Sighting{history.Never, math.MaxUint64}
	if next < len(w.Sightings) {
		seen = w.Sightings[next]
	}
	heldAbsence := next > 0 && w.Sightings[next-1].Version == 0
	if !heldAbsence || len(later) == 0 || later[0].Revision > seen.Version {
		return seen.At
	}
	if at := w.Sightings[next-1].At; at >= later[0].Start {
		return at
	}
	return min(seen.At, later[0].End) // the file came and went untold
}

// wasLive reports whether a watcher was there, and awake, from when a change was due until it saw that.
// One that never did is live only if it stayed for the last questions, which gave it time to catch up.
func (r *run) wasLive(w Watcher, due, seen history.Time) bool {
	if w.From > due || w.Until < seen {
		return false
	}
	return !slices.ContainsFunc(r.silences[w.Session], func(s Silence) bool { return s.From <= seen && s.Until >= due })
}

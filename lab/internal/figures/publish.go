package figures

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
)

func (r *run) publishes() []Publish {
	var all []Timing
	for _, p := range r.shards {
		all = append(all, p.Publications...)
	}
	slices.SortFunc(all, func(a, b Timing) int { return cmp.Compare(a.Due, b.Due) })
	figures := make([]Publish, len(all))
	for i, write := range all {
		figures[i] = r.publish(write)
	}
	return figures
}

func (r *run) publish(write Timing) Publish {
	figure := Publish{AckMs: wait(write.Due, write.End)}
	for _, p := range r.shards {
		for _, w := range p.Watchers {
			if w.Path != write.Path {
				continue
			}
			if seen := w.sighted(write); r.wasLive(w, write.Due, seen) {
				figure.Watchers++
				figure.LastWatcherMs = max(figure.LastWatcherMs, wait(write.Due, seen))
			}
		}
	}
	return figure
}

// sighted returns when the watcher first held that write or something later.
func (w *Watcher) sighted(write Timing) history.Time {
	for _, s := range w.Sightings {
		deletedSince := s.Version == 0 && s.At > write.End
		if write.Revision != 0 && s.Version >= write.Revision || deletedSince {
			return s.At
		}
	}
	return history.Never
}

// wasLive reports whether a watcher was there, and awake, from a publication
// until it saw it or the run was over.
func (r *run) wasLive(w Watcher, due, seen history.Time) bool {
	if w.From > due || w.Until < min(seen, r.end) {
		return false
	}
	return !slices.ContainsFunc(r.silences[w.Session], func(s Silence) bool { return s.From <= seen && s.Until >= due })
}

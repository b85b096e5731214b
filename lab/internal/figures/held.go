package figures

import (
	"cmp"
	"path"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A hold is a time for which a master must allow that a silent session still trusts its cache.
type hold struct {
	window
	earliestDue history.Time // of a change that was under way when it began
}

func (h hold) delays(c Timing) bool {
	end := c.End
	if end == history.Never {
		end = c.Due // or a later silence would excuse a failure
	}
	return c.Due >= h.earliestDue && c.Due <= h.until && end >= h.from
}

// findHolds returns the holds on each name. There is one cache lease from a session's
// silence, and another from each change of master until it wakes or ends.
func (r *run) findHolds() map[string][]hold {
	holds := map[string][]hold{}
	failovers := r.failovers()
	for _, p := range r.shards {
		for _, s := range p.Silences {
			// A peer has no cache lease, but is compared on the same changes.
			lease := cmp.Or(s.Cache, bastion.DefaultCacheLease)
			for _, from := range s.holdsFrom(failovers) {
				h := hold{window{from, min(from.Add(lease), s.Until)}, from.Add(-lease)}
				for _, name := range s.Cached {
					holds[name] = append(holds[name], h)
				}
			}
		}
	}
	return holds
}

// holdsFrom returns the start of the silence, and the ends of the failovers that the session lived to see.
// It ends after its lease, unless a failover comes first and gives it a new lease and the grace period.
func (s Silence) holdsFrom(failovers []window) []history.Time {
	times, expiry := []history.Time{s.From}, s.From.Add(s.Lease)
	for _, f := range failovers {
		if f.until >= s.From && f.from <= expiry && f.until < s.Until {
			times = append(times, f.until)
			expiry = f.until.Add(s.Lease + s.Grace)
		}
	}
	return times
}

// failovers returns the changes of master, earliest first, each from the loss of one until the next was seen.
func (r *run) failovers() (list []window) {
	schedule := r.Schedule()
	for _, seen := range r.masterChanges(schedule) {
		f := window{seen, seen}
		for _, o := range schedule {
			struck := r.begin.Add(o.Begin)
			sinceLast := len(list) == 0 || struck > list[len(list)-1].until
			if o.Do == workload.KillCell && sinceLast {
				f.from = min(f.from, struck)
			}
		}
		list = append(list, f)
	}
	return list
}

// masterChanges returns when each new master was seen. If the lab did not run the servers, the schedule must stand in.
func (r *run) masterChanges(schedule []workload.Occurrence) (times []history.Time) {
	if r.servers != nil {
		for _, c := range r.servers.MasterChanges {
			times = append(times, r.begin.Add(time.Duration(c.AtS*float64(time.Second))))
		}
		return times
	}
	const election = 200 * time.Millisecond
	for _, o := range schedule {
		if o.Do == workload.KillCell {
			times = append(times, r.begin.Add(o.End+election))
		} else if o.Do.StrikesMaster() {
			times = append(times, r.begin.Add(o.Begin+election))
		}
	}
	slices.Sort(times)
	return times
}

// isHeld reports whether a change had to wait for a silent session's cache.
func (r *run) isHeld(c Timing) bool {
	return slices.ContainsFunc(r.namesChanged(c), func(name string) bool {
		return slices.ContainsFunc(r.holds[name], func(h hold) bool { return h.delays(c) })
	})
}

// namesChanged returns a change's file, and its directory if the listing changed too.
func (r *run) namesChanged(c Timing) []string {
	if r.relists[c.Revision] {
		return []string{c.Path, path.Dir(c.Path)}
	}
	return []string{c.Path}
}

// creationsAndDeletions returns the revisions that changed a listing.
func (r *run) creationsAndDeletions() map[uint64]bool {
	timed := map[string]bool{}
	for _, p := range r.shards {
		for _, c := range slices.Concat(p.Changes, p.Publications, r.announcements(p)) {
			timed[c.Path] = true
		}
	}
	revisions, exists := map[uint64]bool{}, map[string]bool{}
	for _, c := range r.doneChanges(func(c *history.Change) bool { return timed[c.Path] }) {
		if c.Delete || !exists[c.Path] {
			revisions[c.Revision] = true
		}
		exists[c.Path] = !c.Delete
	}
	return revisions
}

// doneChanges returns some of the changes that took effect, by revision.
func (r *run) doneChanges(wanted func(*history.Change) bool) (changes []*history.Change) {
	for _, p := range r.parts {
		for i := range p.History.Changes {
			if c := &p.History.Changes[i]; c.Outcome == history.Done && wanted(c) {
				changes = append(changes, c)
			}
		}
	}
	slices.SortFunc(changes, func(a, b *history.Change) int { return cmp.Compare(a.Revision, b.Revision) })
	return changes
}

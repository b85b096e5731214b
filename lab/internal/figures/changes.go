package figures

import (
	"cmp"
	"math"
	"path"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// unsteady is how long after a fault begins changes are left out of the steady figure.
const unsteady = 5 * time.Second

type window struct{ from, until history.Time }

func overlapsAny(windows []window, from, until history.Time) bool {
	return slices.ContainsFunc(windows, func(w window) bool { return from <= w.until && until >= w.from })
}

func (r *run) sumChanges(result *Result) {
	var faults []window
	for _, o := range r.Schedule() {
		if o.Do != workload.Publish {
			faults = append(faults, window{r.begin.Add(o.Begin), r.begin.Add(o.Begin + unsteady)})
		}
	}
	isHeld := r.heldChanges()
	seconds := make([][]float64, (r.Duration.Duration+time.Second-1)/time.Second)
	var calm, steady, held []float64
	for _, p := range r.shards {
		for _, c := range p.Changes {
			took, second := wait(c.Due, c.End), c.Due.Sub(r.begin)/time.Second
			if isHeld(c) {
				held = append(held, took)
				continue
			}
			seconds[second] = append(seconds[second], took)
			if !overlapsAny(faults, c.Due, c.Due) {
				steady = append(steady, took)
			}
			if !overlapsAny(faults, r.begin, c.Due) {
				calm = append(calm, took)
			}
		}
	}
	for _, waits := range seconds {
		result.SecondP99Ms = append(result.SecondP99Ms, quantile(waits, 0.99))
	}
	result.Percentiles = percentiles(slices.Concat(seconds...))
	result.WorstSecondP99Ms = slices.Max(result.SecondP99Ms)
	result.SteadyP99Ms = quantile(steady, 0.99)
	result.CalmP99Ms = quantile(calm, 0.99)
	result.Held = Held{len(held), quantile(held, 0.99), quantile(held, 1)}
	result.LongestGapMs = ms(r.longestGap(isHeld))
}

// percentiles takes ten steps to each nine, as far as 99.99%.
func percentiles(waits []float64) (list []Percentile) {
	for step := 1.0; step <= 40; step++ {
		q := 1 - math.Pow(10, -step/10)
		list = append(list, Percentile{100 * q, quantile(waits, q)})
	}
	return list
}

// heldChanges returns a test for the changes to what a silent session had cached.
func (r *run) heldChanges() func(Timing) bool {
	cached := map[string][]window{}
	schedule := r.Schedule()
	for _, p := range r.shards {
		for _, s := range p.Silences {
			w := window{s.From, min(s.Until, r.expiry(s, schedule))}
			for _, name := range s.Cached {
				cached[name] = append(cached[name], w)
			}
		}
	}
	relists := r.creationsAndDeletions(cached)
	return func(c Timing) bool {
		end := c.End
		if end == history.Never {
			end = c.Due // or any later silence would excuse a failure
		}
		return overlapsAny(cached[c.Path], c.Due, end) || relists[c.Revision] && overlapsAny(cached[path.Dir(c.Path)], c.Due, end)
	}
}

// expiry returns when a session that went silent ends: after its lease, unless
// a failover comes first and gives it a new lease and the grace period.
func (r *run) expiry(s Silence, schedule []workload.Occurrence) history.Time {
	lease := cmp.Or(s.Lease, r.timeouts.Lease)
	end := s.From.Add(lease)
	for _, o := range schedule {
		if at := r.begin.Add(o.Begin); o.Do.StrikesMaster() && at <= end {
			if o.Do == workload.KillCell {
				at = r.begin.Add(o.End)
			}
			end = max(end, at.Add(lease+r.timeouts.Grace))
		}
	}
	return end
}

// creationsAndDeletions returns the revisions that changed the listings of dirs.
func (r *run) creationsAndDeletions(dirs map[string][]window) map[uint64]bool {
	var changes []history.Change
	for _, p := range r.parts {
		for _, c := range p.History.Changes {
			if c.Outcome == history.Done && dirs[path.Dir(c.Path)] != nil {
				changes = append(changes, c)
			}
		}
	}
	slices.SortFunc(changes, func(a, b history.Change) int { return cmp.Compare(a.Revision, b.Revision) })
	revisions, exists := map[uint64]bool{}, map[string]bool{}
	for _, c := range changes {
		revisions[c.Revision] = c.Delete || !exists[c.Path]
		exists[c.Path] = !c.Delete
	}
	return revisions
}

// longestGap looks from when the first change was due until the last completed,
// or until the end of the run if one that was due after that never did. Held
// changes that outlast the traffic make no gap, since no others were on offer.
func (r *run) longestGap(isHeld func(Timing) bool) (gap time.Duration) {
	var marks []history.Time
	firstDue, lastDue, lastEnd := history.Never, history.Time(0), history.Time(0)
	for _, p := range r.shards {
		for _, c := range p.Changes {
			firstDue, lastDue = min(firstDue, c.Due), max(lastDue, c.Due)
			if c.End == history.Never {
				continue
			}
			if marks = append(marks, c.End); c.End > lastEnd && !isHeld(c) {
				lastEnd = c.End
			}
		}
	}
	marks = append(marks, firstDue)
	if slices.Max(marks) <= lastDue {
		marks = append(marks, r.end)
	}
	slices.Sort(marks)
	for i := 1; i < len(marks) && (marks[i-1] <= lastDue || marks[i] <= lastEnd); i++ {
		gap = max(gap, marks[i].Sub(marks[i-1]))
	}
	return gap
}

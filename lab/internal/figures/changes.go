package figures

import (
	"math"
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
	seconds := make([][]float64, (r.Duration.Duration+time.Second-1)/time.Second)
	var calm, steady, held []float64
	for _, p := range r.shards {
		for _, c := range p.Changes {
			took, second := wait(c.Due, c.End), c.Due.Sub(r.begin)/time.Second
			if r.isHeld(c) {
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
	free := slices.Concat(seconds...)
	result.Percentiles = percentiles(free)
	result.WorstSecondP99Ms = slices.Max(result.SecondP99Ms)
	result.SteadyP99Ms = quantile(steady, 0.99)
	result.CalmP99Ms = quantile(calm, 0.99)
	result.Held = Held{len(held), float64(len(held)) / float64(max(len(held)+len(free), 1)), quantile(held, 0.99), quantile(held, 1)}
	result.LongestGapMs = ms(r.longestGap())
}

// percentiles takes ten steps to each nine, as far as 99.99%.
func percentiles(waits []float64) (list []Percentile) {
	for step := 1.0; step <= 40; step++ {
		q := 1 - math.Pow(10, -step/10)
		list = append(list, Percentile{100 * q, quantile(waits, q)})
	}
	return list
}

// longestGap looks from when the first change was due until the last completed,
// or until the end of the run if one that was due after that never did. Held
// changes that outlast the traffic make no gap, since no others were on offer.
func (r *run) longestGap() (gap time.Duration) {
	var marks []history.Time
	firstDue, lastDue, lastEnd := history.Never, history.Time(0), history.Time(0)
	for _, p := range r.shards {
		for _, c := range p.Changes {
			firstDue, lastDue = min(firstDue, c.Due), max(lastDue, c.Due)
			if c.End == history.Never {
				continue
			}
			if marks = append(marks, c.End); c.End > lastEnd && !r.isHeld(c) {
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

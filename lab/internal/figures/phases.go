package figures

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A Phase is one part of a run: when the things that it is made of had finished, and where the time went.
type Phase struct {
	Name string  `json:"name"`
	AtS  float64 `json:"at_s"`
	// Of says what Count counts, and from when each was timed.
	Of     string `json:"of"`
	Count  int    `json:"count"`
	Finish Spread `json:"finish_ms"`
	// Requests are the waits of the single changes that were made in it.
	Requests Spread `json:"requests_ms"`
	// LastDriver had the largest share, LastShare, of the last tenth to finish. Of all it had UsualShare.
	LastDriver int     `json:"last_driver"`
	LastShare  float64 `json:"last_share"`
	UsualShare float64 `json:"usual_share"`
	// Usage is for the time until nine tenths had finished, or for all of a phase whose work keeps coming.
	Usage []Usage `json:"usage,omitempty"`

	measured window
}

// A Spread is some quantiles, in milliseconds.
type Spread struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// A finish is how long one thing took, and which driver it belonged to.
type finish struct {
	ms     float64
	driver int
}

func spreadOf(finishes []finish) Spread {
	waits := make([]float64, len(finishes))
	for i, f := range finishes {
		waits[i] = f.ms
	}
	return Spread{quantile(waits, 0.5), quantile(waits, 0.9), quantile(waits, 0.99), quantile(waits, 1)}
}

// newPhase sums up things that were all timed from one start.
func (r *run) newPhase(name, of string, start history.Time, finishes, requests []finish) Phase {
	p := Phase{Name: name, AtS: ms(start.Sub(r.begin)) / 1000, Of: of, Count: len(finishes)}
	p.Finish, p.Requests = spreadOf(finishes), spreadOf(requests)
	p.measured = window{start, start.Add(time.Duration(p.Finish.P90 * float64(time.Millisecond)))}
	all, last := make([]float64, len(r.shards)), make([]float64, len(r.shards))
	lastCount := 0.0
	for _, f := range finishes {
		all[f.driver]++
		if f.ms >= p.Finish.P90 {
			last[f.driver]++
			lastCount++
		}
	}
	p.LastDriver = slices.Index(last, slices.Max(last))
	p.LastShare = last[p.LastDriver] / max(lastCount, 1)
	p.UsualShare = all[p.LastDriver] / float64(max(len(finishes), 1))
	return p
}

// phases returns those that the run had, by when they began. widest may be nil.
func (r *run) phases(widest *delivery) []Phase {
	phases := []Phase{r.loading(), r.firstStart()}
	calm := window{r.begin, r.end}
	for _, o := range r.Schedule() {
		if o.Do != workload.Publish {
			calm.until = min(calm.until, r.begin.Add(o.Begin))
		}
		if o.Do.StrikesMaster() {
			phases = append(phases, r.failover(o))
		}
	}
	for _, burst := range r.bursts() {
		calm.until = min(calm.until, burst.from)
		phases = append(phases, r.openLoop("burst", burst))
	}
	phases = append(phases, r.openLoop("steady", calm))
	if widest != nil {
		write := []finish{{ms: wait(widest.Due, widest.End)}}
		phases = append(phases, r.newPhase("widest fan-out", "watchers, from the write", widest.Due, r.sightingsOf(widest), write))
	}
	phases = slices.DeleteFunc(phases, func(p Phase) bool { return p.Count == 0 })
	slices.SortStableFunc(phases, func(a, b Phase) int { return cmp.Compare(a.AtS, b.AtS) })
	return phases
}

func (r *run) loading() Phase {
	changes, start := r.parts[0].History.Changes, history.Never
	for _, c := range changes {
		start = min(start, c.Start)
	}
	var finishes, requests []finish
	for _, c := range changes {
		finishes, requests = append(finishes, finish{ms: wait(start, c.End)}), append(requests, finish{ms: wait(c.Start, c.End)})
	}
	return r.newPhase("loading", "files, from the first", start, finishes, requests)
}

func (r *run) firstStart() Phase {
	start := history.Never
	for _, p := range r.shards {
		for _, b := range p.Batches {
			start = min(start, b.Due)
		}
	}
	var finishes, requests []finish
	for _, p := range r.shards {
		for _, at := range p.FirstCurrent {
			finishes = append(finishes, finish{wait(start, at), p.Shard})
		}
		for _, c := range p.History.Changes {
			if c.Ephemeral && c.Start < p.Start {
				requests = append(requests, finish{ms: wait(c.Start, c.End)})
			}
		}
	}
	return r.newPhase("first start", "sessions, from the first", start, finishes, requests)
}

// eachChange visits the changes that were due in a window, and that no silent cacher held.
func (r *run) eachChange(w window, visit func(c Timing, driver int)) {
	for _, p := range r.shards {
		for _, c := range p.Changes {
			if c.Due >= w.from && c.Due < w.until && !r.isHeld(c) {
				visit(c, p.Shard)
			}
		}
	}
}

// openLoop is for a phase whose work keeps coming, so that only each change has an end.
func (r *run) openLoop(name string, w window) Phase {
	var waits []finish
	r.eachChange(w, func(c Timing, driver int) { waits = append(waits, finish{wait(c.Due, c.End), driver}) })
	p := r.newPhase(name, "changes, each from when it was due", w.from, waits, waits)
	p.measured = w
	return p
}

// bursts returns the windows of the streams that run for only a part of the time.
func (r *run) bursts() (bursts []window) {
	for _, name := range workload.Names(r.Groups) {
		for _, s := range r.Groups[name].Ops {
			if s.From == nil {
				continue
			}
			w := window{r.begin.Add(s.From.Duration), r.end}
			if s.Until != nil {
				w.until = r.begin.Add(s.Until.Duration)
			}
			if !slices.Contains(bursts, w) {
				bursts = append(bursts, w)
			}
		}
	}
	return bursts
}

// failover times the changes that a fault caught: those that were waiting at the end of the longest gap that followed it.
// It counts from the start of that gap, since whoever strikes the servers of other machines may be late.
func (r *run) failover(o workload.Occurrence) Phase {
	struck := r.begin.Add(o.Begin)
	around := window{struck.Add(-unsteady), struck.Add(unsteady)}
	ends := []history.Time{struck}
	r.eachChange(around, func(c Timing, _ int) {
		if c.End > struck && c.End != history.Never {
			ends = append(ends, c.End)
		}
	})
	slices.Sort(ends)
	var gap window
	for i := 1; i < len(ends) && ends[i-1] < struck.Add(time.Second); i++ {
		if ends[i]-ends[i-1] > gap.until-gap.from {
			gap = window{ends[i-1], ends[i]}
		}
	}
	var finishes, requests []finish
	r.eachChange(window{around.from, gap.until}, func(c Timing, driver int) {
		if c.End >= gap.until {
			finishes, requests = append(finishes, finish{wait(gap.from, c.End), driver}), append(requests, finish{ms: wait(c.Due, c.End)})
		}
	})
	return r.newPhase(string(o.Do), fmt.Sprintf("changes, caught by a gap of %.0f ms", wait(gap.from, gap.until)), gap.from, finishes, requests)
}

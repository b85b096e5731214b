package figures

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// infinite is the wait, in milliseconds, of what never succeeded.
const infinite = 1e9

// A run is the parts of one run, side by side.
type run struct {
	*workload.Workload
	servers    *Servers // nil unless the lab ran them
	parts      []*Part  // the set-up, then the shards in order
	shards     []*Part
	begin, end history.Time // of the timed part
	silences   map[uint64][]Silence
	holds      map[string][]hold // by name
	relists    map[uint64]bool   // the revisions that changed a listing
}

// Merge checks and sums up a run, from its set-up and all its shards. No two
// of their clocks may have differed by more than clockError. The servers' figures may be nil.
func Merge(parts []*Part, servers *Servers, clockError time.Duration) (*Result, error) {
	r, err := assemble(parts)
	if err != nil {
		return nil, err
	}
	result := &Result{Workload: r.Name, Scale: r.Scale, Rate: *r.Rate, Packed: r.shards[0].Packed, ClockErrorMs: ms(clockError), Servers: servers}
	var checking sync.WaitGroup
	checking.Go(func() { r.check(result, clockError) })
	r.servers = servers
	r.holds = r.findHolds()
	r.relists = r.creationsAndDeletions()
	result.HandoverMs = r.handovers()
	result.Starts = r.starts()
	widest := r.sumWatchers(result)
	result.Phases = r.phases(widest)
	r.sumCounts(result)
	r.sumOps(result)
	r.sumDelays(result)
	r.sumChanges(result)
	r.sumReads(result)
	r.sumEvents(result)
	if servers != nil {
		for _, rejoin := range servers.Rejoins {
			rejoin.complete(result)
		}
	}
	checking.Wait()
	return result, nil
}

func (r *run) check(result *Result, clockError time.Duration) {
	var histories []*history.History
	for _, p := range r.parts {
		histories = append(histories, p.History)
	}
	report := check.Histories(histories, clockError, r.parts[0].Allowances)
	result.Violations = report.Total()
	result.ViolationsByKind = report.Violations
	result.ViolationExamples = report.Examples
	result.CheckedOps = report.Checked
	result.StaleReads = report.StaleReads
	result.StaleWrites.Accepted = report.StaleWritesAccepted
}

func assemble(parts []*Part) (*run, error) {
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Part) int {
		return cmp.Or(cmp.Compare(a.Shards, b.Shards), cmp.Compare(a.Shard, b.Shard))
	})
	if len(parts) < 2 || parts[0].Shards != 0 {
		return nil, errors.New("give the file of the setup, and that of every shard")
	}
	setup, shards := parts[0], parts[1:]
	w, err := workload.Parse(setup.Workload, setup.Scale)
	if err != nil {
		return nil, err
	}
	r := &run{Workload: w, parts: parts, shards: shards, silences: map[uint64][]Silence{}}
	r.begin = shards[0].Start.Add(w.Warmup.Duration)
	r.end = r.begin.Add(w.Duration.Duration)
	for i, p := range shards {
		switch {
		case p.Shard != i || p.Shards != len(shards):
			return nil, fmt.Errorf("give each of the %d shards once: %d were given, with shard %d in place %d", p.Shards, len(shards), p.Shard, i)
		case !bytes.Equal(p.Workload, setup.Workload) || p.Scale != setup.Scale || p.Start != shards[0].Start:
			return nil, fmt.Errorf("shard %d is of another run: its workload, scale or start differs", i)
		}
		for _, s := range p.Silences {
			r.silences[s.Session] = append(r.silences[s.Session], s)
		}
	}
	return r, nil
}

func (r *run) sumCounts(result *Result) {
	var cache system.Stats
	result.Errors = map[string]int{}
	for _, p := range r.parts {
		cache.Add(p.Cache)
		result.Sessions += p.Sessions
		result.Connections += p.Connections
		result.StoredBytes += p.StoredBytes
		result.CachesLapsed += p.CachesLapsed
		result.Unfinished = result.Unfinished || p.Unfinished
		result.LeadersLost += p.LeadersLost
		result.StaleWrites.Attempted += p.StaleWrites
		for problem, n := range p.Errors {
			result.Errors[problem] += n
		}
		for _, s := range p.History.Sessions {
			if s.Lost {
				result.SessionsLost++
			}
		}
	}
	result.CacheHitRatio = float64(cache.Hits) / float64(max(cache.Hits+cache.Misses, 1))
	result.InvalidationsPerS = float64(cache.Invalidations) / r.Duration.Seconds()
	if system.CountsVoids {
		result.CachesVoided = &cache.Voided
		result.EntriesRevalidated = &cache.Revalidated
	}
}

func (r *run) sumOps(result *Result) {
	result.Ops = map[string]OpFigures{}
	lag, waits := NewHistogram(), map[string]*hdrhistogram.Histogram{}
	for _, p := range r.shards {
		lag.Merge(hdrhistogram.Import(p.Lag))
		for op, t := range p.Ops {
			if waits[op] == nil {
				waits[op] = NewHistogram()
			}
			waits[op].Merge(hdrhistogram.Import(t.Waits))
			sum := result.Ops[op]
			result.Ops[op] = OpFigures{Offered: sum.Offered + t.Offered, Completed: sum.Completed + t.Completed, Failed: sum.Failed + t.Failed}
		}
	}
	for op, o := range result.Ops {
		at := func(q float64) float64 { return histogramQuantile(waits[op], o.Failed, q) }
		o.P50Ms, o.P99Ms, o.P999Ms, o.MaxMs = at(0.5), at(0.99), at(0.999), at(1)
		result.Ops[op] = o
	}
	result.DriverLagP99Ms = histogramQuantile(lag, 0, 0.99)
}

// maxDriverDelayMs is the most, at p99, by which drivers that keep up may delay their own work.
const maxDriverDelayMs = 10

func (r *run) sumDelays(result *Result) {
	delays := NewCoarseHistogram()
	for _, p := range r.shards {
		if p.Delays != nil {
			delays.Merge(hdrhistogram.Import(p.Delays))
		}
	}
	result.DriverDelayP99Ms = histogramQuantile(delays, 0, 0.99)
	result.DriversKeptUp = result.DriverDelayP99Ms <= maxDriverDelayMs
}

// sumReads follows sumChanges, and has the same seconds.
func (r *run) sumReads(result *Result) {
	for second := range result.SecondP99Ms {
		waits, failed := NewCoarseHistogram(), int64(0)
		for _, p := range r.shards {
			if second < len(p.ReadSeconds) {
				waits.Merge(hdrhistogram.Import(p.ReadSeconds[second].Waits))
				failed += p.ReadSeconds[second].Failed
			}
		}
		result.SecondReadP99Ms = append(result.SecondReadP99Ms, histogramQuantile(waits, failed, 0.99))
	}
	result.WorstSecondReadP99Ms = slices.Max(result.SecondReadP99Ms)
}

// histogramQuantile returns a quantile of h together with some infinite waits.
func histogramQuantile(h *hdrhistogram.Histogram, failed int64, q float64) float64 {
	finite := float64(h.TotalCount())
	switch rank := math.Ceil(q * (finite + float64(failed))); {
	case rank == 0:
		return 0
	case rank > finite:
		return infinite
	default:
		return ms(time.Duration(h.ValueAtPercentile(100 * rank / finite)))
	}
}

// quantile sorts waits, and returns the least that a share q do not exceed.
func quantile(waits []float64, q float64) float64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[int(math.Ceil(q*float64(len(waits))))-1]
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// wait returns the milliseconds from due to end, which may be Never.
func wait(due, end history.Time) float64 {
	if end == history.Never {
		return infinite
	}
	return ms(end.Sub(due))
}

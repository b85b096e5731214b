// Package peak finds the most writes, or uncached reads, a second that a system answers promptly.
//
// Each rate is an ordinary run on a fresh cell. So arrivals are open-loop,
// every answer is checked, and no trial inherits the backlog of the last.
package peak

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
)

const (
	limitMs   = 100
	growth    = 2
	holdStep  = 1.2  // by which a rate that was not kept up is lowered
	precision = 1.05 // the ratio of a rate that failed to one that passed
	lowest    = 100
)

const workload = `
name: peak
seed: 1
warmup: %v
duration: %v
filesets: {keys: {count: 10000, size: {fixed: 1KiB}}}
groups:
  %s:
    sessions: 256
    ops: [{op: %s, on: keys, rate: %.0f, zipf: 0.99}%s]
`

// writesBesideReads keep the keys changing, or no answer could be found stale.
const writesBesideReads = ", {op: write, on: keys, rate: 100, zipf: 0.99}"

// A Search says which rates to try, and for how long each.
type Search struct {
	From, To float64
	Trial    time.Duration
	Slack    time.Duration // added to a trial's limit, for a machine that is slow to start a cell
	Reads    bool          // of reads that bypass the cache, in place of writes
	Hold     time.Duration // for which the rate found must then be kept up; may be zero
}

// Usual is the search by which systems are compared.
var Usual = Search{From: 20_000, To: 1_000_000, Trial: 6 * time.Second}

// A Result is the best trial that passed, and the sum of the checks of all.
type Result struct {
	WritesPerS        float64  `json:"writes_per_s"`
	ReadsPerS         float64  `json:"reads_per_s,omitempty"`
	HoldS             float64  `json:"hold_s,omitempty"`
	P99Ms             float64  `json:"p99_ms"`
	Violations        int      `json:"violations"`
	ViolationExamples []string `json:"violation_examples,omitempty"`
	CheckedOps        uint64   `json:"checked_ops"`
	Trials            []Trial  `json:"trials"`
}

// A Trial is one rate.
type Trial struct {
	OfferedPerS      float64 `json:"offered_per_s"`
	DurationS        float64 `json:"duration_s"`
	WritesPerS       float64 `json:"writes_per_s"`
	ReadsPerS        float64 `json:"reads_per_s,omitempty"`
	P99Ms            float64 `json:"p99_ms"`
	DriverLagP99Ms   float64 `json:"driver_lag_p99_ms"`
	FailedWrites     int64   `json:"failed_writes"` // and reads
	ServerCPUSeconds float64 `json:"server_cpu_s"`
	DriverCPUSeconds float64 `json:"driver_cpu_s"`
	Elections        int     `json:"unprovoked_elections"`
	Failure          string  `json:"failure,omitempty"` // why it does not count
}

// ErrBacklog is the failure of a trial that was stopped at its limit.
var ErrBacklog = errors.New("its backlog did not drain")

// ErrNoRate means that no trial passed. The Result that comes with it says how each failed.
var ErrNoRate = errors.New("no rate was answered in time: try a quieter machine, or a faster disk with --dir")

// A Runner plays a workload on a fresh cell. If that takes longer than limit it returns ErrBacklog:
// retries can keep an overloaded system down for minutes after the arrivals have stopped.
type Runner func(workload []byte, limit time.Duration) (*figures.Result, error)

// Run raises the rate until a trial fails, and then bisects. With a Hold it goes
// on from the rate found, in trials of that length, and only downwards.
func (s Search) Run(ctx context.Context, report func(string, ...any), run Runner) (*Result, error) {
	if s.From < lowest || s.To < s.From || s.Trial <= 0 || s.Hold < 0 {
		return nil, fmt.Errorf("give --from of at least %d, --to no lower, a --trial that takes time, and no negative --hold", lowest)
	}
	r := &searcher{Search: s, report: report, run: run, result: &Result{HoldS: s.Hold.Seconds()}}
	best, err := r.bisect(ctx, s.From, s.To, growth, s.Trial)
	if err == nil && best.OfferedPerS > 0 && s.Hold > 0 {
		best, err = r.bisect(ctx, best.OfferedPerS, best.OfferedPerS, holdStep, s.Hold)
	}
	if err != nil {
		return nil, err
	}
	r.result.WritesPerS, r.result.ReadsPerS, r.result.P99Ms = best.WritesPerS, best.ReadsPerS, best.P99Ms
	if best.OfferedPerS == 0 && r.result.Violations == 0 {
		return r.result, ErrNoRate
	}
	return r.result, nil
}

// A searcher is a Search under way.
type searcher struct {
	Search
	report func(string, ...any)
	run    Runner
	result *Result
	// hasPassed shows that the system can be run, so a later error is the fault of the rate.
	hasPassed bool
}

// bisect returns the best trial that passed, which is zero if none did.
func (s *searcher) bisect(ctx context.Context, from, to, step float64, length time.Duration) (best Trial, _ error) {
	passed, failed := 0.0, math.Inf(1)
	for rate := from; rate >= lowest && passed < to && failed > passed*precision; rate = min(next(passed, failed, step), to) {
		figs, err := s.run(s.workload(rate, length), 2*length+18*time.Second+s.Slack)
		if err != nil && (ctx.Err() != nil || !s.hasPassed && !errors.Is(err, ErrBacklog)) {
			return Trial{}, err
		}
		t := s.result.add(rate, length, figs, err)
		s.report("%.0f %s/s for %v: p99 %.1f ms, driver lag p99 %.1f ms %s", rate, s.Unit(), length, t.P99Ms, t.DriverLagP99Ms, t.Failure)
		if t.Failure == "" {
			passed, best, s.hasPassed = rate, t, true
		} else {
			failed = rate
		}
	}
	return best, nil
}

// Unit returns what is counted.
func (s Search) Unit() string {
	if s.Reads {
		return "reads"
	}
	return "writes"
}

func (s Search) workload(rate float64, length time.Duration) []byte {
	warmup := s.Trial * 2 / 3 // long enough for a JVM to compile itself
	if s.Reads {
		return fmt.Appendf(nil, workload, warmup, length, "readers", "fetch", rate, writesBesideReads)
	}
	return fmt.Appendf(nil, workload, warmup, length, "writers", "write", rate, "")
}

func next(passed, failed, step float64) float64 {
	switch {
	case passed == 0:
		return failed / step
	case math.IsInf(failed, 1):
		return passed * step
	default:
		return math.Sqrt(passed * failed)
	}
}

func (r *Result) add(rate float64, took time.Duration, figs *figures.Result, err error) Trial {
	t := Trial{OfferedPerS: math.Round(rate), DurationS: took.Seconds()}
	if err == nil {
		r.Violations += figs.Violations
		r.ViolationExamples = append(r.ViolationExamples, figs.ViolationExamples...)
		r.CheckedOps += figs.CheckedOps
		writes := figs.Ops["write"]
		t.WritesPerS, t.P99Ms = math.Round(float64(writes.Completed)/took.Seconds()), writes.P99Ms
		if reads, ok := figs.Ops["fetch"]; ok {
			t.ReadsPerS, t.P99Ms = math.Round(float64(reads.Completed)/took.Seconds()), reads.P99Ms
		}
		t.DriverLagP99Ms, t.FailedWrites, t.Elections = figs.DriverLagP99Ms, figs.Failed(), figs.UnprovokedElections
		t.ServerCPUSeconds, t.DriverCPUSeconds = figs.CPUSeconds, figs.DriverCPUSeconds
		err = judge(figs, t)
	}
	if err != nil {
		t.Failure = err.Error()
	}
	r.Trials = append(r.Trials, t)
	return t
}

func judge(figs *figures.Result, t Trial) error {
	switch {
	case figs.Err() != nil:
		return figs.Err()
	case t.FailedWrites > 0 || t.Elections > 0:
		return fmt.Errorf("%d failed operations and %d unprovoked elections", t.FailedWrites, t.Elections)
	case t.P99Ms >= limitMs:
		return errors.New("too slow")
	}
	return nil
}

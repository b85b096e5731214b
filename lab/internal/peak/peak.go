// Package peak finds the most writes a second that a system answers promptly.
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
  writers:
    sessions: 256
    ops: [{op: write, on: keys, rate: %.0f, zipf: 0.99}]
`

// A Search says which rates to try, and for how long each.
type Search struct {
	From, To float64
	Trial    time.Duration
	Slack    time.Duration // added to the Limit, for a machine that is slow to start a cell
}

// Usual is the search by which systems are compared.
var Usual = Search{From: 20_000, To: 1_000_000, Trial: 6 * time.Second}

// A Result is the best trial that passed, and the sum of the checks of all.
type Result struct {
	WritesPerS        float64  `json:"writes_per_s"`
	P99Ms             float64  `json:"p99_ms"`
	Violations        int      `json:"violations"`
	ViolationExamples []string `json:"violation_examples,omitempty"`
	CheckedOps        uint64   `json:"checked_ops"`
	Trials            []Trial  `json:"trials"`
}

// A Trial is one rate.
type Trial struct {
	OfferedPerS    float64 `json:"offered_per_s"`
	WritesPerS     float64 `json:"writes_per_s"`
	P99Ms          float64 `json:"p99_ms"`
	DriverLagP99Ms float64 `json:"driver_lag_p99_ms"`
	FailedWrites   int64   `json:"failed_writes"`
	Elections      int     `json:"unprovoked_elections"`
	Failure        string  `json:"failure,omitempty"` // why it does not count
}

// ErrBacklog is the failure of a trial that was stopped at its Limit.
var ErrBacklog = errors.New("its backlog did not drain")

// ErrNoRate means that no trial passed. The Result that comes with it says how each failed.
var ErrNoRate = errors.New("no rate was answered in time: try a quieter machine, or a faster disk with --dir")

// Limit returns how long a trial should be given in all. Retries can keep an
// overloaded system down for minutes after the arrivals have stopped.
func (s Search) Limit() time.Duration { return 2*s.Trial + 18*time.Second + s.Slack }

// Run raises the rate until a trial fails, and then bisects.
func (s Search) Run(ctx context.Context, report func(string, ...any), run func(workload []byte) (*figures.Result, error)) (*Result, error) {
	if s.From < lowest || s.To < s.From || s.Trial <= 0 {
		return nil, fmt.Errorf("give --from of at least %d, --to no lower, and a --trial that takes time", lowest)
	}
	result := new(Result)
	passed, failed := 0.0, math.Inf(1)
	for rate := s.From; rate >= lowest && passed < s.To && failed > passed*precision; rate = min(next(passed, failed), s.To) {
		// The warm-up is long enough for a JVM to compile itself.
		figs, err := run(fmt.Appendf(nil, workload, s.Trial*2/3, s.Trial, rate))
		if err != nil && (ctx.Err() != nil || passed == 0 && !errors.Is(err, ErrBacklog)) {
			return nil, err
		}
		t := result.add(rate, s.Trial, figs, err)
		report("%.0f writes/s: p99 %.1f ms, driver lag p99 %.1f ms %s", rate, t.P99Ms, t.DriverLagP99Ms, t.Failure)
		if t.Failure == "" {
			passed, result.WritesPerS, result.P99Ms = rate, t.WritesPerS, t.P99Ms
		} else {
			failed = rate
		}
	}
	if passed == 0 && result.Violations == 0 {
		return result, ErrNoRate
	}
	return result, nil
}

func next(passed, failed float64) float64 {
	switch {
	case passed == 0:
		return failed / 2
	case math.IsInf(failed, 1):
		return passed * growth
	default:
		return math.Sqrt(passed * failed)
	}
}

func (r *Result) add(rate float64, took time.Duration, figs *figures.Result, err error) Trial {
	t := Trial{OfferedPerS: math.Round(rate)}
	if err == nil {
		r.Violations += figs.Violations
		r.ViolationExamples = append(r.ViolationExamples, figs.ViolationExamples...)
		r.CheckedOps += figs.CheckedOps
		writes := figs.Ops["write"]
		t.WritesPerS, t.P99Ms, t.DriverLagP99Ms = math.Round(float64(writes.Completed)/took.Seconds()), writes.P99Ms, figs.DriverLagP99Ms
		t.FailedWrites, t.Elections = figs.Failed(), figs.UnprovokedElections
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
		return fmt.Errorf("%d failed writes and %d unprovoked elections", t.FailedWrites, t.Elections)
	case t.P99Ms >= limitMs:
		return errors.New("too slow")
	}
	return nil
}

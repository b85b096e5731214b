package peak_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/peak"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for name, overload := range map[string]func(*figures.Result){
		"slow":     func(r *figures.Result) { r.Ops["write"] = figures.OpFigures{P99Ms: 100} },
		"failing":  func(r *figures.Result) { r.Ops["write"] = figures.OpFigures{Failed: 1} },
		"electing": func(r *figures.Result) { r.UnprovokedElections++ },
		"stuck":    nil,
		"wrong":    func(r *figures.Result) { r.Violations++ },
	} {
		for _, limit := range []float64{700, 47_000} {
			search := peak.Search{From: 10_000, To: 1e6, Trial: time.Second}
			found, err := search.Run(t.Context(), t.Logf, func(text []byte, _ time.Duration) (*figures.Result, error) {
				w, err := workload.Parse(text, 1)
				if err != nil {
					return nil, err
				}
				rate := w.Groups["writers"].Ops[0].Rate
				r := &figures.Result{Servers: new(figures.Servers), Ops: map[string]figures.OpFigures{"write": {Completed: int64(rate), P99Ms: 99}}}
				if rate > limit && overload == nil {
					return nil, peak.ErrBacklog
				} else if rate > limit {
					overload(r)
				}
				return r, nil
			})
			if err != nil || found.WritesPerS > limit || found.WritesPerS < 0.94*limit || (found.Violations > 0) != (name == "wrong") {
				t.Errorf("%s above %v: found %+v, %v", name, limit, found, err)
			}
		}
	}
}

// The system bursts to 50,000 a second, and keeps up less.
func TestOnlyARateThatWasKeptUpIsReported(t *testing.T) {
	for _, kept := range []float64{0, 9_000, 41_000, 50_000} {
		search := peak.Search{From: 10_000, To: 1e6, Trial: time.Second, Hold: time.Minute, Reads: true}
		found, err := search.Run(t.Context(), t.Logf, func(text []byte, limit time.Duration) (*figures.Result, error) {
			w, err := workload.Parse(text, 1)
			if err != nil {
				return nil, err
			}
			readers, length := w.Groups["readers"], w.Duration.Duration
			if readers.Rate(workload.Write) == 0 || limit <= length {
				t.Errorf("a trial with no writes, or no time to end in %v:\n%s", limit, text)
			}
			rate := readers.Rate(workload.Fetch)
			reads := figures.OpFigures{Completed: int64(rate * length.Seconds()), P99Ms: 99}
			if rate > 50_000 || length == search.Hold && rate > kept {
				reads.P99Ms = 100
			}
			return &figures.Result{Servers: new(figures.Servers), Ops: map[string]figures.OpFigures{"fetch": reads, "write": {P99Ms: 1}}}, nil
		})
		if errors.Is(err, peak.ErrNoRate) != (kept == 0) || found.ReadsPerS > kept || found.ReadsPerS < 0.94*kept || found.HoldS != 60 {
			t.Errorf("%v can be kept up: found %+v, %v", kept, found, err)
		}
	}
}

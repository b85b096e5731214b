package peak_test

import (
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
			found, err := search.Run(t.Context(), t.Logf, func(text []byte) (*figures.Result, error) {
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

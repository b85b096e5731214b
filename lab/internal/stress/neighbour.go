package stress

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// bystanderWorkload is timed by its swaps, each a read from the master and a write,
// which leaves the figures of plain writes to the neighbour.
const bystanderWorkload = `
name: neighbour
seed: 1
warmup: %v
duration: %v
filesets:
  state:   {count: 100000, size: {median: 700, sigma: 1.2}}
  routing: {count: 1, size: {fixed: 1KiB}}
groups:
  rest:
    sessions: 1000
    ops: [{op: cas, on: state, rate: 5000, zipf: 0.7}]
`

const cachers = `
  cachers:
    sessions: 30000
    ops: [{op: read, on: routing, rate: 30000, working_set: 1, watch: true}]
`

const rewriter = `
  neighbour:
    sessions: 1
    ops: [{op: write, on: routing, rate: %g}]
`

// A Neighbour is one way for one client to be a nuisance.
type Neighbour struct {
	Name string
	// It keeps this many writes of this size in flight; or if none, it rewrites a file that many cache.
	inFlight, size int
}

// Neighbours are the three that a cell should shrug off.
var Neighbours = []Neighbour{{"flood", 4096, 1 << 10}, {"bulk", 64, bastion.MaxFileSize}, {Name: "fanout"}}

// A NeighbourResult is what a neighbour did to the rest.
type NeighbourResult struct {
	Neighbour  string  `json:"neighbour"`
	WritesPerS float64 `json:"neighbour_writes_per_s"`
	AloneP99Ms float64 `json:"p99_alone_ms"`
	P99Ms      float64 `json:"p99_ms"`
	Ratio      float64 `json:"ratio"`

	Alone  *figures.Result `json:"alone"`
	Beside *figures.Result `json:"beside"`
}

// Try runs the rest twice for the given time, each on a fresh cell: alone, and
// beside the neighbour. Scale leaves the neighbour as it is.
func (n Neighbour) Try(ctx context.Context, cfg local.Config, took time.Duration, rewritesPerS float64) (*NeighbourResult, error) {
	cfg.Workload = fmt.Appendf(nil, bystanderWorkload, took/2, took)
	if n.inFlight == 0 {
		cfg.Workload = append(cfg.Workload, cachers...)
	}
	alone, err := local.Run(ctx, cfg)
	if err != nil {
		return nil, err
	}
	var written atomic.Int64
	if n.inFlight == 0 {
		cfg.Workload = fmt.Appendf(cfg.Workload, rewriter, rewritesPerS/cfg.Scale)
	} else {
		cfg.Beside = func(ctx context.Context, at local.Stage) error { return n.writeFlatOut(ctx, at, &written) }
	}
	beside, err := local.Run(ctx, cfg)
	if err != nil {
		return nil, err
	}
	before, after := alone.Ops["cas"].P99Ms, beside.Ops["cas"].P99Ms
	if before == 0 {
		return nil, fmt.Errorf("the rest did nothing in %v: raise --scale or --trial", took)
	}
	rate := float64(written.Load()+beside.Ops["write"].Completed) / took.Seconds()
	return &NeighbourResult{n.Name, rate, before, after, after / before, alone, beside}, nil
}

func (n Neighbour) writeFlatOut(ctx context.Context, at local.Stage, written *atomic.Int64) error {
	if err := makeRoot(ctx, at); err != nil {
		return err
	}
	s, err := dial(ctx, at.System, at.Cell.ClientAddrs())
	if err != nil {
		return err
	}
	defer s.Abandon()
	ctx, cancel := context.WithDeadline(ctx, at.End)
	defer cancel()
	var writers sync.WaitGroup
	for i := range n.inFlight {
		writers.Go(func() {
			for data := incompressible(n.size); ctx.Err() == nil && s.Err() == nil; {
				if _, err := s.Write(ctx, file(i), data, system.Write{}); err == nil && time.Now().After(at.Begin) {
					written.Add(1)
				}
			}
		})
	}
	writers.Wait()
	return nil
}

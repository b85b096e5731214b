package stress

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/local"
)

// bystanders have something to lose with their sessions.
const bystanders = `
name: overload
seed: 1
warmup: %v
duration: %v
filesets: {keys: {count: 1000, size: {fixed: 1KiB}}}
groups:
  bystanders:
    sessions: 256
    ephemeral: {dirs: 4, size: 200}
    ops: [{op: write, on: keys, rate: 100}]
`

// writesPerOfferer, in a second, is well within what one process can begin on time.
const writesPerOfferer = 40_000

// An Overload is an offer of more writes than can be answered, from callers who
// each wait only so long.
type Overload struct {
	PeakPerS, Factor float64
	Trial, Deadline  time.Duration

	Offerer  []string // the command that calls RunOfferer
	Offerers int      // 0 for as many as are needed
}

// An Outcome says what became of the writes that were due in the timed part.
type Outcome struct {
	WantedPerS  float64 `json:"wanted_per_s"`
	OfferedPerS float64 `json:"offered_per_s"` // begun before a tenth of their time had gone
	DeadlineMs  float64 `json:"deadline_ms"`
	ShareOfPeak float64 `json:"share_of_peak"` // that was completed

	Completed OutcomeStats `json:"completed"`
	Refused   OutcomeStats `json:"refused"`   // the caller had an error before its deadline
	TimedOut  OutcomeStats `json:"timed_out"` // it had nothing until then

	SessionsLost   int             `json:"sessions_lost"` // writers' and bystanders'
	DriverLagP99Ms float64         `json:"driver_lag_p99_ms"`
	Bystanders     *figures.Result `json:"bystanders"`
}

// An OutcomeStats sums up the writes that ended one way, timed from when they were due.
type OutcomeStats struct {
	PerS  float64 `json:"per_s"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

// Run makes the offer to a fresh cell, with as many proxies as it had at its peak.
func (o Overload) Run(ctx context.Context, cfg local.Config) (*Outcome, error) {
	t := newStats()
	cfg.Workload, cfg.Scale = fmt.Appendf(nil, bystanders, o.Trial/2, o.Trial), 1
	if cfg.Proxies == local.Enough && !cfg.System.Traits().Peer {
		cfg.Proxies = local.ProxiesForWrites(o.PeakPerS)
	}
	cfg.Beside = func(ctx context.Context, at local.Stage) error { return o.offer(ctx, at, t) }
	figs, err := local.Run(ctx, cfg)
	if err != nil {
		return nil, err
	}
	out := &Outcome{
		WantedPerS: o.PeakPerS * o.Factor, OfferedPerS: o.perS(t.onTime), DeadlineMs: o.Deadline.Seconds() * 1000,
		Completed: o.outcomeStats(t.waits[completed]), Refused: o.outcomeStats(t.waits[refused]), TimedOut: o.outcomeStats(t.waits[timedOut]),
		SessionsLost: t.lost + figs.SessionsLost, DriverLagP99Ms: o.outcomeStats(t.waits[begun]).P99Ms, Bystanders: figs,
	}
	out.ShareOfPeak = out.Completed.PerS / o.PeakPerS
	return out, nil
}

func (o Overload) perS(count int64) float64 { return math.Round(float64(count) / o.Trial.Seconds()) }

func (o Overload) outcomeStats(h *hdrhistogram.Histogram) OutcomeStats {
	ms := func(percent float64) float64 {
		return float64(h.ValueAtPercentile(percent)) / float64(time.Millisecond)
	}
	return OutcomeStats{o.perS(h.TotalCount()), ms(50), ms(99)}
}

// offer runs the offerers, and adds up what they report.
func (o Overload) offer(ctx context.Context, at local.Stage, t *stats) error {
	err := makeRoot(ctx, at)
	if err != nil {
		return err
	}
	rate, n := o.PeakPerS*o.Factor, o.Offerers
	if n == 0 {
		n = int(math.Ceil(rate / writesPerOfferer))
	}
	n = min(n, writers)
	done := make(chan error, n)
	for i := range n {
		sessions := (writers + i) / n // these add up to writers
		part := offer{
			Cell: at.Cell.ClientAddrs(), Seed: uint64(i), Sessions: sessions, PerS: rate * float64(sessions) / writers,
			Deadline: o.Deadline, Begin: at.Begin, End: at.End,
		}
		go func() { done <- part.runInChild(ctx, o.Offerer, at, t) }()
	}
	for range n {
		err = errors.Join(err, <-done)
	}
	return err
}

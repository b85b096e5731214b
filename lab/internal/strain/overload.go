package strain

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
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

// The writes are those of package peak.
const (
	writers = 256
	keys    = 10_000
	skew    = 0.99
	size    = 1 << 10

	dispatchers = 16 // each deals out arrivals to its share of the writers
)

// An Overload is an offer of more writes than can be answered, from callers who
// each wait only so long.
type Overload struct {
	PeakPerS, Factor float64
	Trial, Deadline  time.Duration
}

// An Outcome says what became of the writes that were due in the timed part.
type Outcome struct {
	OfferedPerS float64 `json:"offered_per_s"`
	DeadlineMs  float64 `json:"deadline_ms"`
	ShareOfPeak float64 `json:"share_of_peak"` // that was completed

	Completed Fate `json:"completed"`
	Refused   Fate `json:"refused"`   // the caller had an error before its deadline
	TimedOut  Fate `json:"timed_out"` // it had nothing until then

	SessionsLost   int             `json:"sessions_lost"` // writers' and bystanders'
	DriverLagP99Ms float64         `json:"driver_lag_p99_ms"`
	Bystanders     *figures.Result `json:"bystanders"`
}

// A Fate sums up the writes that ended one way, timed from when they were due.
type Fate struct {
	PerS  float64 `json:"per_s"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

// Run makes the offer to a fresh cell.
func (o Overload) Run(ctx context.Context, cfg local.Config) (*Outcome, error) {
	t := &tally{completed: figures.NewHistogram(), refused: figures.NewHistogram(), timedOut: figures.NewHistogram(), lag: figures.NewHistogram()}
	cfg.Workload, cfg.Scale = fmt.Appendf(nil, bystanders, o.Trial/2, o.Trial), 1
	cfg.Beside = func(ctx context.Context, at local.Stage) error { return o.offer(ctx, at, t) }
	figs, err := local.Run(ctx, cfg)
	if err != nil {
		return nil, err
	}
	out := &Outcome{
		OfferedPerS: o.PeakPerS * o.Factor, DeadlineMs: o.Deadline.Seconds() * 1000,
		Completed: o.fate(t.completed), Refused: o.fate(t.refused), TimedOut: o.fate(t.timedOut),
		SessionsLost: t.lost + figs.SessionsLost, DriverLagP99Ms: o.fate(t.lag).P99Ms, Bystanders: figs,
	}
	out.ShareOfPeak = out.Completed.PerS / o.PeakPerS
	return out, nil
}

func (o Overload) fate(h *hdrhistogram.Histogram) Fate {
	ms := func(percent float64) float64 {
		return float64(h.ValueAtPercentile(percent)) / float64(time.Millisecond)
	}
	return Fate{math.Round(float64(h.TotalCount()) / o.Trial.Seconds()), ms(50), ms(99)}
}

func (o Overload) offer(ctx context.Context, at local.Stage, t *tally) error {
	sessions := make([]system.Session, writers)
	for i := range sessions {
		s, err := dial(ctx, at)
		if err != nil {
			return err
		}
		defer s.Abandon()
		sessions[i] = s
	}
	if err := makeRoot(ctx, sessions[0]); err != nil {
		return err
	}
	law, data := workload.NewLaw(keys, skew, 0), incompressible(size)
	var running sync.WaitGroup
	for d := range dispatchers {
		running.Go(func() {
			dice := rand.New(rand.NewPCG(1, uint64(d)))
			for due := range arrivals(ctx, dice, o.PeakPerS*o.Factor/dispatchers, at.End) {
				s, path := sessions[d+dispatchers*dice.IntN(writers/dispatchers)], file(law.Draw(dice))
				running.Go(func() {
					ctx, cancel := context.WithDeadline(ctx, due.Add(o.Deadline))
					defer cancel()
					lag := time.Since(due)
					if _, err := s.Write(ctx, path, data, system.Write{}); due.After(at.Begin) {
						t.record(lag, time.Since(due), o.Deadline, err)
					}
				})
			}
		})
	}
	running.Wait()
	for _, s := range sessions {
		if s.AwaitSafe(ctx) == nil && s.Err() != nil {
			t.lost++
		}
	}
	return nil
}

// arrivals yields the times of a Poisson process, each when it has come or as soon after as it can.
func arrivals(ctx context.Context, dice *rand.Rand, rate float64, end time.Time) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for due := time.Now(); due.Before(end) && ctx.Err() == nil && yield(due); time.Sleep(time.Until(due)) {
			due = due.Add(time.Duration(dice.ExpFloat64() / rate * float64(time.Second)))
		}
	}
}

type tally struct {
	mu                                sync.Mutex
	completed, refused, timedOut, lag *hdrhistogram.Histogram
	lost                              int
}

func (t *tally) record(lag, took, deadline time.Duration, err error) {
	fate := t.completed
	if took >= deadline {
		fate = t.timedOut
	} else if err != nil {
		fate = t.refused
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.lag.RecordValue(int64(max(lag, 0))) // no run is long enough to be out of range
	_ = fate.RecordValue(int64(max(took, 0)))
}

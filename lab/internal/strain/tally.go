package strain

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/bastion/lab/internal/figures"
)

// What is timed, from when a write was due: its beginning, and each of its possible ends.
const (
	begun = iota
	completed
	refused
	timedOut
	moments
)

// A tally counts what became of writes. It is safe for concurrent use.
type tally struct {
	mu     sync.Mutex
	waits  [moments]*hdrhistogram.Histogram
	onTime int64
	lost   int // sessions
}

// A report is a tally on its way from one process to another.
type report struct {
	Waits  [moments]*hdrhistogram.Snapshot
	OnTime int64
	Lost   int
}

func newTally() *tally {
	t := new(tally)
	for i := range t.waits {
		t.waits[i] = figures.NewHistogram()
	}
	return t
}

func (t *tally) record(lag, took, deadline time.Duration, err error) {
	fate := completed
	if took >= deadline {
		fate = timedOut
	} else if err != nil {
		fate = refused
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if lag < deadline/10 {
		t.onTime++
	}
	_ = t.waits[begun].RecordValue(int64(max(lag, 0))) // no run is long enough to be out of range
	_ = t.waits[fate].RecordValue(int64(max(took, 0)))
}

func (t *tally) report() report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := report{OnTime: t.onTime, Lost: t.lost}
	for i, h := range t.waits {
		r.Waits[i] = h.Export()
	}
	return r
}

func (t *tally) add(r report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.onTime, t.lost = t.onTime+r.OnTime, t.lost+r.Lost
	for i, h := range t.waits {
		h.Merge(hdrhistogram.Import(r.Waits[i]))
	}
}

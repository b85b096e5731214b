package stress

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

// A stats counts what became of writes. It is safe for concurrent use.
type stats struct {
	mu     sync.Mutex
	waits  [moments]*hdrhistogram.Histogram
	onTime int64
	lost   int // sessions
}

// A report is a stats value on its way from one process to another.
type report struct {
	Waits  [moments]*hdrhistogram.Snapshot
	OnTime int64
	Lost   int
}

func newStats() *stats {
	t := new(stats)
	for i := range t.waits {
		t.waits[i] = figures.NewHistogram()
	}
	return t
}

func (t *stats) record(lag, took, deadline time.Duration, err error) {
	outcomeStats := completed
	if took >= deadline {
		outcomeStats = timedOut
	} else if err != nil {
		outcomeStats = refused
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if lag < deadline/10 {
		t.onTime++
	}
	_ = t.waits[begun].RecordValue(int64(max(lag, 0))) // no run is long enough to be out of range
	_ = t.waits[outcomeStats].RecordValue(int64(max(took, 0)))
}

func (t *stats) report() report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := report{OnTime: t.onTime, Lost: t.lost}
	for i, h := range t.waits {
		r.Waits[i] = h.Export()
	}
	return r
}

func (t *stats) add(r report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.onTime, t.lost = t.onTime+r.OnTime, t.lost+r.Lost
	for i, h := range t.waits {
		h.Merge(hdrhistogram.Import(r.Waits[i]))
	}
}

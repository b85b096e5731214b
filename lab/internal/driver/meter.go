package driver

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// What is timed besides the operations of the streams.
const (
	opRelease     workload.Op = "release"      // the second half of a lock
	opHolderCheck workload.Op = "holder_check" // an elected holder's check of its own sequencer
)

const maxErrorKinds = 20

// A meter gathers one process's figures.
type meter struct {
	mu         sync.Mutex
	begin, end history.Time // only what is due between them is timed
	part       figures.Part
	opStats    map[workload.Op]*opStats
	reads      []readSecond // by the second in which they were due
	lag        *hdrhistogram.Histogram
	delays     *hdrhistogram.Histogram
	progress   Progress
}

type opStats struct {
	figures.OpCounts
	waits *hdrhistogram.Histogram
}

// A readSecond is the reads that were due in one second.
type readSecond struct {
	waits  *hdrhistogram.Histogram
	failed int64
}

// A timing is the fate of one operation.
type timing struct {
	op              workload.Op
	due, began, end history.Time // began is Never if its lag does not count
	path            string       // of a change to a file
	revision        uint64
	repeats         int64 // how many more hits had the same
	err             error
	failureExpected bool // it went down with a session that we silenced
}

func newMeter() *meter {
	return &meter{opStats: map[workload.Op]*opStats{}, lag: figures.NewHistogram(), delays: figures.NewCoarseHistogram(), part: figures.Part{Errors: map[string]int{}}}
}

func isChange(op workload.Op) bool {
	return op == workload.Write || op == workload.CAS || op == workload.Delete || op == workload.Lock || op == opRelease
}

func isRead(op workload.Op) bool {
	return op == workload.Read || op == workload.Fetch || op == workload.List || op == workload.Leader
}

// record notes that an operation has just ended.
func (m *meter) record(t timing) {
	t.end = history.Now()
	if t.err != nil && !t.failureExpected {
		m.problem(string(t.op), t.err)
	}
	m.recordEnded(t)
}

// recordEnded notes operations whose ends are known.
func (m *meter) recordEnded(timings ...timing) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range timings {
		m.add(&timings[i])
	}
}

func (m *meter) add(t *timing) {
	end, n := t.end, 1+t.repeats
	if t.err == nil {
		m.progress.count(isChange(t.op), end.Sub(t.due))
		m.progress.Reads += int(t.repeats)
	}
	if t.due < m.begin || t.due >= m.end {
		return
	}
	sum := m.opStats[t.op]
	if sum == nil {
		sum = &opStats{waits: figures.NewHistogram()}
		m.opStats[t.op] = sum
	}
	sum.Offered += n
	if t.began != history.Never {
		observe(m.lag, t.began.Sub(t.due), n)
	}
	switch {
	case t.err == nil:
		sum.Completed += n
		observe(sum.waits, end.Sub(t.due), n)
	case t.failureExpected:
		return
	default:
		sum.Failed++
		end = history.Never
	}
	if isChange(t.op) {
		m.part.Changes = append(m.part.Changes, figures.Timing{Path: t.path, Due: t.due, End: end, Revision: t.revision})
	} else if isRead(t.op) {
		m.recordReads(t.due, end, n)
	}
}

func (m *meter) recordReads(due, end history.Time, n int64) {
	second := int(due.Sub(m.begin) / time.Second)
	for len(m.reads) <= second {
		m.reads = append(m.reads, readSecond{waits: figures.NewCoarseHistogram()})
	}
	if end == history.Never {
		m.reads[second].failed++
	} else {
		observe(m.reads[second].waits, end.Sub(due), n)
	}
}

// delay notes a wait for the driver itself, which has just ended.
func (m *meter) delay(count int, wait time.Duration) {
	now := history.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.LongestDelay = max(m.progress.LongestDelay, wait)
	if now >= m.begin && now.Add(-wait) < m.end {
		observe(m.delays, wait, int64(count))
	}
}

// lapse notes that a live session's cache lease has run out.
func (m *meter) lapse(at history.Time) {
	m.update(func(p *figures.Part) {
		m.progress.Lapses++
		if at >= m.begin && at < m.end {
			p.CachesLapsed++
		}
	})
}

func observe(h *hdrhistogram.Histogram, d time.Duration, n int64) {
	_ = h.RecordValues(min(max(int64(d), 0), h.HighestTrackableValue()), n) // it is in range
}

var digits = regexp.MustCompile(`\d+`)

// problem notes an error that a live session should not have met.
func (m *meter) problem(doing string, err error) {
	kind := fmt.Sprintf("%s: %v", doing, err)
	if strings.ContainsAny(kind, "0123456789") { // a herd's errors would otherwise take a core
		kind = digits.ReplaceAllString(kind, "N")
	}
	m.update(func(p *figures.Part) {
		if p.Errors[kind] == 0 && len(p.Errors) >= maxErrorKinds {
			kind = "other errors"
		}
		p.Errors[kind]++
		m.progress.Errors++
	})
}

func (m *meter) update(change func(*figures.Part)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.part)
}

// finish returns the figures, once nothing records any more.
func (m *meter) finish() *figures.Part {
	m.update(func(p *figures.Part) { p.Delays = m.delays.Export() }) // a packed driver's proxies go on
	m.part.Lag, m.part.Ops = m.lag.Export(), map[string]*figures.OpCounts{}
	for op, t := range m.opStats {
		t.Waits = t.waits.Export()
		m.part.Ops[string(op)] = &t.OpCounts
	}
	for _, second := range m.reads {
		m.part.ReadSeconds = append(m.part.ReadSeconds, figures.OpCounts{Failed: second.failed, Waits: second.waits.Export()})
	}
	return &m.part
}

// Progress is what has happened since it was last taken.
type Progress struct {
	Sessions       int // open now
	Reads, Changes int
	Errors, Lapses int
	SlowestChange  time.Duration
	LongestDelay   time.Duration // that was the driver's own
}

func (p *Progress) count(change bool, took time.Duration) {
	if !change {
		p.Reads++
		return
	}
	p.Changes++
	p.SlowestChange = max(p.SlowestChange, took)
}

// Add adds what another process did, or what this one did later.
func (p *Progress) Add(other Progress) {
	p.Sessions += other.Sessions
	p.Reads += other.Reads
	p.Changes += other.Changes
	p.Errors += other.Errors
	p.Lapses += other.Lapses
	p.SlowestChange = max(p.SlowestChange, other.SlowestChange)
	p.LongestDelay = max(p.LongestDelay, other.LongestDelay)
}

// Over describes the progress made in a stretch of time.
func (p Progress) Over(d time.Duration) string {
	return fmt.Sprintf("%d sessions, %.0f reads/s, %.0f changes/s, slowest change %v, %d caches lapsed, %d errors, drivers late by up to %v",
		p.Sessions, float64(p.Reads)/d.Seconds(), float64(p.Changes)/d.Seconds(), p.SlowestChange.Round(100*time.Microsecond), p.Lapses, p.Errors,
		p.LongestDelay.Round(time.Millisecond))
}

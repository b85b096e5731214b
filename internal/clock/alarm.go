package clock

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// alarmResolution is that of Go's own timers on Linux.
const alarmResolution = time.Millisecond

// An Alarm is like the timer of time.AfterFunc, but those that fall due in the same
// millisecond share one timer and one goroutine. To start a goroutine, grow its stack and
// wake a thread for it costs more than most of what a session has to do.
type Alarm struct {
	// Ring is called when the time has come, and must not block. It may still be called just after Stop or Set.
	Ring func()
	// Needs is prefetched while the alarm before this one rings.
	Needs prefetch.Region

	// Guarded by alarms.mu.
	batch *alarmBatch // nil unless it is set
	index int         // in batch.alarms
}

// An alarmBatch is the alarms that ring together. It is never empty while it waits.
type alarmBatch struct {
	at     time.Duration // since start, by Go's monotonic clock
	timer  *time.Timer
	alarms []*Alarm // nil where one has left
	left   int      // how many have
}

var alarms = struct {
	mu      sync.Mutex
	batches map[time.Duration]*alarmBatch
}{batches: map[time.Duration]*alarmBatch{}}

// Set has the alarm ring after d, in place of any time for which it was set.
func (a *Alarm) Set(d time.Duration) {
	now := time.Now()
	alarms.mu.Lock()
	defer alarms.mu.Unlock()
	a.leaveBatch()
	a.batch = batchAfter(now, d)
	a.index = len(a.batch.alarms)
	a.batch.alarms = append(a.batch.alarms, a)
}

// Stop undoes Set.
func (a *Alarm) Stop() {
	alarms.mu.Lock()
	defer alarms.mu.Unlock()
	a.leaveBatch()
}

func batchAfter(now time.Time, d time.Duration) *alarmBatch {
	if isSimulated(now) { // each bubble of testing/synctest has a time of its own, and may share no timer
		return newBatch(0, d)
	}
	elapsed := now.Sub(start)
	at := (elapsed + d).Truncate(alarmResolution) + alarmResolution
	b := alarms.batches[at]
	if b == nil {
		b = newBatch(at, at-elapsed)
		alarms.batches[at] = b
	}
	return b
}

func newBatch(at, after time.Duration) *alarmBatch {
	b := &alarmBatch{at: at}
	b.timer = time.AfterFunc(after, b.ring)
	return b
}

func (a *Alarm) leaveBatch() {
	b := a.batch
	if b == nil {
		return
	}
	a.batch = nil
	b.alarms[a.index] = nil // to move another here would wait for its memory
	b.left++
	if b.left == len(b.alarms) {
		b.timer.Stop()
		b.close()
	}
}

// close lets no more alarms join the batch.
func (b *alarmBatch) close() {
	if alarms.batches[b.at] == b {
		delete(alarms.batches, b.at)
	}
}

func (b *alarmBatch) ring() {
	alarms.mu.Lock()
	b.close()
	b.alarms = slices.DeleteFunc(b.alarms, func(a *Alarm) bool { return a == nil })
	for _, a := range b.alarms {
		prefetch.Object(a)
	}
	for _, a := range b.alarms {
		a.batch = nil
	}
	alarms.mu.Unlock()
	for i, a := range b.alarms {
		if i+1 < len(b.alarms) {
			b.alarms[i+1].Needs.Fetch()
		}
		a.Ring()
	}
}

package driver

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// A dispatcher sleeps in the kernel, since Go's timers are good only to a
// millisecond and every wait is timed from when it was due. A sleep is long
// enough to gather a few arrivals, and short enough to notice being cancelled.
const (
	minSleep = 250 * time.Microsecond
	maxSleep = 100 * time.Millisecond
)

// What is due but finds no room is not yet drawn. It is timed from when it was
// due all the same, and a driver that is behind keeps nothing for it.
const (
	maxBatch = 64 // of one stream
	maxHeld  = 16 << 10
	// maxMissed takes its place for reads, since a hit that is not drawn waits for other sessions' misses.
	// It is a minute of all that a driver may be due, and 120 MB.
	maxMissed = 2_400_000
)

// A driver with over manyReads a second does them every gatherReads, and so wakes less often.
const (
	manyReads   = 10_000
	gatherReads = time.Millisecond
)

// A sink takes arrivals from a dispatcher, and never waits for the cell.
type sink interface {
	// submit also gives those that it holds a turn, so it is called with none too.
	submit([]arrival)
	// holding returns how many arrivals it has yet to begin.
	holding() int
}

// A lane leads some streams to a sink.
type lane struct {
	sources []source
	sink    sink
	room    int       // how many the sink may hold
	batch   []arrival // only for its memory
	// gather is how long arrivals are left to gather between turns. Their waits include it.
	gather    time.Duration
	restUntil history.Time

	noteDelay func(count int, wait time.Duration) // may be nil
	wasFull   bool                                // so what is overdue is the cell's doing, until the lane has caught up
}

// handOn submits what is due, unless the sink is full. It returns when to come again, or Never.
func (l *lane) handOn() (next history.Time) {
	now, room := history.Now(), l.sink.holding() < l.room
	if now < l.restUntil {
		return l.restUntil
	}
	next = history.Never
	l.batch = l.batch[:0]
	for _, src := range l.sources {
		if room {
			l.batch = src.draw(l.batch, now)
		}
		next = min(next, src.next)
	}
	l.wasFull = l.wasFull || !room
	if l.noteDelay != nil && len(l.batch) > 0 && !l.wasFull {
		l.noteDelay(len(l.batch), now.Sub(l.batch[0].due))
	}
	l.wasFull = l.wasFull && next <= now
	l.sink.submit(l.batch)
	switch {
	case room && next <= now:
		return atOnce
	case l.sink.holding() > 0:
		return now
	}
	l.restUntil = now.Add(l.gather)
	return max(next, l.restUntil)
}

// atOnce asks a dispatcher not to sleep at all.
const atOnce history.Time = 0

// dispatch hands on every arrival when it is due, whatever has become of the earlier ones.
// The lanes take turns, so one that is behind delays another by a batch at most.
func dispatch(ctx context.Context, sleep func(time.Duration), lanes ...*lane) {
	for ctx.Err() == nil {
		next := history.Never
		for _, l := range lanes {
			next = min(next, l.handOn())
		}
		if next == history.Never {
			return
		}
		if next != atOnce {
			sleep(min(max(next.Sub(history.Now()), minSleep), maxSleep))
		}
	}
}

func shortSleep(d time.Duration) {
	spec := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&spec, nil) // waking early does no harm
}

// rawSleep does not tell Go, if Go can spare the thread. Told, it wakes its
// monitor after each sleep, and that then looks about every 20 µs.
func rawSleep(d time.Duration) {
	if threadToSpare {
		clock.Doze(d)
	} else {
		shortSleep(d)
	}
}

var threadToSpare = runtime.GOMAXPROCS(0) >= 4

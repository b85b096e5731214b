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
)

// A sink takes arrivals from a dispatcher, and never waits for the cell.
type sink interface {
	// submit also gives those that it holds a turn, so it is called with none too.
	submit([]arrival)
	// holding returns how many arrivals it has yet to begin.
	holding() int
}

// dispatch hands on every arrival when it is due, whatever has become of the
// earlier ones, unless the sink already holds maxHeld.
func dispatch(ctx context.Context, sources []source, to sink, shortSleep func(time.Duration)) {
	var batch []arrival
	for ctx.Err() == nil {
		now, next, room := history.Now(), history.Never, to.holding() < maxHeld
		batch = batch[:0]
		for _, src := range sources {
			if room {
				batch = src.draw(batch, now)
			}
			next = min(next, src.next)
		}
		to.submit(batch)
		switch {
		case room && next <= now:
		case next == history.Never && to.holding() == 0:
			return
		case to.holding() > 0:
			shortSleep(minSleep)
		default:
			shortSleep(min(max(next.Sub(history.Now()), minSleep), maxSleep))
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

package driver

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// A dispatcher sleeps in the kernel, since Go's timers are good only to a
// millisecond and every wait is timed from when it was due. A nap is long
// enough to gather a few arrivals, and short enough to notice being cancelled.
const (
	shortestNap = 250 * time.Microsecond
	longestNap  = 100 * time.Millisecond
	// maxBatch is of one stream. The rest of what is due is not yet drawn, so a
	// driver that is behind holds nothing for it.
	maxBatch = 64
)

var errOverwhelmed = errors.New("the driver's backlog of operations is full: the cell has stalled, or the scale is too large for this machine")

// A sink takes arrivals from a dispatcher, and never waits for the cell.
type sink interface {
	// submit returns false if there is no room.
	submit([]arrival) bool
	// quiet reports whether it can do without another submit.
	quiet() bool
}

// dispatch hands on every arrival when it is due, whatever has become of the
// earlier ones.
func dispatch(ctx context.Context, sources []source, to sink, nap func(time.Duration)) error {
	var batch []arrival
	for ctx.Err() == nil {
		now, next := history.Now(), history.Never
		batch = batch[:0]
		for _, src := range sources {
			batch = src.draw(batch, now)
			next = min(next, src.next)
		}
		if !to.submit(batch) {
			return errOverwhelmed
		}
		if !to.quiet() {
			next = min(next, now.Add(shortestNap))
		}
		if next == history.Never {
			return nil
		}
		if next > now {
			nap(min(max(next.Sub(history.Now()), shortestNap), longestNap))
		}
	}
	return ctx.Err()
}

func nap(d time.Duration) {
	spec := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&spec, nil) // waking early does no harm
}

// napUnseen does not tell Go, if Go can spare the thread. Told, it wakes its
// monitor after each nap, and that then looks about every 20 µs.
func napUnseen(d time.Duration) {
	if threadToSpare {
		clock.Doze(d)
	} else {
		nap(d)
	}
}

var threadToSpare = runtime.GOMAXPROCS(0) >= 4

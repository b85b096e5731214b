package driver

import "github.com/tallowmere/bastion/lab/internal/history"

const (
	// maxFills is how many misses a process has at the cell at once. When reads
	// outrun the cell, as they do from empty caches, more would only queue there,
	// and their answers would then queue in front of the process's renewals.
	maxFills = 256
	// maxRetries is how many of the backlog get a turn with each batch.
	maxRetries = 256
)

// A reader is the sink for reads through the cache.
//
// Nearly all are hits, which take far less time than waking a thread, so the
// dispatcher does them itself. That also keeps a driver that is behind to one
// thread: if its backlog were worked off by thousands of goroutines, each good
// for a whole slice of time, its KeepAlives would wait for them all.
//
// Misses wait their turn, still timed from when they were due. By then the
// cache may have been filled by another, so it is tried again; but it counts as
// the miss that it was, or holding it back would flatter the cache.
type reader struct {
	hit       func(arrival) bool // does it, if it is one
	flush     func()             // follows some hits
	recount   func()             // turns a hit into a miss
	fillers   *pool
	extra     int          // how many fills it may have beyond maxFills, for the other processes that it stands for
	unlimited history.Time // from then on maxFills does not apply

	missed []arrival
	fills  []arrival // only for its memory
}

func (r *reader) submit(arrivals []arrival) {
	room := maxFills + r.extra
	if history.Now() >= r.unlimited {
		room = maxWorkers
	}
	room -= r.fillers.load()
	r.fills = r.fills[:0]
	for n := 0; n < maxRetries && len(r.missed) > 0 && len(r.fills) < room; n++ {
		if a := r.missed[0]; r.hit(a) {
			r.recount()
		} else {
			r.fills = append(r.fills, a)
		}
		r.missed = r.missed[1:]
	}
	for _, a := range arrivals {
		switch {
		case r.hit(a):
		case len(r.missed) == 0 && len(r.fills) < room:
			r.fills = append(r.fills, a)
		default:
			r.missed = append(r.missed, a)
		}
	}
	r.fillers.submit(r.fills)
	r.flush()
}

func (r *reader) holding() int { return len(r.missed) }

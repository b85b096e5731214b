package lease

// A ZooKeeper session has no grace period to cover a pause of the master, and its client never gives it up.
// So its lease stands still while the master does (L5). A dead client's session still
// ends once the master has listened for one lease in all, however often that pauses.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// NoGrace is the shortest grace period that a session can have, for zero stands for the cell's.
const NoGrace = 1

// maxPauses bounds those that are kept apart. Past it the oldest two are joined, which can only keep a session longer.
const maxPauses = 1024

// A pause is a gap between Ticks that was long enough to be a stall.
type pause struct{ from, to clock.Instant }

// pauses are in order, and do not overlap.
type pauses []pause

// with adds a gap, if it is a pause, and forgets those that no lease can have outlasted.
func (ps pauses) with(from, to clock.Instant) pauses {
	if len(ps) > 0 {
		from = max(from, ps[len(ps)-1].to)
	}
	if to.Sub(from) <= stall {
		return ps
	}
	ps = append(ps, pause{from, to})
	for ps.after(ps[0].to, 2*pb.MaxSessionLease) < from {
		ps = ps[1:]
	}
	if len(ps) > maxPauses {
		ps = slices.Replace(ps, 0, 2, pause{ps[0].from, ps[1].to})
	}
	return ps
}

// after returns when the master will have listened for so long since start, unless it pauses again.
func (ps pauses) after(start clock.Instant, length time.Duration) clock.Instant {
	end := start.Add(length)
	for _, p := range ps {
		if start < p.to && p.from < end {
			end = end.Add(p.to.Sub(max(p.from, start)))
		}
	}
	return end
}

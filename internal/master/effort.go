package master

// A batch is bounded by its bytes, but some requests are small and dear: a listing,
// an Inspect, a Revalidate, and a change that touches much. A batch of them
// would keep the master from its heartbeats until it was deposed, and then the
// proxy would send the same batch to its successor (F3). So the master does only
// so much of such work between Flushes, and tells the rest to ask again. That
// work is a pool like any other, so one principal cannot spend it all.
//
// That keeps the master in office, but another principal's every call would still wait for
// such a turn. So while others are calling, each has only a quarter of the time for this work.

import (
	"maps"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
)

const (
	// maxEffort lets one principal have five to ten milliseconds' worth, at most one request over.
	maxEffort = 3 << 15
	// listedEffort is that of an entry in a listing, a claim in an Inspect, or an invalidation in a renewal.
	listedEffort = 3
	// touchEffort is that of a unit of state.TouchWork, such as a directory that a change makes without naming it.
	touchEffort = 16

	// While others are calling, a unit of effort is paid for in this time, which is about four
	// times as long as it takes. A principal may go on until it owes effortSavings.
	effortPace    = 600 * time.Nanosecond
	effortSavings = 4 * time.Millisecond
	// callingFor is how long after its last call a principal counts as calling.
	callingFor = 100 * time.Millisecond
)

// effort accounts for each principal's dear work.
type effort struct {
	turn    *share.Pool
	callers share.Recent
	paidAt  map[string]clock.Instant // by principal, for those that owed something at the last Flush or have since
}

func newEffort() effort {
	return effort{turn: share.NewPool(maxEffort), paidAt: map[string]clock.Instant{}}
}

// allows reports whether a principal may do so much now.
func (e *effort) allows(now clock.Instant, principal string, n int) bool {
	return e.turn.Fits(principal, n) && e.paidAt[principal] <= now.Add(effortSavings)
}

func (e *effort) charge(now clock.Instant, principal string, n int) {
	e.turn.Force(principal, n)
	if n > 0 && e.callers.Besides(now, principal) {
		e.paidAt[principal] = max(e.paidAt[principal], now).Add(time.Duration(n) * effortPace)
	}
}

func (e *effort) endTurn(now clock.Instant) {
	e.turn.Reset()
	maps.DeleteFunc(e.paidAt, func(_ string, at clock.Instant) bool { return at <= now })
}

// afford counts the effort of a change, unless it is dear and must wait.
func (m *Master) afford(principal string, c *pb.Command) bool {
	n := touchEffort * m.state.TouchWork(c)
	if n > 0 && !m.effort.allows(m.now, principal, n) {
		return false
	}
	m.effort.charge(m.now, principal, n)
	return true
}

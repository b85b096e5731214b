package master

// A batch is bounded by its bytes, but some requests are small and expensive: a listing,
// an Inspect, a Revalidate, and a change that touches much. A batch of them
// would keep the master from its heartbeats until it was deposed, and then the
// proxy would send the same batch to its successor (F3). So the master does only
// so much of such work between Flushes, and puts off the rest (deferred.go). That
// work is a pool like any other, so one principal cannot spend it all.
//
// That keeps the master in office, but another principal's every call would still wait for
// such a turn. So while others are calling, each has only a quarter of the time for this work.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
)

const (
	// maxTurnCost lets one principal have five to ten milliseconds' worth, at most one request over.
	maxTurnCost = 3 << 15
	// listedCost is the cost of an entry in a listing, or a claim in an Inspect.
	listedCost = 3
	// deferredCost is that of looking at a call again, even if its answer turns out to be at hand.
	deferredCost = 16
	// touchCost is the cost of a unit of state.TouchWork, such as a directory that a change makes without naming it.
	touchCost = 16

	// While others are calling, a unit of cost is paid for in this time, which is about four
	// times as long as it takes. A principal may go on until it owes maxTimeOwed.
	timePerCost = 600 * time.Nanosecond
	maxTimeOwed = 4 * time.Millisecond
)

// The cpuBudget accounts for each principal's expensive work, in units of cost. The coordinator and the shards share it.
type cpuBudget struct {
	mu      share.Mutex
	turn    *share.Pool
	callers share.Recent[string]
	time    share.Limiter[string] // by principal

	contention share.Contention
}

func newCPUBudget() cpuBudget {
	return cpuBudget{turn: share.NewPool(maxTurnCost)}
}

// allowsRead reports whether a principal may make an expensive read now. Reads that wait are always
// first in line, so they leave a part of the budget for the changes that cannot wait, but must be sent again.
func (b *cpuBudget) allowsRead(now clock.Instant, principal string) bool {
	return b.allows(now, principal, maxTurnCost/8, maxTimeOwed)
}

// allows reports whether a principal may do so much now.
func (b *cpuBudget) allows(now clock.Instant, principal string, n int, maxDebt time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.turn.Fits(principal, n) && b.time.Debt(now, principal) <= maxDebt // mutant:B3-allows
}

func (b *cpuBudget) charge(now clock.Instant, principal string, n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turn.Force(principal, n)
	if n > 0 && b.callers.Besides(now, principal) {
		b.time.Charge(now, principal, time.Duration(n)*timePerCost)
	}
}

func (b *cpuBudget) endTurn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turn.Reset()
}

// terms returns what the proxies should do for the sake of light principals.
func (b *cpuBudget) terms(now clock.Instant) share.Terms {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.contention.Terms(now)
}

func (b *cpuBudget) noteSmallCommit(took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.contention.NoteSmallCommit(took)
}

// noteCall counts a principal as calling.
func (b *cpuBudget) noteCall(now clock.Instant, principal string, d share.Demand) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.callers.Note(principal, now.Add(share.CallingFor))
	b.contention.Note(now, principal, d)
}

// admit charges a change's cost, unless the principal must wait.
func (b *cpuBudget) admit(now clock.Instant, principal string, n int) bool {
	if n == 0 {
		return true
	}
	if !b.allows(now, principal, n, 2*maxTimeOwed) {
		return false
	}
	b.charge(now, principal, n)
	return true
}

// charge counts work that this reader has done for a principal.
func (rd *reader) charge(now clock.Instant, principal string, n int) {
	rd.charged += n
	rd.admission.cpu.charge(now, principal, n)
}

package master

// The log is one queue, so a principal that keeps it full makes every other's
// changes slow, however few those are. While several principals are making changes,
// each therefore has an assured rate, which is never held back. What it sends beyond
// that enters the log in bursts, and after each it pauses for longer than the log
// took over the burst. So the others find the log clear of it most of the time,
// whatever the log's speed. A principal that is alone is not held back at all.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// assuredPerSecond is in bytes, as changes are weighed: about twice the main job's.
	// A principal can save up assuredFor of it, which covers the backlog after a failover.
	assuredPerSecond = 16 << 20
	assuredFor       = 250 * time.Millisecond

	burstBytes  = proposalBytes // at most one change over
	pauseFactor = 4             // a pause is so many times as long as its burst

	// activeFor is how long after its last change a principal counts as making changes.
	activeFor = time.Second
)

// A throttle divides the log's time among principals.
type throttle struct {
	tenants []*tenant          // the active ones, oldest first
	byName  map[string]*tenant // the same
}

// A tenant is a principal that is making changes.
type tenant struct {
	name        string
	activeUntil clock.Instant
	waiting     []*change // ready for the log, oldest first
	assured     pace

	inBurst    int // bytes of its burst that are not yet applied; no other begins until this is 0
	burstBegan clock.Instant
	pauseUntil clock.Instant
}

// add takes a change that is ready for the log, and passes it to include now or later.
func (th *throttle) add(now clock.Instant, ch *change, include func(*change)) {
	t := th.byName[ch.principal]
	if t == nil {
		t = &tenant{name: ch.principal}
		th.byName[t.name], th.tenants = t, append(th.tenants, t)
	}
	t.activeUntil = now.Add(activeFor)
	if len(t.waiting) == 0 && th.assures(now, t, ch) {
		include(ch)
		return
	}
	t.waiting = append(t.waiting, ch)
}

func (th *throttle) assures(now clock.Instant, t *tenant, ch *change) bool {
	return len(th.tenants) == 1 || t.assured.spend(now, time.Duration(ch.size)*time.Second/assuredPerSecond, assuredFor)
}

// release passes to include the waiting changes whose time has come.
func (th *throttle) release(now clock.Instant, include func(*change)) {
	for _, t := range th.tenants {
		for len(t.waiting) > 0 && th.assures(now, t, t.waiting[0]) {
			include(t.pop())
		}
		if t.inBurst > 0 || now < t.pauseUntil {
			continue
		}
		for t.burstBegan = now; len(t.waiting) > 0 && t.inBurst < burstBytes; {
			ch := t.pop()
			ch.burst = t
			t.inBurst += ch.size
			include(ch)
		}
	}
}

func (t *tenant) pop() *change {
	ch := t.waiting[0]
	t.waiting[0], t.waiting = nil, t.waiting[1:]
	return ch
}

// applied notes that a change has been through the log.
func (th *throttle) applied(now clock.Instant, ch *change) {
	if t := ch.burst; t != nil {
		ch.burst = nil
		t.inBurst -= ch.size
		t.pauseUntil = now.Add(pauseFactor * now.Sub(t.burstBegan))
	}
}

// expire forgets the principals that have stopped making changes.
func (th *throttle) expire(now clock.Instant) {
	th.tenants = slices.DeleteFunc(th.tenants, func(t *tenant) bool {
		idle := now >= t.activeUntil && len(t.waiting) == 0 && t.inBurst == 0
		if idle {
			delete(th.byName, t.name)
		}
		return idle
	})
}

package master

// The log is one queue, and a change that finds it busy waits for the syncs ahead of it.
// So a principal that keeps it busy makes every other's changes several times slower,
// however few those are. The throttle lets a principal have in the log at once:
//
//   - any amount, if no other principal is making changes;
//   - sharedBytes, if others are;
//   - modestBytes, while another that keeps within modestBytes is using the log. What
//     it has beyond that goes in bursts, and after each it pauses for as long as the
//     log took over the burst. So the log is clear of it half of the time, at any speed.

import (
	"math"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/share"
)

const (
	// These are bytes as changes are weighed, so modestBytes is four small changes.
	modestBytes = 4 * changeOverhead
	sharedBytes = 2 << 20

	// A burst has up to burstBytes, and assuredPerSecond for the time since the last. That
	// is about twice the main job's rate, which therefore gets through even a slow log.
	burstBytes       = 256 << 10
	assuredPerSecond = 16 << 20

	// A pause is as long as its burst, so that each side has half of the time. After a large
	// burst it is longer, since the stores and the garbage collector have yet to deal with that.
	largeBurst       = 128 << 10
	largePauseFactor = 3
	maxPause         = 200 * time.Millisecond

	// How long after a change its principal counts as making changes, and as using the log.
	activeFor = time.Second
	modestFor = 10 * time.Millisecond
)

// A throttle divides the log's time among principals.
type throttle struct {
	tenants []*tenant          // the active ones, oldest first
	byName  map[string]*tenant // the same

	modest       int          // the sum of the tenants'
	latelyModest share.Recent // those whose modest change was applied within modestFor
}

// A tenant is a principal that is making changes.
type tenant struct {
	name        string
	activeUntil clock.Instant
	waiting     []*change // ready for the log, oldest first
	logged      int       // bytes in proposals
	modest      int       // changes in proposals that left logged within modestBytes

	burst      int // bytes of the burst that is in the log; 0 again once logged is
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
	t.activeUntil, ch.tenant = now.Add(activeFor), t
	if len(t.waiting) > 0 || t.logged+ch.size > th.allowance(now, t) {
		t.waiting = append(t.waiting, ch)
		return
	}
	t.logged += ch.size
	ch.modest = t.logged <= modestBytes
	if ch.modest {
		t.modest++
		th.modest++
	}
	include(ch)
}

// yields reports whether a tenant must leave the log to another.
func (th *throttle) yields(now clock.Instant, t *tenant) bool {
	return th.modest > t.modest || th.latelyModest.Besides(now, t.name)
}

// allowance returns how much a tenant may have in the log, but for a burst.
func (th *throttle) allowance(now clock.Instant, t *tenant) int {
	switch {
	case len(th.tenants) == 1:
		return math.MaxInt
	case !th.yields(now, t):
		return sharedBytes
	case t.burst > 0 || now < t.pauseUntil:
		return 0
	}
	return modestBytes
}

// release passes to include the waiting changes whose time has come.
func (th *throttle) release(now clock.Instant, include func(*change)) {
	for _, t := range th.tenants {
		switch {
		case len(t.waiting) == 0:
		case !th.yields(now, t):
			t.burst = 0
			t.release(th.allowance(now, t), include)
		case t.logged == 0 && now >= t.pauseUntil:
			assured := min(now.Sub(t.burstBegan), maxPause) * assuredPerSecond / time.Second
			t.release(burstBytes+max(int(assured), 0), include)
			t.burst, t.burstBegan = t.logged, now
		}
	}
}

// release includes waiting changes until the tenant has so much in the log, at most one change over.
func (t *tenant) release(most int, include func(*change)) {
	for len(t.waiting) > 0 && t.logged < most {
		ch := t.waiting[0]
		t.waiting[0], t.waiting = nil, t.waiting[1:]
		t.logged += ch.size
		include(ch)
	}
}

// applied notes that a change has been through the log.
func (th *throttle) applied(now clock.Instant, ch *change) {
	t := ch.tenant
	if t == nil {
		return // it is the master's own
	}
	t.logged -= ch.size
	if ch.modest {
		ch.modest = false
		t.modest--
		th.modest--
		th.latelyModest.Note(t.name, now.Add(modestFor))
	}
	if t.burst > 0 && t.logged == 0 {
		pause := now.Sub(t.burstBegan)
		if t.burst >= largeBurst {
			pause *= largePauseFactor
		}
		t.burst, t.pauseUntil = 0, now.Add(min(pause, maxPause))
	}
}

// expire forgets the principals that have stopped making changes.
func (th *throttle) expire(now clock.Instant) {
	th.tenants = slices.DeleteFunc(th.tenants, func(t *tenant) bool {
		idle := now >= t.activeUntil && len(t.waiting) == 0 && t.logged == 0
		if idle {
			delete(th.byName, t.name)
		}
		return idle
	})
}

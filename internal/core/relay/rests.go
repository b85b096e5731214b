package relay

// A hurried caller beside a flood is given half of the time (share.Contention). The master says when, so that all proxies
// keep their floods back together. In the other half a flood goes as fast as the cell can, so no rate is fixed.
//
// A flood is a principal that has had far more unanswered than that caller, for most of the time.
// A burst is not one, and nor is a fleet whose calls are answered as they come.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A principal crowds the cell while it has floodFactor times as much unanswered as the hurried caller.
	floodFactor = 8
	// A fleet whose callers are not hurried must also have more than so many calls or bytes, or a rest would only add to their waits.
	fleetFloodCalls = 192
	fleetFloodBytes = 1 << 20
	// It is a flood once it has done so for floodAfter longer than it has not. It remembers twice that.
	floodAfter = share.WorkFor
	// Large changes rest for so much longer, since the stores and the garbage collector go on with them after their answers.
	largeRest = share.WorkFor / 2
)

// terms are what the master has lately asked for the sake of light principals.
type terms struct {
	shortQueue  bool
	sharedUntil clock.Instant // the cell is contended
	sparedBytes int           // while it is
	restUntil   clock.Instant
}

func (t *terms) hear(now clock.Instant, d *pb.Downlink) {
	if d.Shared {
		t.sharedUntil = now.Add(share.CallingFor)
		t.sparedBytes = int(d.SparedBytes)
	} else if d.Taken > 0 {
		t.sharedUntil = 0
	}
	if d.Taken > 0 {
		t.shortQueue = d.ShortQueue || d.Shared
	}
	if d.RestMicros > 0 && now >= t.restUntil.Add(share.WorkFor/2) { // batches that come late must not join two rests
		t.restUntil = now.Add(min(time.Duration(d.RestMicros)*time.Microsecond, share.RestFor))
	}
}

// rests reports whether a call must wait for the end of its principal's rest.
func (t *terms) rests(now clock.Instant, call turn) bool {
	until := t.restUntil
	if call.class == classLargeChange {
		until = until.Add(largeRest)
	}
	return now < until && call.client.tenant.demand.crowded >= floodAfter // mutant:B3-rests
}

// measure counts the time since a principal's unanswered calls last changed. A rest does not count, since any principal's calls pile up in one.
func (t *terms) measure(now clock.Instant, p *principalDemand) {
	since := p.measuredAt
	p.measuredAt = max(now, since)
	if p.crowded >= floodAfter {
		since = max(since, min(now, t.restUntil))
	}
	crowds := now < t.sharedUntil && p.unansweredBytes >= floodFactor*max(t.sparedBytes, callOverhead)
	keepsUp := p.isFleet && p.unanswered <= fleetFloodCalls && p.unansweredBytes <= fleetFloodBytes
	passed := max(now.Sub(since), 0)
	if !crowds || keepsUp {
		passed = -passed
	}
	p.crowded = min(max(p.crowded+passed, 0), 2*floodAfter)
}

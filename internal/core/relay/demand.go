package relay

// Only a proxy sees both a call and the answer before it. So it judges what each call shows of its caller's demand,
// and tells the master. Both then hold busy principals back only for a caller who gains by that: see share.Contention.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A call is prompt if it follows an answer within promptGap, and within twice the time that the answer took. The network's time is added.
	promptGap    = pb.QueueTarget / 4
	maxPromptGap = pb.QueueTarget // see noteAnswer
	// A connection is hurried from so many more prompt calls than others, each of which counts twice. It remembers twice as many.
	hurriedFrom = 4

	// A quiet principal sends no more than these in a second, or quietBurst's worth at once.
	quietCalls = 1000
	quietBytes = 512 << 10
	quietBurst = 100 * time.Millisecond

	// A principal is heavy for heavyFor after it has had more than heavyCalls unanswered, since their answers may all leave together.
	heavyCalls = pb.MaxLanes / 2
	heavyFor   = time.Second
	// So is one that makes this many more unhurried calls a second than hurried ones. One hurried client does not speak for its fleet.
	fleetCalls = 200
)

// A pace tells whether some calls follow each other's answers.
type pace struct {
	promptUntil clock.Instant
	prompt      int // see hurriedFrom
}

// noteCall reports whether the caller is hurried.
func (p *pace) noteCall(now clock.Instant) bool {
	if now <= p.promptUntil {
		p.prompt = min(p.prompt+1, 2*hurriedFrom)
	} else {
		p.prompt = max(p.prompt-2, 0)
	}
	return p.prompt >= hurriedFrom
}

// A principalDemand is what all of a principal's connections ask of the cell.
type principalDemand struct {
	unanswered      int // of the calls that are due an answer
	unansweredBytes int // of those
	heavyUntil      clock.Instant
	isFleet         bool
	peakBytes       int // the most of unansweredBytes lately
	peakUntil       clock.Instant

	crowded    time.Duration // see terms.measure
	measuredAt clock.Instant

	sent, unhurried meter
	passing         pace // of the connections that have neither opened a session nor renewed one, since a gateway makes one for each call
}

// A meter tells whether calls have lately cost more time than has passed. It forgets an excess within quietBurst.
type meter struct{ paidAt clock.Instant }

// add takes a cost, which may be negative, and reports whether more than quietBurst is owed.
func (m *meter) add(now clock.Instant, cost time.Duration) bool {
	m.paidAt = min(max(m.paidAt, now).Add(cost), now.Add(2*quietBurst))
	return m.paidAt.Sub(now) > quietBurst
}

// isDueAnAnswer is false for a request that may rightly wait for long.
func isDueAnAnswer(r *pb.Request) bool {
	return r.Await == nil && !r.Read.GetWait() && !r.Feed.GetWait()
}

func (c *client) paceOfCalls() *pace {
	if c.stamp == 0 && c.leaseUntil == 0 {
		return &c.tenant.demand.passing
	}
	return &c.pace
}

// noteRequest takes a request of some size, whether or not it will be admitted, and returns what it shows.
func (c *client) noteRequest(now clock.Instant, r *pb.Request, size int) share.Demand {
	p := &c.tenant.demand
	isHurried, fleetCost := false, time.Duration(0)
	if isDueAnAnswer(r) {
		isHurried = c.paceOfCalls().noteCall(now)
		fleetCost = share.Cost(1, fleetCalls)
	}
	if isHurried {
		fleetCost = -fleetCost
	}
	if p.unanswered > heavyCalls {
		p.heavyUntil = now.Add(heavyFor)
	}
	if bytes := p.unansweredBytes + size + overhead(r); bytes >= p.peakBytes || now >= p.peakUntil {
		p.peakBytes = bytes
		p.peakUntil = now.Add(heavyFor)
	}
	p.isFleet = p.unhurried.add(now, fleetCost)
	asksMuch := p.sent.add(now, max(share.Cost(1, quietCalls), share.Cost(size, quietBytes)))
	d := share.Demand{Unhurried: !isHurried, Quiet: !isHurried && !asksMuch, Heavy: p.isFleet || now < p.heavyUntil}
	if isHurried && !d.Heavy {
		d.Bytes = p.peakBytes
	}
	return d
}

// noteAnswer takes a call that is being answered.
func (c *client) noteAnswer(now clock.Instant, k *call) {
	if !isDueAnAnswer(k.Request) {
		return
	}
	took := now.Sub(k.queuedAt)
	gap := min(2*took, promptGap)
	if c.calls.len() == 1 { // a proxy that was slow to answer it will be slow to read the next
		gap = max(gap, min(took/2, maxPromptGap))
	}
	c.paceOfCalls().promptUntil = now.Add(c.roundTrip + gap)
}

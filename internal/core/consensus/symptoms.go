package consensus

// From outside, a sick master looks for a while like one that has stalled once, or is working hard. So followers
// are slow to complain, and can still be wrong. But the master can tell: it is sick if its process is paused again and
// again, or if its own pings are late while it runs. Neither depends on how much work is queued for its loop.
//
// With such a symptom it resigns as soon as a majority so much as suspect it, which shows that they are better off.
// With none, and a full loop, it puts their complaints of slow pings down to the load (P11).

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// MinPause is the shortest gap in a timer of 10 ms that shows that a process was kept from running.
const MinPause = 20 * time.Millisecond

// symptoms are what a master has measured of itself.
type symptoms struct {
	paused stress        // how much longer it has lately been paused than running
	late   time.Duration // for which its round trip to a majority has been late, without a break

	saturatedUntil clock.Instant // see Saturated

	tickedAt clock.Instant
	pass     time.Duration // the longest of the loop's recent passes, as the gaps between ticks show it
}

// Paused says that the whole process has just been kept from running for so long, which is at least MinPause.
func (n *Node) Paused(gap time.Duration) {
	if ld := n.leader; ld != nil {
		counted := min(gap, n.cfg.slowLimit()/3) // so that it takes several
		// It counts twice, since watchSymptoms takes all time for running.
		ld.symptoms.paused.add(2*counted, true, n.cfg.slowLimit())
	}
}

// Saturated says that the loop has had a core, and no time to spare, for a period that ends now.
func (n *Node) Saturated(now clock.Instant, period time.Duration) {
	if ld := n.leader; ld != nil {
		ld.symptoms.saturatedUntil = extendExcuse(ld.symptoms.saturatedUntil, now, period)
	}
}

func (ld *leader) watchSymptoms(now clock.Instant, elapsed time.Duration) {
	s := &ld.symptoms
	s.paused.add(elapsed, false, ld.cfg.slowLimit())
	gap := now.Sub(max(s.tickedAt, ld.began))
	s.tickedAt = now
	s.pass = max(gap, s.pass-gap/2)

	trip, isKnown := ld.peers.paths.toMajority(now, ld.log.position.members, "", func(p *path) time.Duration { return p.delay(now) })
	inLoop := 2 * s.pass // a ping waits for the end of one pass, and its pong for another
	if isKnown && trip <= slowFactor*ld.tracker.tripWithoutMaster()+inLoop+ld.cfg.slowMargin() {
		s.late = 0
	} else {
		s.late += min(elapsed, ld.cfg.heartbeatInterval())
	}
	ld.peers.isLateAsMaster = isKnown && s.late > 0 && !ld.isSick() // so that one late ping does not count for long
}

// isSick reports whether a symptom has lasted for longer than one stall could explain.
func (ld *leader) isSick() bool {
	limit := ld.cfg.slowLimit()
	return time.Duration(ld.symptoms.paused) >= limit*3/4 || ld.symptoms.late >= limit/2
}

// isOnlyLoaded reports whether the master's loop is full, and it finds nothing else wrong.
func (ld *leader) isOnlyLoaded(now clock.Instant) bool {
	return now < ld.symptoms.saturatedUntil && !ld.isSick()
}

// tripWithoutMaster returns the quickest round trip that a follower has to a majority of the others, or zero if none has said.
func (t *progressTracker) tripWithoutMaster() (quickest time.Duration) {
	for _, f := range t.followers {
		if f.majorityTrip > 0 && (quickest == 0 || f.majorityTrip < quickest) {
			quickest = f.majorityTrip
		}
	}
	return quickest
}

package consensus

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A gap between a master's messages is late by however much it exceeds usualGap.
	// Heartbeats are repeated every 10 ms.
	usualGap = 15 * time.Millisecond
	// Each late gap lengthens the timeout by timeoutPerLateness times its lateness.
	timeoutPerLateness = 3
	// gapHalfLife is how soon half of that is forgotten.
	gapHalfLife = 5 * time.Second
)

// RepeatDelay returns how long after a heartbeat its repeats should begin. They are most of what an idle
// master sends, so on a narrow network they only stand in for a heartbeat that is late.
func RepeatDelay(heartbeat *pb.PeerMessage) time.Duration {
	if heartbeat.Narrow {
		return 35 * time.Millisecond
	}
	return 0
}

// A detector fits the election timeout to the gaps that have been seen between a
// master's messages. It is short where heartbeats are regular, and long on machines
// or networks that are too busy for that. Safety does not depend on it.
//
// Lateness adds up, because many small delays are the best warning of a large one.
type detector struct {
	shortest, longest time.Duration // the timeout's bounds

	extra   time.Duration // what was added to the shortest timeout at extraAt; at most longest
	extraAt clock.Instant
}

// newDetector starts at the longest timeout, since nothing is known yet.
func newDetector(now clock.Instant, shortest, longest time.Duration) detector {
	return detector{shortest: shortest, longest: longest, extra: longest, extraAt: now}
}

// observe takes a silence that has turned out to be no failure.
func (d *detector) observe(now clock.Instant, gap time.Duration) {
	if gap > usualGap {
		d.extra, d.extraAt = min(d.remaining(now)+timeoutPerLateness*(gap-usualGap), d.longest), now
	}
}

func (d *detector) remaining(now clock.Instant) time.Duration {
	return time.Duration(float64(d.extra) * math.Exp2(-float64(now.Sub(d.extraAt))/float64(gapHalfLife)))
}

// timeout returns how long the master may be silent before it is taken to have failed.
func (d *detector) timeout(now clock.Instant) time.Duration {
	return min(d.shortest+d.remaining(now), d.longest)
}

const (
	// An election was needless if the master that had fallen silent answers a ping within absentAfter.
	// One such is put down to chance. Each further one doubles the timeout, so many times at most.
	maxTimeoutDoublings = 2
	// needlessFor is how long after the last of them they are remembered.
	needlessFor = time.Minute
)

// A backoff lengthens the election timeout while masters are replaced that were only short of CPU. Each election
// voids the caches that have lapsed and has every call sent again, so the next master would be shorter still.
type backoff struct {
	silent      string        // the master that was last replaced for its silence, until it answers
	silentSince clock.Instant // when that began

	needless int // elections
	until    clock.Instant
}

// notePong takes a sign of life from a replica.
func (b *backoff) notePong(now clock.Instant, from string) {
	if from != b.silent {
		return
	}
	b.silent = ""
	if now.Sub(b.silentSince) >= absentAfter {
		return
	}
	if now >= b.until {
		b.needless = 0
	}
	b.needless++
	b.until = now.Add(needlessFor)
}

// timeout returns how long the master may be silent.
func (b *backoff) timeout(now clock.Instant, d *detector) time.Duration {
	if now >= b.until || b.needless < 2 {
		return d.timeout(now)
	}
	base := min(d.longest, DefaultElectionTimeout) // a longer one has little of P10's 5 s to spare
	return max(d.timeout(now), base<<min(b.needless-1, maxTimeoutDoublings))
}

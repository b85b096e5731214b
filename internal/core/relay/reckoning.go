package relay

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A reckoning is a relay's estimate of the newest master's term clock, had that never stopped. A relay gives up on a
// client only a cache lease after it passed on a renewal or an answer, whose batch bore the term clock. So the reckoning
// is by then past that client's horizon. It goes with each acknowledgement of wide invalidations: see master/horizon.go.
type reckoning struct {
	epoch uint64
	// The batch that gives the highest estimate: its term clock, and when it came.
	termClock int64
	cameAt    clock.Instant
	hasGap    bool // a batch of this epoch had no term clock, as with a master of an earlier release
}

// note takes each batch from a master, before anything in it is passed on.
func (k *reckoning) note(now clock.Instant, d *pb.Downlink) {
	if d.Epoch > k.epoch {
		*k = reckoning{epoch: d.Epoch, termClock: d.TermClock, cameAt: now}
	}
	switch {
	case d.Epoch != k.epoch:
	case d.TermClock <= 0:
		k.hasGap = true
	case d.TermClock > k.estimate(now):
		k.termClock = d.TermClock
		k.cameAt = now
	}
}

func (k *reckoning) estimate(now clock.Instant) int64 {
	return k.termClock + int64(clock.LessDrift(now.Sub(k.cameAt))) // mutant:C6-noReckoning
}

// at returns the estimate for the master of an epoch, rounded up, or zero if there is none.
func (k *reckoning) at(now clock.Instant, epoch uint64) int64 {
	if epoch != k.epoch || k.hasGap { // mutant:C6-reckoningGap
		return 0
	}
	return k.estimate(now) + 1
}

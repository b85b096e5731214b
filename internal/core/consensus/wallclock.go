package consensus

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// One wall clock that is days wrong must not stop a cell. As master's it would stamp every log
// wrongly, and after a power cut it would find its own log expired, though that may be the longest.
//
// So each pong tells the time. A replica goes by the others' clocks if most of the voters that it hears, itself included,
// disagree with its own in one direction, and are nearer to the last commit in its log. A master's log is no second opinion.
// A cell that has a master has a fresh log, so then half of those voters are enough: the log breaks the tie.
// No two clocks that keep within wallClockError can disagree that much, so for those the expiry rule is unchanged.

const (
	// maxSkewError is the longest round trip by which another's clock is read.
	maxSkewError = time.Hour
	// maxSkew is the most by which two clocks that are right enough can seem to differ.
	maxSkew = 2*wallClockError + 2*maxSkewError
	// maxUncorrectedSkew is the most by which a clock can differ from the others, and seem to be within maxSkew.
	maxUncorrectedSkew = maxSkew + maxSkewError
)

// A skew is how far another replica's wall clock was ahead of ours.
type skew struct {
	ahead  time.Duration
	readAt clock.Instant // zero if it never was
}

// compareWallClocks takes the time of day in a pong, and sets the calendar's correction.
func (h *peerHealth) compareWallClocks(now clock.Instant, pong *pb.PeerMessage, hasMaster bool) {
	p, own := h.paths[pong.From], h.cfg.TimeOfDay()
	isPrompt := pong.ToRun == h.self.run && now.Sub(clock.Instant(pong.Round)) < h.cfg.scaled(maxSkewError)
	if p == nil || pong.UnixSeconds == nil || !isPrompt {
		return
	}
	p.skew = skew{ahead: time.Unix(*pong.UnixSeconds, 0).Sub(own), readAt: now}
	calendar, lastCommit := &h.log.calendar, h.log.electorate.lastCommit()
	correction, isTied := h.commonSkew(now)
	isBorneOut := own.Add(correction).Sub(lastCommit).Abs() < own.Sub(lastCommit).Abs()
	isBelieved := isBorneOut || h.self.leading
	if isTied {
		// Once broken, a tie stays so through an election, and through a stamp that was read before the correction.
		wasBroken := (correction - calendar.correction).Abs() < maxSkew
		isBelieved = isBorneOut && hasMaster || wasBroken
	}
	if !isBelieved {
		correction = 0
	}
	calendar.correction = correction
}

// commonSkew returns the median of the voters' skews, ours included, or zero if that is within maxSkew.
// It reports a tie if just half of them are beyond that, and then returns the nearest of those.
func (h *peerHealth) commonSkew(now clock.Instant) (median time.Duration, isTied bool) {
	skews := []time.Duration{0}
	for name, p := range h.paths {
		if h.log.position.members.isVoter(name) && p.skew.readAt != 0 && now.Sub(p.skew.readAt) < absentAfter {
			skews = append(skews, p.skew.ahead)
		}
	}
	slices.Sort(skews)
	lower, upper := skews[(len(skews)-1)/2], skews[len(skews)/2]
	switch {
	case upper < -maxSkew:
		return upper, false
	case lower > maxSkew:
		return lower, false
	case lower < -maxSkew:
		return lower, true
	case upper > maxSkew:
		return upper, true
	}
	return 0, false
}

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
	told   time.Time     // what that clock showed
	readAt clock.Instant // zero if it never was
}

// compareWallClocks takes the time of day in a pong, and sets the calendar's correction.
func (h *peerHealth) compareWallClocks(now clock.Instant, pong *pb.PeerMessage, hasMaster bool) {
	p, own := h.paths[pong.From], h.cfg.TimeOfDay()
	isPrompt := pong.ToRun == h.self.run && now.Sub(clock.Instant(pong.Round)) < h.cfg.scaled(maxSkewError)
	if p == nil || pong.UnixSeconds == nil || !isPrompt {
		return
	}
	told := time.Unix(*pong.UnixSeconds, 0)
	p.skew = skew{ahead: told.Sub(own), told: told, readAt: now}
	var skews []time.Duration
	for _, s := range h.votersSkews(now) {
		skews = append(skews, s.ahead)
	}
	h.log.calendar.correction = h.correction(own, skews, hasMaster)
}

// readForStamp returns the time of day for a master's stamp. The calendar would not do: after a step of
// our clock it is wrong until the next pongs. So this compares the very reading with what the last pongs told.
//
// Only stamps go by that. If the machine has been frozen, those pongs are older than they seem, which makes
// a stamp too early, and so is safe. To judge a log's age by them would not be.
func (h *peerHealth) readForStamp(now clock.Instant) time.Time {
	own := h.cfg.TimeOfDay()
	var lastReadAt clock.Instant // after a pause no pong is recent, and our clock may have stepped in it
	for name, p := range h.paths {
		if h.log.position.members.isVoter(name) {
			lastReadAt = max(lastReadAt, p.skew.readAt)
		}
	}
	var skews []time.Duration
	for _, s := range h.votersSkews(lastReadAt) {
		since := clock.LessDrift(now.Sub(s.readAt)) * time.Duration(h.cfg.CalendarSpeed)
		skews = append(skews, s.told.Add(since).Sub(own))
	}
	if len(skews) == 0 {
		return own.Add(h.log.calendar.correction)
	}
	return own.Add(h.correction(own, skews, true))
}

// votersSkews returns those of the other voters that have lately answered.
func (h *peerHealth) votersSkews(now clock.Instant) (skews []skew) {
	for name, p := range h.paths {
		if h.log.position.members.isVoter(name) && p.skew.readAt != 0 && now.Sub(p.skew.readAt) < absentAfter {
			skews = append(skews, p.skew)
		}
	}
	return skews
}

// correction returns what to add to a reading of our clock, given how far the other voters' are ahead of it.
func (h *peerHealth) correction(own time.Time, skews []time.Duration, hasMaster bool) time.Duration {
	lastCommit := h.log.electorate.lastCommit()
	correction, isTied := commonSkew(skews)
	isBelieved := own.Add(correction).Sub(lastCommit).Abs() < own.Sub(lastCommit).Abs()
	switch {
	case !isTied:
		isBelieved = isBelieved || h.self.leading
	case !hasMaster: // a tie that the log has broken stays so through an election
		isBelieved = (correction - h.log.calendar.correction).Abs() < maxSkew
	}
	if !isBelieved {
		return 0
	}
	return correction
}

// commonSkew returns the median of the other voters' skews and ours, or zero if that is within maxSkew.
// It reports a tie if just half of them are beyond that, and then returns the nearest of those.
func commonSkew(others []time.Duration) (median time.Duration, isTied bool) {
	skews := append([]time.Duration{0}, others...)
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

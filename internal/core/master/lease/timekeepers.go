package lease

// A master that was paused with its clock, as in a live migration, sees no break in its proxies' answers.
// A proxy on its own machine has noticed nothing either. Only another machine's clock can tell.
//
// So followers and proxies are the master's timekeepers: each answer has a reading of the sender's clock.
// That clock's lead over the master's can grow only by drift, unless the master's has stopped.
// Time is *verified* once enough timekeepers, which were answering before it, have shown no such growth after it.
// A session is not expired until the end of its lease is verified. Time that never can be breaks every streak.
//
// Enough is the followers that make a quorum. An expiry needs those anyway, so it never waits for one that is down.
// A sole voter makes do with two proxies, of which at most one is its own, and so does a master whose followers give no readings.
// model/timekeepers.pml checks the followers' part, and handovers.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Reading is one timekeeper's answer.
type Reading struct {
	From       uint64        // a follower's run, or a proxy's id
	AskedAt    clock.Instant // on the master's clock
	AnsweredAt clock.Instant // on the timekeeper's; zero from a follower of an earlier release
}

type timekeeper struct {
	id   uint64
	lead time.Duration // the most by which its clock can be ahead of the master's, unless that has stopped

	since         clock.Instant // it can speak only for the time after this
	heardAt       clock.Instant // its last prompt answer, or zero
	lastAskedAt   clock.Instant
	verifiedUntil clock.Instant
}

// timekeepers has what a master knows of its own clock.
type timekeepers struct {
	timeout time.Duration // that of a streak
	quorum  int           // how many followers make one with the master

	followers, proxies []timekeeper
	oldFollowerUntil   clock.Instant // a follower that gives no readings is taken to be answering until then

	verifiedUntil clock.Instant
	isVerifying   bool // timekeepers, and not the lack of any, brought verifiedUntil to where it is
	hasStopped    bool // a reading has proved a stop since the last call of verify
}

// longestStop is the longest that cannot break a streak, with a heartbeat's interval before it and another after.
func (t *timekeepers) longestStop() time.Duration { return t.timeout - 2*pb.Heartbeat }

func (t *timekeepers) isAnswering(now clock.Instant, k timekeeper) bool {
	return k.heardAt != 0 && now.Sub(k.heardAt) <= t.timeout
}

// canVerify reports whether a timekeeper can speak for the time that is not yet verified.
// A stop takes no time on the master's clock, so an answer at the very instant will not do.
func (t *timekeepers) canVerify(now clock.Instant, k timekeeper) bool {
	return t.isAnswering(now, k) && k.since < t.verifiedUntil // mutant:verified-canVerify
}

// hear takes a reading from one of the followers or of the proxies, and returns that set.
func (t *timekeepers) hear(now clock.Instant, set []timekeeper, r Reading) []timekeeper {
	// The reading was made between AskedAt and now, whatever delayed it.
	leastLead, mostLead := r.AnsweredAt.Sub(now), r.AnsweredAt.Sub(r.AskedAt)
	i := slices.IndexFunc(set, func(k timekeeper) bool { return k.id == r.From })
	if i < 0 {
		set = slices.DeleteFunc(set, func(k timekeeper) bool { return !t.isAnswering(now, k) })
		i = len(set)
		set = append(set, timekeeper{id: r.From, lead: mostLead, lastAskedAt: r.AskedAt})
	}
	k := &set[i]
	if r.AskedAt < k.lastAskedAt {
		return set
	}
	elapsed := r.AskedAt.Sub(k.lastAskedAt)
	k.lastAskedAt = r.AskedAt
	hasGrown := mostLead-k.lead > t.longestStop()
	k.lead = min(k.lead+clock.PlusDrift(elapsed)-elapsed, mostLead)
	if leastLead-k.lead > t.longestStop() { // mutant:verified-hear
		t.hasStopped = true
		k.lead = mostLead
	}
	if now.Sub(r.AskedAt) > t.timeout {
		return set
	}
	if k.heardAt == 0 || hasGrown && !t.isAnswering(now, *k) { // after a long silence, the allowance for drift could hide a stop
		k.since = now
	}
	k.heardAt = now
	if mostLead-k.lead <= t.longestStop() {
		k.verifiedUntil = r.AskedAt // mutant:verified-askedAt
	}
	return set
}

// verifiedBy returns until when so many of a set have verified the time, if that many can.
func (t *timekeepers) verifiedBy(now clock.Instant, set []timekeeper, needed int) (until clock.Instant, ok bool) {
	times := make([]clock.Instant, 0, 128)
	for _, k := range set {
		if t.canVerify(now, k) {
			times = append(times, k.verifiedUntil)
		}
	}
	if needed == 0 || len(times) < needed {
		return 0, false
	}
	slices.Sort(times)
	return times[len(times)-needed], true
}

func (t *timekeepers) hasQuorum(now clock.Instant) bool {
	answering := 0
	for _, k := range t.followers {
		if t.isAnswering(now, k) {
			answering++
		}
	}
	return answering >= t.quorum
}

// verify brings verifiedUntil up to date. It reports whether the clock may have stopped since the last verified time.
func (t *timekeepers) verify(now clock.Instant) (mayHaveStopped bool) {
	mayHaveStopped, t.hasStopped = t.hasStopped, false
	needsProxies := t.quorum == 0 || now < t.oldFollowerUntil
	until, ok := t.verifiedBy(now, t.followers, t.quorum)
	if !ok && needsProxies {
		until, ok = t.verifiedBy(now, t.proxies, 2)
	}
	switch {
	case ok:
		t.verifiedUntil = max(t.verifiedUntil, until)
		t.isVerifying = true
	case needsProxies || t.hasQuorum(now): // there is nobody else to wait for
		mayHaveStopped = mayHaveStopped || t.isVerifying // mutant:verified-verify
		t.verifiedUntil = now
		t.isVerifying = false
	}
	return mayHaveStopped
}

// handOver returns what the followers' clocks should read now.
func (t *timekeepers) handOver(now clock.Instant) (clocks []*pb.HandoverState_Clock) {
	for _, k := range t.followers {
		if t.canVerify(now, k) {
			clocks = append(clocks, &pb.HandoverState_Clock{Run: k.id, Reading: int64(now.Add(k.lead))})
		}
	}
	return clocks
}

// inherit takes the clocks of a note, the writer's among them. It returns how long ago the note seems to have been
// written, which includes any stop that the writer had not yet learned of. That is not known if our own is missing.
func (t *timekeepers) inherit(now clock.Instant, clocks []*pb.HandoverState_Clock, ownRun uint64) (age time.Duration, isKnown bool) {
	i := slices.IndexFunc(clocks, func(c *pb.HandoverState_Clock) bool { return c.Run == ownRun })
	if i < 0 {
		return 0, false
	}
	writtenAt := clock.Instant(clocks[i].Reading)
	for _, c := range clocks {
		if c.Run != ownRun { // mutant:verified-inherit
			lead := clock.Instant(c.Reading).Sub(writtenAt)
			t.followers = append(t.followers, timekeeper{id: c.Run, lead: lead, heardAt: now, lastAskedAt: now})
		}
	}
	t.verifiedUntil = now
	t.isVerifying = true
	return now.Sub(writtenAt), true
}

// SetQuorum says how many followers make a quorum with the master.
func (t *Table) SetQuorum(followers int) { t.clocks.quorum = followers }

// HearFollower takes a voter's answer. Shards may be running.
func (t *Table) HearFollower(now clock.Instant, r Reading) {
	if r.AnsweredAt == 0 {
		t.clocks.oldFollowerUntil = now.Add(t.clocks.timeout)
		return
	}
	t.clocks.followers = t.clocks.hear(now, t.clocks.followers, r)
}

// InheritClocks takes those of a handover's note. There are none after a failover, or from a master of an earlier release.
func (t *Table) InheritClocks(now clock.Instant, clocks []*pb.HandoverState_Clock, ownRun uint64) {
	if len(clocks) == 0 {
		return
	}
	age, isKnown := t.clocks.inherit(now, clocks, ownRun)
	if !isKnown || t.noteHandoverGap(now, age) { // mutant:verified-InheritClocks
		t.expiry.streaks.breakAll(now, now.Add(-pb.MaxSessionLease))
	}
	t.verifyTime(now)
}

// verifyTime gives the expiry what the timekeepers have shown.
func (t *Table) verifyTime(now clock.Instant) {
	e := &t.expiry
	if t.clocks.verify(now) {
		e.streaks.breakAll(now, e.verifiedUntil)
	}
	e.verifiedUntil = t.clocks.verifiedUntil
	e.inheritedHeardAt = e.streaks.inheritedHeardAt()
	e.streaks.forgetBroken(now, e.verifiedUntil)
}

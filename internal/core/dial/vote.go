package dial

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A vote greets a new caller's servers in rounds, so that its Census can tell which cell they mean.
// Those of a round are greeted side by side, so a hung one delays no other (P10).
type vote struct {
	rounds  int
	redraws int
	targets []string // of the round that is under way, if any
	endsAt  clock.Instant
	nextAt  clock.Instant
	slowest time.Duration // the longest that a server has taken to connect and answer
	// hasMaster says that some cell which may be meant has one. Until then a session could not be opened anyway.
	hasMaster bool
	roll      rollCall
}

func (v *vote) noteAnswer(now clock.Instant, a *attempt) {
	v.slowest = max(v.slowest, a.roundTrip+now.Sub(a.since))
}

// beginVote gives look-ups a head start, since they may spare all greetings.
func (d *Dialer) beginVote(now clock.Instant) {
	d.effort.vote = &vote{nextAt: now.Add(2 * minPause)}
	d.lookUpForCensus(now)
}

func (d *Dialer) lookUpForCensus(now clock.Instant) {
	for _, name := range d.census.Lookups() {
		if d.caller.LooksUp {
			d.lookUp(now, name)
		} else {
			d.census.Resolved(name, nil)
		}
	}
}

// holdForVote takes an answer from a cell that is not known to be meant. If that may yet prove so, it sees that
// there is a vote. It reports whether it has kept the connection, which spares another handshake afterwards.
func (d *Dialer) holdForVote(now clock.Instant, a *attempt) bool {
	e, w := d.effort, a.welcome
	if d.isConnected() || !e.given.Identity.Matches(w) || d.census.Meant(d.caller.Purpose) != nil {
		return false
	}
	if e.vote == nil {
		d.beginVote(now)
	}
	e.vote.noteAnswer(now, a)
	e.vote.hasMaster = e.vote.hasMaster || !w.NoMaster
	isAsGood := func(b *attempt) bool {
		return b.stage == held && b.welcome.CellId == w.CellId && (w.NoMaster || !b.welcome.NoMaster)
	}
	if w.Error != nil || slices.ContainsFunc(e.attempts, isAsGood) {
		return false
	}
	a.beginHold(now)
	return true
}

func (d *Dialer) advanceVote(now clock.Instant) {
	e, v := d.effort, d.effort.vote
	d.timeTargets()
	isAwaited := func(a *attempt) bool {
		return a.stage != held && a.stage != probing && slices.Contains(v.targets, a.server)
	}
	if v.targets != nil && (!slices.ContainsFunc(e.attempts, isAwaited) || e.isDue(now, v.endsAt)) { // mutant:identity-advanceVote
		d.census.EndRound(v.targets)
		v.targets = nil
		d.lookUpForCensus(now)
		if v.redraws < maxRedraws && d.census.HasHeardOnlyOthers() {
			v.redraws++
			v.nextAt = now
		}
	}
	isResolving := v.rounds == 0 && e.isLookingUp() && !e.isDue(now, v.nextAt)
	isCallingRoll := !isResolving && d.callRoll(now)
	switch {
	case d.caller.Need != ForCensus && d.census.Meant(d.caller.Purpose) != nil:
		d.endVote(now)
	case v.targets != nil:
	case isCallingRoll && d.caller.Need != ForCensus: // a proxy goes on looking for a master
	case v.rounds == 0 && !e.isLookingUp(), e.isDue(now, v.nextAt):
		d.beginRound(now)
		d.advanceVote(now) // a target that was greeted earlier may have had its time
	}
}

// timeTargets lets the round last until each handshake has had its turn.
func (d *Dialer) timeTargets() {
	e, v := d.effort, d.effort.vote
	for _, server := range v.targets {
		if a := e.attemptAt(server, greeting); a != nil {
			v.endsAt = max(v.endsAt, a.since.Add(turn+a.distance()))
		}
	}
}

func (t *table) isLookingUp() bool {
	for _, host := range t.names {
		if host.isPending {
			return true
		}
	}
	return false
}

func (d *Dialer) beginRound(now clock.Instant) {
	e, v := d.effort, d.effort.vote
	v.rounds++
	most, longest := maxTargets, turn
	switch {
	case d.caller.Need == ForCensus: // proxies are few, and many clients wait for each
		longest = turn / 5
	case !d.mayConnect():
		most = 1
	case d.caller.Need == ForSession && !v.hasMaster: // one answer from a server that has a master is likely to settle it
		most = min((v.rounds+1)/2, maxTargets)
	}
	v.targets = d.census.BeginRound(most)
	v.endsAt = now.Add(turn)
	v.nextAt = now.Add(d.pause(v.rounds+1-v.redraws, longest))
	for _, server := range v.targets {
		isRecent := func(a *attempt) bool {
			return a.stage == greeting && a.server == server && now.Sub(a.since) < longestWait
		}
		if a := e.attemptAt(server, queued); a != nil {
			d.greet(now, a)
		} else if d.caller.Need != ForSession || !slices.ContainsFunc(e.attempts, isRecent) {
			d.connect(now, e.find(server))
		}
	}
}

func (d *Dialer) endVote(now clock.Instant) {
	e := d.effort
	e.vote = nil
	e.useless = 0
	e.misses = 0
	e.pauseUntil = now
}

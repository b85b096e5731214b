package consensus

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A follower is what a replica keeps in order to follow a master and to replace it:
// what it knows of the last one, the election timer, and its own last vote.
type follower struct {
	cfg   *Config
	rand  *rand.Rand
	self  *localReplica
	log   *raftLog
	peers *peerHealth
	out   *output

	master   masterContact // the master last heard from; this replica itself, if it led last
	received clock.Instant // when an entry last came from another replica, or we started
	timer    electionTimer
	referral referral // the last, since a master was heard

	poll       *pb.PeerMessage // the newest
	owesAnswer bool
	learner    commitLearner

	votedFor   candidacy
	deferred   *pb.PeerMessage // the last pre-vote that we ignored for having a live master, or an election that we may yet win, since we last heard a master
	waitReason string          // why the last campaign failed
	sickUntil  clock.Instant   // having resigned for a fault of its own, it asks until then to be passed over

	// stalledUntil is set when it steps down because its entries or its probes were not getting through. That leaves
	// it with the longest log, so it would win any election that it began. Until then it lets the others go first.
	stalledUntil clock.Instant
}

// A masterContact is what a follower knows of its master.
type masterContact struct {
	name   string
	id     uint64
	run    uint64
	term   uint64
	round  uint64 // the highest seen in term
	commit uint64 // likewise
	heard  clock.Instant

	receivingUntil clock.Instant // until then, a message from it is taken to be on its way in

	disconnected bool // its connections have closed since it was heard
	resigned     bool // it has stepped down, and nothing more from it is heeded
	departure    departure
}

// departureBefore says what became of this master, to the winner of a later term.
func (m masterContact) departureBefore(term uint64) departure {
	switch {
	case m.name == "":
		return departure{reason: "the cell had no master"}
	case m.resigned:
		d := departure{reason: m.name + " resigned because " + cmp.Or(m.departure.reason, "it was asked to"), sick: m.departure.sick}
		d.served = m.departure.released
		if m.departure.released && term == m.term+1 { // mutant:L1-departureBefore
			d.released, d.note = true, m.departure.note
		}
		return d
	case m.disconnected:
		return departure{reason: m.name + "'s connection closed"}
	}
	return departure{reason: m.name + " fell silent"}
}

// A candidacy is one run's bid for one term.
type candidacy struct{ run, term uint64 }

// heardFromMaster takes note of a message from the master of this term or a later one, and restarts the election timer.
func (f *follower) heardFromMaster(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term != f.master.term {
		f.noteMasterReplaced()
		f.master = masterContact{name: msg.From, id: msg.FromId, run: msg.FromRun, term: msg.Term, heard: now}
	}
	if msg.Term == f.votedFor.term {
		f.votedFor = candidacy{} // mutant:suspension-heardFromMaster
	}
	f.timer.detector.observe(now, now.Sub(f.master.heard))
	if msg.Narrow {
		f.timer.detector.observe(now, f.cfg.ElectionTimeout) // the gaps are about to grow: see RepeatDelay
	}
	f.master.heard, f.master.disconnected = now, false
	if fromMaster(msg) {
		f.referCandidate()
	}
	f.timer.elections, f.waitReason, f.deferred, f.referral = 0, "", nil, referral{}
	f.campaignInTurn(now, f.timer.silence(now))
}

// noteMasterReplaced remembers the last master, if it was replaced only because it fell silent.
func (f *follower) noteMasterReplaced() {
	if m := &f.master; m.heard != 0 && !m.resigned && !m.disconnected {
		f.timer.backoff.silent = m.name
		f.timer.backoff.silentSince = m.heard
	}
}

// becameMaster takes note that this replica has won its term.
func (f *follower) becameMaster() {
	f.noteMasterReplaced()
	f.timer.elections, f.waitReason = 0, ""
	f.master = masterContact{name: f.self.name, term: f.self.term}
}

// knownMaster returns the name of this term's master, if it has been heard from lately.
func (f *follower) knownMaster(now clock.Instant) string {
	m := &f.master
	if f.self.leading || m.term == f.self.term && m.heard != 0 && !m.resigned && now.Sub(m.heard) < f.cfg.ElectionTimeout {
		return m.name
	}
	return ""
}

// hasLiveMaster reports whether we know of a live master, and so should not help a
// replica that merely cannot hear it. That ends well before our own timeout,
// as the two of us may have heard our last heartbeats at different times.
func (f *follower) hasLiveMaster(now clock.Instant) bool {
	m := &f.master
	alive := m.term == f.self.term && m.heard != 0 && !m.disconnected && !m.resigned
	return f.self.leading || alive && now.Sub(m.heard) < f.timer.silence(now)*2/3
}

// confirmVote tells a candidate that our vote, or our report of being lost or a learner, stands.
func (f *follower) confirmVote(msg *pb.PeerMessage) {
	if f.self.state == lost || f.log.isUnpromoted(msg) || f.votedFor == (candidacy{msg.FromRun, msg.Term}) && f.self.term == msg.Term {
		reply := f.self.reply(pb.PeerMessage_CONFIRM_REPLY, msg, msg.Term)
		reply.Round = msg.Round
		f.out.send(reply)
	}
}

// campaignInTurn sets the election timer to a wait, and then this replica's turn.
// Turns begin after the last master, so that two seldom campaign at once.
func (f *follower) campaignInTurn(now clock.Instant, wait time.Duration) {
	if now < f.stalledUntil {
		wait += f.cfg.commitTimeout()
	}
	turn := f.timer.detector.timeout(now)/10 + f.peers.roundTrip
	before := f.log.position.members.votersBetween(f.master.name, f.cfg.Name)
	f.timer.set(now, wait+turn*time.Duration(before)+f.randomUpTo(turn/4))
}

// awaitMaster sets the timer for when no master has been heard yet: one may be in the making.
func (f *follower) awaitMaster(now clock.Instant) {
	f.campaignInTurn(now, f.cfg.ElectionTimeout+3*f.peers.exchangeTime())
}

// awaitVotes sets the timer for the next campaign, should this one fail.
func (f *follower) awaitVotes(now clock.Instant) {
	timeout := f.timer.detector.timeout(now)
	wait := timeout/2 + f.randomUpTo(timeout/2) + 3*f.peers.exchangeTime()
	if f.timer.elections > 1 { // votes keep being split, so chance is too little beside the round trip: take turns
		wait += f.peers.roundTrip * time.Duration(f.log.position.members.votersBetween(f.master.name, f.cfg.Name))
	}
	f.timer.set(now, wait)
}

func (f *follower) randomUpTo(d time.Duration) time.Duration {
	return time.Duration(f.rand.Int64N(int64(d)))
}

// An electionTimer says when a replica that has no master campaigns.
type electionTimer struct {
	detector   detector
	backoff    backoff
	campaignAt clock.Instant
	yielded    bool // campaignAt has been put off for another candidate
	elections  int  // votes cast since a master was last known
}

// silence returns how long a master may be silent.
func (t *electionTimer) silence(now clock.Instant) time.Duration {
	return t.backoff.timeout(now, &t.detector)
}

// set starts the timer. It waits longer after repeated elections, which may
// be failing because the disks need longer than that to save a vote.
func (t *electionTimer) set(now clock.Instant, wait time.Duration) {
	t.campaignAt, t.yielded = now.Add(wait<<min(max(0, t.elections-1), 3)), false
}

// yield puts our own campaign off until a given time, to let another finish. It does so only
// once, or candidates that cannot win might for ever hold back the one that can.
func (t *electionTimer) yield(until clock.Instant) {
	if until > t.campaignAt && !t.yielded {
		t.campaignAt, t.yielded = until, true
	}
}

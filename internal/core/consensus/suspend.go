package consensus

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The suspension rule (P10 while a voter is long away).
//
// Without a sure majority a quorum takes every voter (quorum.go), so one dead machine would make any reboot
// of the others wait for an operator. A master therefore suspends a silent voter, by an admission that names no
// run. Nothing is then committed with that voter's help, so nothing is lost by doing without its answer.
// A majority is as large as before. The voter returns like any new run, by being admitted.
//
// model/identity loses a commit without any one of these conditions:
//
//  1. A voter is excused only if its suspension is known to be committed, and is its last admission in the whole log.
//  2. From when that is appended until its return is committed, it adds nothing to a majority, even as a doubtful voter.
//  3. A vote is not confirmed after its run has followed another master of that term (follower.heardFromMaster).
//  4. A copied member counts as bad until its survivor has reached every term in which the copy voted.

func (a admission) isSuspension() bool { return a.run == 0 && a.index != 0 }

// excuses reports whether the quorum of every voter does without a member (condition 1).
func (e *electorate) excuses(id uint64) bool {
	last := e.admissions[id]
	return last.isSuspension() && last.index <= e.applied // mutant:suspension-excuses
}

// mayBeSuspended reports whether a member has a suspension, and no later admission that has been applied (condition 2).
func (e *electorate) mayBeSuspended(id uint64) bool {
	return e.admissions[id].isSuspension() || slices.ContainsFunc(e.replaced[id], admission.isSuspension) // mutant:suspension-mayBeSuspended
}

// committedBeforeSuspension returns the commit index in the last suspension that is not yet applied, or zero.
// Without it a restart could take voters that had long returned for suspended too, and so be left with no majority.
func (l *raftLog) committedBeforeSuspension() (index uint64) {
	for _, e := range l.tail.between(l.position.Index, l.tail.last()) {
		if hasTag(e, tagAdmission) {
			var a pb.PeerAdmission
			must(a.UnmarshalVT(e.Data[1:])) // entries are checked as they arrive
			index = max(index, a.Committed) // mutant:suspension-committed
		}
	}
	return index
}

// suspendIfSilent proposes to suspend a voter that has long been silent. If it reports true, the caller must drain raft.
func (ld *leader) suspendIfSilent(now clock.Instant, f *progress) (proposed bool) {
	members := ld.log.position.members
	switch {
	case ld.silenceOf(now, f) < ld.cfg.SuspendAfter:
		return false
	case !ld.serving(now), !ld.log.position.history.begun:
		return false
	case !members.isVoter(f.name), ld.log.electorate.admissions[f.id].isSuspension():
		return false
	}
	round := ld.tracker.callRoll(now)
	if !ld.tracker.hasMajorityWithout(now, f, round) || ld.isChangingMembers() {
		return false // it might not commit, and would then only keep the voter from helping when it returns
	}
	if !ld.propose(now, tagAdmission, pb.Encode(&pb.PeerAdmission{Member: f.id, Committed: ld.log.commit})) {
		return false
	}
	ld.tracker.round++
	ld.out.notice("suspending %s, which has been silent for %v: it counts again once it has caught up", f.name, ld.cfg.SuspendAfter)
	return true
}

// mayReturn reports whether the master may admit a run of f, if f is suspended. That ends its excuse, so
// with no sure majority nothing would commit until it had caught up. Only a vouch makes it of use by then.
func (t *progressTracker) mayReturn(f *progress) bool {
	if !t.log.electorate.excuses(f.id) || f.state == vouched { // mutant:suspension-mayReturn
		return true
	}
	return t.isSureQuorum(func(*progress) bool { return true })
}

// hasMajorityWithout reports whether a majority of the voters, other than f, answer in that round and have committed admissions.
func (t *progressTracker) hasMajorityWithout(now clock.Instant, f *progress, round uint64) bool {
	count := 0
	for _, m := range t.log.position.members {
		other, last := t.followers[m.Name], t.log.electorate.admissions[m.ID]
		isUp := other == nil || other != f && other.echo >= round && t.takesEntries(now, other)
		isAdmitted := t.weighRun(m) == sure && last.index <= t.log.commit
		if !m.Learner && isUp && isAdmitted {
			count++
		}
	}
	return count >= t.log.position.members.majority()
}

// A rollCall is a round that began when a suspension was due. An earlier reply does not
// show that its sender is up, for it may have waited in a socket while the master was paused.
type rollCall struct {
	round uint64
	until clock.Instant // when its own replies are too old
}

// callRoll returns a round that began lately, and begins one if need be.
func (t *progressTracker) callRoll(now clock.Instant) uint64 {
	if now >= t.rollCall.until {
		t.round++
		t.rollCall = rollCall{round: t.round, until: now.Add(t.cfg.quorumTimeout())}
	}
	return t.rollCall.round
}

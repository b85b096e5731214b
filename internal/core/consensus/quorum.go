package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// An electorate is who has a say in elections and commits, according to a
// replica's whole log, committed or not.
type electorate struct {
	// memberships has the applied membership, and then each later one in the log.
	//
	// A quorum is needed in every one of them. Raft needs it in only one, because
	// majorities of adjacent memberships share a replica; but here that replica
	// may have a bad disk.
	memberships []membership
	// changeIndex and changeTerm name the entry with the last of those. They are zero if that has been applied.
	changeIndex, changeTerm uint64

	// admissions has each member's last. While that is not known to be committed,
	// neither the run that it names nor the one before is sure.
	admissions admissions
	// replaced has those that pending ones have taken the place of, by member.
	replaced map[uint64][]admission
	applied  uint64 // the admissions up to this index are known to be committed

	active     []uint64 // the voters at the end of the log, less those that are suspended
	history    history  // likewise at its end
	isOutgrown bool     // likewise: see growth.go
	calendar   *calendar
	limit      limit
	declared   declaration
}

// admit takes in a pending admission.
func (e *electorate) admit(entry *raftpb.Entry) error {
	next, err := e.admissions.after(entry)
	for member, a := range e.admissions {
		if next[member] != a {
			e.replaced[member] = append(e.replaced[member], a)
		}
	}
	e.admissions = next
	return err
}

// voters returns the members who vote in any of the memberships.
func (e *electorate) voters() []Member {
	var all []Member
	for _, m := range slices.Concat(e.memberships...) {
		if !m.Learner && !slices.Contains(all, m) {
			all = append(all, m)
		}
	}
	return all
}

func (e *electorate) isVoter(id uint64) bool {
	return slices.ContainsFunc(e.voters(), func(m Member) bool { return m.ID == id })
}

// joining returns the learners whose promotion has been announced, and not yet proposed.
func (e *electorate) joining() (learners []Member) {
	for _, m := range e.memberships[len(e.memberships)-1] {
		if slices.Contains(e.history.joining, m.ID) {
			learners = append(learners, m)
		}
	}
	return learners
}

// asked returns the members whose answers an election may need.
func (e *electorate) asked() []Member { return append(e.voters(), e.joining()...) }

func (e *electorate) isAsked(id uint64) bool {
	return slices.ContainsFunc(e.asked(), func(m Member) bool { return m.ID == id })
}

// size returns the most voters that any of the memberships has.
func (e *electorate) size() int {
	largest := 0
	for _, members := range e.memberships {
		largest = max(largest, members.voters())
	}
	return largest
}

// Support is what one member adds to an election, or to the commit of an entry.
type support int

const (
	absent    support = iota
	anonymous         // it reports that its disk is empty, but may be a former member
	excused           // it gives nothing, but reports that its disk is one of the bad ones, or is suspended
	doubtful          // it comes from a run whose disk may be bad
	returning         // it comes from a suspended voter that is vouched for
	sure              // it comes from the run that is known to speak for the member
)

// quorum reports whether the members' support suffices in every membership.
func (e *electorate) quorum(weigh func(Member) support) bool {
	for _, members := range e.memberships { // mutant:identity-quorum
		if !e.quorumOf(members, weigh) {
			return false
		}
	}
	return true
}

// quorumOf reports whether a majority of the voters are sure, or else must have sound disks. Any doubtful
// voter may be among the minority of bad disks, so the second is certain only once every voter has been
// heard, but for those that are suspended (suspend.go), and with those that are about to join (history.go).
// vouch.go has the rules for voters that are returning or anonymous, and baddisks.go lets some be silent.
func (e *electorate) quorumOf(members membership, weigh func(Member) support) bool {
	var count [sure + 1]int
	for _, m := range members {
		if m.Learner {
			continue
		}
		weight := weigh(m)
		if weight < excused && e.excuses(m.ID) { // mutant:suspension-quorumOf
			weight = excused
		}
		count[weight]++
	}
	if count[sure] >= members.majority() {
		return true
	}
	mayMiss := min(count[absent], e.mayMiss(members)) // mutant:declared-joiners
	for _, m := range e.joining() {
		count[min(weigh(m), excused)]++ // mutant:history-quorumOf
	}
	if count[absent] > mayMiss { // mutant:rejoin-quorum
		return false
	}
	if count[absent] == 0 && count[sure]+count[returning] >= members.majority() {
		return true
	}
	needed := members.majority()
	if count[anonymous] > 0 && !e.declared.countsEmptyDisks(members.voters()) { // mutant:vouch-quorumOf
		needed++
	}
	return count[sure]+count[doubtful] >= needed && e.allowsDoubt(members, count[sure])
}

// allowsDoubt reports whether members may elect and commit on the answers of every voter, with no sure majority.
// The log of a sole voter does not expire, since it grows only on the operator's word (sole.go).
// But an undated or unguarded one does, since nobody was asked for that word, and so does one from after the word.
// An undated one of two voters does not while either is sure, since nothing has been committed without that one.
func (e *electorate) allowsDoubt(members membership, sureVoters int) bool {
	if !e.history.begun && members.majority() <= int(e.limit) { // mutant:limit-allowsDoubt
		return false
	}
	isHalfSure := members.voters() == 2 && sureVoters > 0 && e.isUndated()
	isSole := members.voters() == 1 && !e.isUndated()     // mutant:history-isSole
	isSole = isSole && !e.history.isUnguarded(e.declared) // mutant:sole-allowsDoubt
	isSole = isSole && !e.isOutgrown                      // mutant:growth-allowsDoubt
	return isSole || isHalfSure || !e.hasExpired()
}

// weighVote returns the worth of a vote from a run of m.
func (e *electorate) weighVote(m Member, voter runInfo) support {
	isVouchedFor := voter.state == vouched && !e.admitsAnotherSince(m, voter.proof) // mutant:identity-weighVote
	switch {
	case voter.provenBy(e.admissions[m.ID]), isVouchedFor && !e.mayBeSuspended(m.ID): // mutant:vouch-weighVote
		return sure
	case isVouchedFor:
		return returning
	case voter.state == stranded, e.isSuspect(voter.listed): // mutant:witness-weighVote
		return absent
	case voter.state == lost:
		return voter.weighLoss()
	case e.mayBeSuspended(m.ID):
		return excused
	}
	return doubtful
}

// admitsAnotherSince reports whether a run of m other than that of vouchedAt was
// admitted after that entry. An operator's word for a disk cannot cover a copy
// that was started later.
func (e *electorate) admitsAnotherSince(m Member, vouchedAt admission) bool {
	supersedes := func(a admission) bool { return a.run != vouchedAt.run && a.isAfter(vouchedAt) }
	return supersedes(e.admissions[m.ID]) || slices.ContainsFunc(e.replaced[m.ID], supersedes) // mutant:identity-admitsAnotherSince
}

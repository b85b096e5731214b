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

	limit limit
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
func (e electorate) voters() []Member {
	var all []Member
	for _, m := range slices.Concat(e.memberships...) {
		if !m.Learner && !slices.Contains(all, m) {
			all = append(all, m)
		}
	}
	return all
}

func (e electorate) isVoter(id uint64) bool {
	return slices.ContainsFunc(e.voters(), func(m Member) bool { return m.ID == id })
}

// size returns the most voters that any of the memberships has.
func (e electorate) size() int {
	largest := 0
	for _, members := range e.memberships {
		largest = max(largest, members.voters())
	}
	return largest
}

// Support is what one member adds to an election, or to the commit of an entry.
type support int

const (
	absent   support = iota
	excused          // it gives nothing, but reports that its disk is one of the bad ones
	doubtful         // it comes from a run whose disk may be bad
	sure             // it comes from the run that is known to speak for the member
)

// quorum reports whether the members' support suffices in every membership.
func (e electorate) quorum(weigh func(Member) support) bool {
	for _, members := range e.memberships { // mutant:identity-quorum
		if !members.quorum(e.limit, weigh) {
			return false
		}
	}
	return true
}

// quorum reports whether a majority of the voters are sure, or else must have
// sound disks. Any doubtful voter may be among the minority of bad disks, so the
// second is certain only once every voter has been heard, and never if the cell
// may since have grown so large that a majority of these could be bad (limit.go).
func (ms membership) quorum(l limit, weigh func(Member) support) bool {
	var count [sure + 1]int
	for _, m := range ms {
		if !m.Learner {
			count[weigh(m)]++
		}
	}
	return count[sure] >= ms.majority() || l.allowsDoubt(ms) && count[absent] == 0 && count[sure]+count[doubtful] >= ms.majority() // mutant:rejoin-quorum
}

// weighVote returns the worth of a vote from a run of m.
func (e electorate) weighVote(m Member, voter runInfo) support {
	switch {
	case voter.provenBy(e.admissions[m.ID]), voter.state == vouched && !e.admitsAnotherSince(m, voter.proof): // mutant:identity-weighVote
		return sure
	case voter.state == stranded, e.isSuspect(voter.listed): // mutant:witness-weighVote
		return absent
	case voter.state == lost:
		return excused
	}
	return doubtful
}

// admitsAnotherSince reports whether a run of m other than that of vouchedAt was
// admitted after that entry. An operator's word for a disk cannot cover a copy
// that was started later.
func (e electorate) admitsAnotherSince(m Member, vouchedAt admission) bool {
	supersedes := func(a admission) bool { return a.run != vouchedAt.run && a.isAfter(vouchedAt) }
	return supersedes(e.admissions[m.ID]) || slices.ContainsFunc(e.replaced[m.ID], supersedes) // mutant:identity-admitsAnotherSince
}

// isSuspect reports whether the electorate is too small to be believed by a run
// that is not yet proven, and whose operator lists these members.
//
// The limit rule makes this needless, except in a cell that an earlier release let
// grow. The disks of its small past do not record its limit, so we go by the list.
func (e electorate) isSuspect(listed []string) bool {
	allowedFor := (len(listed) - 1) / 2
	return allowedFor > int(e.limit) && e.size()/2+1 <= allowedFor // mutant:identity-isSuspect
}

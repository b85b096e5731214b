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

	// admissions has each member's last. While that is not known to be committed,
	// neither the run that it names nor the one before is sure.
	admissions admissions
	// replaced has those that pending ones have taken the place of, by member.
	replaced map[uint64][]admission

	former []string // see Position
}

// survey works out the electorate afresh. It must be called whenever the
// membership is applied, or an entry that bears on it enters or leaves the tail.
func (n *Node) survey() {
	at := n.position
	if n.installing != nil {
		at = *n.installing
	}
	found := electorate{memberships: []membership{at.members}, admissions: at.admissions, replaced: map[uint64][]admission{}, former: at.former}
	for _, e := range n.tail.between(at.Index, n.tail.last()) {
		var err error
		if changesMembers(e) {
			var members membership
			members, err = decodeMembership(e.Data)
			found.memberships = append(found.memberships, members)
		} else if changesElectorate(e) {
			err = found.admit(e)
		}
		must(err) // entries are checked as they arrive
	}
	n.electorate = found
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
	for _, members := range e.memberships {
		if !members.quorum(weigh) {
			return false
		}
	}
	return true
}

// quorum reports whether a majority of the voters are sure, or else must have
// sound disks. Any doubtful voter may be among the minority of bad disks, so the
// second is certain only once every voter has been heard.
func (ms membership) quorum(weigh func(Member) support) bool {
	var count [sure + 1]int
	for _, m := range ms {
		if !m.Learner {
			count[weigh(m)]++
		}
	}
	return count[sure] >= ms.majority() || count[absent] == 0 && count[sure]+count[doubtful] >= ms.majority()
}

// weighVote returns the worth of a vote from a run of m.
func (e electorate) weighVote(m Member, voter claim) support {
	switch {
	case voter.provenBy(e.admissions[m.ID]), voter.standing == vouched && !e.admitsAnotherSince(m, voter.proof):
		return sure
	case e.isSuspect(voter.listed):
		return absent
	case voter.standing == lost:
		return excused
	}
	return doubtful
}

// admitsAnotherSince reports whether a run of m other than that of word was
// admitted after word's entry. An operator's word for a disk cannot cover a copy
// that was started later.
func (e electorate) admitsAnotherSince(m Member, word admission) bool {
	supersedes := func(a admission) bool { return a.run != word.run && a.isAfter(word) }
	return supersedes(e.admissions[m.ID]) || slices.ContainsFunc(e.replaced[m.ID], supersedes)
}

// isSuspect reports whether the electorate is too small to be believed by a run
// that is not yet proven, and whose operator lists these members.
//
// If the cell was once so small that the bad disks which it now allows for would
// have been a majority, they could return to that time together and support a
// master of their own. Nothing on those disks can show it, so we go by the list.
// One that still has former members is let pass in a cell of three or more, so
// that a cell which has shrunk can restart unattended.
func (e electorate) isSuspect(listed []string) bool {
	voters, count := e.size(), 0
	for _, name := range listed {
		if voters < 3 || !slices.Contains(e.former, name) {
			count++
		}
	}
	return voters/2+1 <= (count-1)/2
}

func (n *Node) suspectsOwnMembership() bool { return n.electorate.isSuspect(n.listed) }

// weighRun returns what the master may expect of m, once that has caught up.
func (n *Node) weighRun(m Member) support {
	latest, _ := n.progress(m)
	last := n.electorate.admissions[m.ID]
	switch {
	case !latest.admittedBy(last):
		return absent
	case last.index <= n.commit:
		return sure
	}
	return n.electorate.weighVote(m, latest)
}

// isHeldByQuorum reports whether the master may commit the entry at index.
//
// To hear from every voter proves something only if they all stood behind this
// master at one moment. Otherwise one after another could forget a later term,
// answer, and be repaired, with never more than one disk bad. So short of a sure
// majority, each must have echoed the round that began when the last run was met.
func (n *Node) isHeldByQuorum(index uint64) bool {
	sureOnly := func(m Member) support {
		if n.weighCopy(m, index) == sure {
			return sure
		}
		return absent
	}
	confirmed := func(m Member) support {
		if f := n.master.followers[m.Name]; f != nil && f.echo < n.master.round {
			return absent
		}
		return n.weighCopy(m, index)
	}
	return !slices.ContainsFunc(n.electorate.memberships, func(members membership) bool {
		return !members.quorum(sureOnly) && !members.quorum(confirmed)
	})
}

// weighCopy returns what m adds to the commit of the entry at index. No run
// counts until it holds the entry that admits it, and so all that came before.
// But one that is lost is excused meanwhile, or a cell that has restarted would
// have to wait until that run had been sent a snapshot.
func (n *Node) weighCopy(m Member, index uint64) support {
	latest, match := n.progress(m)
	weight := n.weighRun(m)
	switch {
	case weight == absent, match >= max(index, n.electorate.admissions[m.ID].index):
		return weight
	case latest.standing == lost:
		return excused
	}
	return absent
}

// progress returns the latest run of m that the master has met, which may be
// its own, and the last entry that is known to be on that run's disk.
func (n *Node) progress(m Member) (latest claim, match uint64) {
	if m.ID == n.identity.member {
		return n.claim, n.master.synced
	}
	if f := n.master.followers[m.Name]; f != nil && f.id == m.ID {
		return f.claim, f.match
	}
	return claim{}, 0
}

// counts reports whether f's acknowledgements are sure.
func (n *Node) counts(f *follower) bool {
	return n.weighCopy(Member{Name: f.name, ID: f.id}, 0) == sure
}

package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A Role is what a replica is doing, in the operator's words.
type Role string

// The roles. A follower or candidate that is not proven is Unproven. One that has inherited
// its proof is Behind until it has caught up with a master. One that a working cell will not
// take for the member that it claims to be is Refused.
const (
	Master    Role = "master"
	Follower  Role = "follower"
	Candidate Role = "candidate"
	Unproven  Role = "unproven"
	Behind    Role = "behind"
	Refused   Role = "refused"
)

const vouchCommand = "bastion vouch"

// vouchAdvice names the command that ends a wait for want of proven replicas.
func vouchAdvice(names ...string) string {
	return fmt.Sprintf("run '%s %s'", vouchCommand, strings.Join(names, " "))
}

// IsReady reports whether a replica in this role counts in its cell, and has caught up.
func (r Role) IsReady() bool { return r == Master || r == Follower || r == Candidate }

// Status describes a replica for operators.
type Status struct {
	Role          Role
	Term, Applied uint64
	LogBytes      int // in memory
	// Master is the master that this replica is, or has lately heard from; empty if there is none.
	Master string
	// Detail says what the replica is waiting for, if anything.
	Detail string
	// AwaitsVouch means that Detail names the command with which an operator can end the wait.
	AwaitsVouch bool
	// Refusals says why it has lately refused other replicas, or been refused by them.
	Refusals []string
}

// Status returns the replica's view of the cell.
func (n *Node) Status(now clock.Instant) Status {
	s := Status{Role: Follower, Term: n.term, Applied: n.position.Index, LogBytes: n.tail.bytes(), Detail: n.detail(now)}
	s.Refusals, s.Master = n.disputes.reasons(now), n.knownMaster(now)
	switch refusal := n.refusal(now); {
	case n.master != nil:
		s.Role, s.Master = Master, n.cfg.Name
	case refusal != "":
		s.Role, s.Detail = Refused, refusal
	case !n.isProven():
		s.Role = Unproven
	case n.backfill.pending:
		s.Role = Behind
	case n.election != nil:
		s.Role = Candidate
	}
	s.AwaitsVouch = strings.Contains(s.Detail, vouchCommand)
	return s
}

// A Succession is how a master came to office.
type Succession struct {
	At          clock.Instant
	Predecessor string // empty if it knew of no earlier master
	Reason      string // a clause, such as "r2 fell silent"
	Sick        bool   // the predecessor resigned for a fault of its own
}

// Succession returns how this replica came to be master, or the zero Succession if it is not.
func (n *Node) Succession() Succession {
	m := n.master
	if m == nil {
		return Succession{}
	}
	return Succession{At: m.began, Predecessor: m.succeeded, Reason: m.predecessor.reason, Sick: m.predecessor.sick}
}

// knownMaster returns the name of this term's master, if it has been heard from lately.
func (n *Node) knownMaster(now clock.Instant) string {
	f := n.following
	if n.master != nil || f.term == n.term && f.heard != 0 && !f.resigned && now.Sub(f.heard) < n.cfg.ElectionTimeout {
		return f.name
	}
	return ""
}

// Spare returns how many more voters can fail before commits stop. Only a master
// can tell, and it counts no follower that is silent, unproven or far behind.
func (n *Node) Spare(now clock.Instant) int {
	if n.master == nil {
		return 0
	}
	sound := 1
	for _, f := range n.followers() {
		if n.position.members.isVoter(f.name) && n.keepsUp(now, f) {
			sound++
		}
	}
	return max(sound-n.position.members.majority(), 0)
}

func (n *Node) detail(now clock.Instant) string {
	master, members := n.knownMaster(now), n.position.members
	switch {
	case n.master != nil:
		return n.masterDetail(now)
	case n.founding():
		return n.foundingDetail()
	case master != "" && (!n.isProven() || n.backfill.pending):
		return "catching up with " + master
	case members == nil:
		return "the disk is empty, or was damaged and set aside: waiting for a master to send the cell's state; " +
			"if most disks are so, see 'bastion backup --data'"
	case n.identity.member != 0 && !members.has(n.cfg.Name, n.identity.member):
		return "not a member of the cell: stop this replica, or start it on an empty directory and add it"
	case !members.isVoter(n.cfg.Name):
		return "joining: not yet a voter"
	case n.standing == lost:
		return "the disk has lost data: waiting for the others to elect a master and repair it"
	case master == "" && n.suspectsOwnMembership():
		return n.suspicionDetail()
	case master == "" && n.waiting == "":
		return "waiting to hear from a master"
	case n.storeIsBehind():
		return "its store is stuck, and its log is full"
	case master != "" && n.writes.took > n.cfg.hiccup():
		return fmt.Sprintf("its disk is slow: the last sync took %v", n.writes.took.Round(time.Millisecond))
	}
	return n.waiting
}

func (n *Node) suspicionDetail() string {
	return fmt.Sprintf("the disk lists %d voters but --members lists %d, so the disk may be an old copy: waiting for a master; "+
		"if the cell really is that small, correct --members or %s", n.position.members.voters(), len(n.cfg.Listed), vouchAdvice(n.cfg.Name))
}

// warnOfSuspicion logs once that this voter does not campaign because it suspects its disk's membership.
func (n *Node) warnOfSuspicion() {
	if n.standing != lost && n.electorate.isVoter(n.identity.member) && n.suspectsOwnMembership() && n.waiting != n.suspicionDetail() {
		n.waiting = n.suspicionDetail()
		n.out.Warnings = append(n.out.Warnings, n.waiting)
	}
}

func (n *Node) masterDetail(now clock.Instant) string {
	var parts []string
	switch {
	case n.master.handover != nil:
		parts = append(parts, "handing over to "+n.master.handover.successor.name)
	case !n.serving(now):
		parts = append(parts, "taking office"+n.snapshotWait())
	case n.master.lease.oldestWait(now) > n.cfg.ElectionTimeout:
		parts = append(parts, "commits are slow")
	}
	for _, f := range n.followers() {
		if !n.answers(now, f) {
			parts = append(parts, f.name+" does not answer")
		} else if !n.keepsUp(now, f) {
			parts = append(parts, f.name+" is catching up")
		} else if slow := n.paths.describeIfSlow(now, n.position.members, f.name, n.cfg.slowMargin()); slow != "" {
			parts = append(parts, slow)
		}
	}
	return strings.Join(parts, "; ")
}

// snapshotWait advises the operator if the master's first commit needs every voter, and one needs a snapshot first.
func (n *Node) snapshotWait() string {
	var behind, unsure []string
	for _, m := range n.position.members {
		switch weight := n.weighRun(m); {
		case m.Learner, weight != doubtful:
		case n.streaming[m.Name]:
			behind = append(behind, m.Name)
		default:
			unsure = append(unsure, m.Name)
		}
	}
	if len(behind) == 0 || len(unsure) == 0 || n.position.Term == n.term {
		return ""
	}
	return fmt.Sprintf(": too few replicas can show that their disks are current, so it waits until %s has a snapshot; "+
		"if you know that no disk of the rest is an old one, %s", strings.Join(behind, ", "), vouchAdvice(unsure...))
}

// explain says why e has not been won, by the first membership in which it lacks a quorum.
func (n *Node) explain(e *election) string {
	memberships := n.electorate.memberships
	lacking := slices.IndexFunc(memberships, func(members membership) bool { return !members.quorum(n.weighVotes(e.votes)) })
	members := memberships[max(lacking, 0)]

	var silent, unsure []string
	usable := 0
	for _, m := range members {
		switch vote := e.votes[m.Name]; {
		case m.Learner:
		case e.refusers[m.Name] != nil:
			usable++
			if e.refusers[m.Name].Standing == unproven { // our log is too short to weigh its proof
				unsure = append(unsure, m.Name)
			}
		case vote == nil:
			silent = append(silent, m.Name)
		case n.electorate.isSuspect(vote.Listed):
			return fmt.Sprintf("%s is told by --members of more members than this disk lists, so the disks may be old copies: "+
				"waiting for a master; if the cell really is that small, correct --members or %s", m.Name, vouchAdvice(m.Name))
		case vote.Standing == vouched && n.electorate.admitsAnotherSince(m, claimOf(vote).proof):
			return fmt.Sprintf("%s was vouched for before it had heard of another run of it: "+
				"if no copy of its directory is running, vouch for it again: %s", m.Name, vouchAdvice(m.Name))
		case n.weighVotes(e.votes)(m) == sure:
			usable++
		case vote.Standing != lost:
			usable++
			unsure = append(unsure, m.Name)
		}
	}
	majority := members.majority()
	names := strings.Join(silent, ", ")
	switch {
	case usable+len(silent) < majority:
		return "too many disks have lost data: stop the replicas, save the best disk with 'bastion backup --data', and restore that"
	case usable-len(unsure) >= majority:
	case len(silent) > 0 && usable >= majority:
		return fmt.Sprintf("waiting for %s: those that answer have restarted, and cannot show that their disks are current; "+
			"start the missing replicas or, if you know that no disk of the rest is an old one, %s", names, vouchAdvice(unsure...))
	case len(silent) > 0:
		return fmt.Sprintf("waiting for %s: too few replicas can vote", names)
	}
	return "waiting for a replica with a longer log to campaign"
}

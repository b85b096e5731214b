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
// its proof is Behind until it has caught up with a master, and so is any that is refilling, has much to apply, or whose disk is stuck.
// One that a working cell will not take for the member that it claims to be is Refused.
const (
	Master    Role = "master"
	Follower  Role = "follower"
	Candidate Role = "candidate"
	Unproven  Role = "unproven"
	Behind    Role = "behind"
	Refused   Role = "refused"
)

// maxUnapplied is how many committed entries a ready replica may have yet to apply: about a quarter
// of a second's work at worst. Until it has applied them it cannot confirm a master's answers (V4).
const maxUnapplied = 8 * maxApplyEntries

// hungAfter is how long a write to the log may take before its replica says that it is behind.
const hungAfter = 5 * time.Second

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

	// Spare is how many more voters can fail before commits stop. Only a master
	// can tell, and it counts no follower that is silent, unproven, behind or stuck. It is zero beside a voter in doubt.
	Spare int
	// FitVoters are those that Spare counts.
	FitVoters []string
	// SurvivableLosses are the sets of more than Spare of those that could fail all the same, with a bit for each: see margin.go.
	SurvivableLosses []uint32
	// Tolerance is given only by a master.
	Tolerance Tolerance
	// Succession is how this replica came to be master, or zero if it is not.
	Succession Succession
}

// A Succession is how a replica became master.
type Succession struct {
	At          clock.Instant
	Predecessor string // empty if it knew of no earlier master
	Reason      string // a clause, such as "r2 fell silent"
	Sick        bool   // the predecessor resigned for a fault of its own
}

// Status returns the replica's view of the cell.
func (n *Node) Status(now clock.Instant) Status {
	s := Status{Role: Follower, Term: n.self.term, Applied: n.log.position.Index, LogBytes: n.log.tail.bytes()}
	s.Refusals, s.Master = n.refusals.reasons(now), n.follower.knownMaster(now)
	switch {
	case n.leader != nil:
		s.Detail, s.Succession = n.leader.describe(now), n.leader.succession()
		s.Tolerance = n.log.tolerance()
		s.FitVoters = n.leader.tracker.fitVoters(now, n.log.position.members)
		if !n.leader.tracker.hearsDoubt(now) {
			s.Spare, s.SurvivableLosses = n.leader.tracker.margin(s.FitVoters)
		}
	case n.log.isFounding():
		s.Detail = n.founder.describe()
	default:
		s.Detail = n.follower.describe(now, n.rejoin)
	}
	switch refusal := n.refusals.ofThisReplica(now); {
	case n.leader != nil:
		s.Role, s.Master = Master, n.cfg.Name
	case refusal != "":
		s.Role, s.Detail = Refused, refusal
	case n.log.isRefilling() && n.self.state == proven:
		s.Role = Behind
	case !n.rejoin.isProven():
		s.Role = Unproven
	case n.rejoin.catchUp.pending, n.log.isApplying(), n.log.storeIsBehind(), n.log.writes.oldestWait(now) >= hungAfter:
		s.Role = Behind
	case n.election != nil:
		s.Role = Candidate
	}
	s.AwaitsVouch = AdvisesVouch(s.Detail)
	return s
}

// hearsDoubt reports whether the master, or a voter that answers, is in doubt.
//
// A majority of originals would have outvoted that voter (V4). So the others may well
// include copies, and the loss of one original may put them all in doubt.
func (t *progressTracker) hearsDoubt(now clock.Instant) bool {
	return t.self.inDoubt || slices.ContainsFunc(t.sorted(), func(f *progress) bool {
		return f.inDoubt && t.log.position.members.isVoter(f.name) && t.answers(now, f)
	})
}

func (ld *leader) succession() Succession {
	return Succession{At: ld.began, Predecessor: ld.succeeded, Reason: ld.predecessor.reason, Sick: ld.predecessor.sick}
}

// describe says what a replica that neither leads nor founds is waiting for, if anything.
func (f *follower) describe(now clock.Instant, r *rejoin) string {
	master, members := f.knownMaster(now), f.log.position.members
	switch {
	case f.log.isRefilling() && f.self.state != stranded:
		return f.log.describeRefill()
	case master != "" && (!r.isProven() || r.catchUp.pending):
		return "catching up with " + master
	case f.self.anonymous && f.waitReason != "":
		return f.waitReason
	case members == nil:
		return "the disk is empty, or was damaged and set aside: waiting for a master to send the cell's state; " +
			"if most disks are so, see 'bastion backup --data'"
	case f.self.identity.member != 0 && !members.has(f.cfg.Name, f.self.identity.member):
		return "not a member of the cell: stop this replica, or start it on an empty directory and add it"
	case !members.isVoter(f.cfg.Name) && f.waitReason != "" && f.log.electorate.isVoter(f.self.identity.member):
		return f.waitReason // its log makes it a voter, and it may be the only one left to say what the cell waits for
	case !members.isVoter(f.cfg.Name) && f.log.storeIsBehind():
		return "joining, but its store is stuck, and its log is full"
	case !members.isVoter(f.cfg.Name) && members.hasOddVoters():
		return "joining: not yet a voter, until 'bastion member remove' gives it a voter's place, or the cell grows by two"
	case !members.isVoter(f.cfg.Name):
		return "joining: not yet a voter"
	case f.self.state == lost:
		return "the disk has lost data: waiting for the others to elect a master and repair it"
	case f.self.state == stranded:
		return strandedDetail([]string{f.cfg.Name}, []string{f.cfg.Name})
	case master == "" && r.suspectsOwnMembership():
		return r.suspicionDetail()
	case master == "" && f.waitReason == "":
		return "waiting to hear from a master"
	case f.log.storeIsBehind():
		return "its store is stuck, and its log is full"
	case master != "" && f.log.writes.oldestWait(now) >= hungAfter:
		return fmt.Sprintf("its disk is hung: a write to its log has not ended in %v", hungAfter)
	case master != "" && f.log.writes.took > f.cfg.normalDelay():
		return fmt.Sprintf("its disk is slow: the last sync took %v", f.log.writes.took.Round(time.Millisecond))
	}
	return f.waitReason
}

func (ld *leader) describe(now clock.Instant) string {
	var parts []string
	switch {
	case ld.handover != nil:
		parts = append(parts, "handing over to "+ld.handover.successor.name)
	case !ld.serving(now):
		parts = append(parts, "taking over"+ld.describeSnapshotWait())
	case ld.lease.oldestWait(now) > ld.cfg.ElectionTimeout:
		parts = append(parts, "commits are slow")
	}
	if ld.writeLimit != 0 {
		parts = append(parts, fmt.Sprintf("writes are slowed to %d MiB a second, so that a replica can catch up", ld.writeLimit>>20))
	}
	for _, f := range ld.tracker.sorted() {
		if ld.log.electorate.admissions[f.id].isSuspension() {
			parts = append(parts, f.name+" does not answer, and is suspended")
		} else if !ld.tracker.answers(now, f) {
			parts = append(parts, f.name+" does not answer")
		} else if f.refilling {
			parts = append(parts, f.name+" is refilling")
		} else if !ld.tracker.keepsUp(now, f) || f.applying {
			parts = append(parts, f.name+" is catching up")
		} else if slow := ld.peers.paths.describeIfSlow(now, ld.log.position.members, f.name, ld.cfg.slowMargin()); slow != "" {
			parts = append(parts, slow)
		}
	}
	parts = append(parts, ld.tracker.describeCuts(now)...)
	parts = append(parts, ld.tracker.describeLosses()...)
	if err := ld.checkPromotion(now); err != nil {
		parts = append(parts, "the learners have no votes, and 'bastion member add' must be repeated: "+err.Error())
	}
	return strings.Join(parts, "; ")
}

// describeSnapshotWait advises the operator if the master's first commit needs every voter, and one needs a snapshot first.
func (ld *leader) describeSnapshotWait() string {
	var behind, unsure []string
	for _, m := range ld.log.position.members {
		switch weight := ld.tracker.weighRun(m); {
		case m.Learner, weight != doubtful:
		case ld.streams[m.Name]:
			behind = append(behind, m.Name)
		default:
			unsure = append(unsure, m.Name)
		}
	}
	if len(behind) == 0 || len(unsure) == 0 || ld.log.position.Term == ld.self.term {
		return ""
	}
	return fmt.Sprintf(": too few replicas can show that their disks are current, so it waits until %s has a snapshot; "+
		"if you know that no disk of the rest is an old one, %s", strings.Join(behind, ", "), vouchAdvice(unsure...))
}

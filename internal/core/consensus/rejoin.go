package consensus

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
)

// The rejoin rule (P7, and P13 for copies).
//
// A disk may have been rolled back or copied, and nothing on it can show that.
// So what we trust is not a disk but a run: one start of a replica's process,
// which has a random id and, for as long as it lives, forgets nothing.
//
// The log says which run speaks for each member. When a master meets a new run,
// it proposes an admission: an entry that names it. The run is proven once it
// holds that entry, and has entered the term of a master which says that the
// entry is committed. By then it has all that the member ever acknowledged and
// that could still commit, and no election that the member helped was for a
// later term. An admission also ends the say of the member's earlier runs, which
// matters if one is still alive, as when a directory was copied.
//
// The admission is committed by the other members' proven runs. If there are too
// few of those, as after a restart of the whole cell, it takes every voter:
// see quorum.go.
//
// A run may also inherit the proof of the one before it: see witness.go.
//
// A member's disk is bad from when it forgets something, is reported damaged, or
// is copied, until its last admitted run is proven and its other runs have stopped.
// The rule is safe while no more than a minority are bad at once.

// A rejoin takes this run from unproven to proven: by an admission, by the witness,
// or on an operator's word. It alone changes the replica's runInfo after the start.
type rejoin struct {
	cfg  *Config
	self *localReplica
	log  *raftLog
	out  *output

	proving     admission // the last for which it has begun to prove itself
	highestSeen admission // the end of the latest log that a candidate has shown; it names no run
	catchUp     catchUp
}

// isProven reports whether our own vote is sure, going by our own log.
func (r *rejoin) isProven() bool {
	return r.log.electorate.weighVote(Member{ID: r.self.identity.member}, r.self.runInfo) == sure
}

// proveIfAdmitted proves this run if its member's last admission names it, and
// the master of our term, which may be ourselves, has committed that far.
func (r *rejoin) proveIfAdmitted(commit uint64) {
	last := r.log.electorate.admissions[r.self.identity.member]
	if last.run != r.self.run || last.index > commit || last == r.proving { // mutant:rejoin-proveIfAdmitted
		return
	}
	r.proving = last
	r.prove(runInfo{run: r.self.run, state: proven, proof: last}, fmt.Sprintf("this run was admitted by log entry %d", last.index))
}

// prove makes c this run's runInfo once the log so far is durable, and no longer marked
// as lost. If a crash could bring the mark back, the replica would claim a place
// among the bad disks that another may since have taken.
func (r *rejoin) prove(c runInfo, why string) {
	r.self.repaired = true
	r.log.write(Write{Meta: r.log.meta(), Sync: true, proof: &c}).then = func(clock.Instant) {
		r.self.runInfo = c
		r.out.notice("proven: %s", why)
	}
}

// inherit takes over the last run's proof, if the witness allows it.
//
// A disk that lists too few members inherits nothing. Its directory may have been
// moved to another machine, and the cell have grown there, unknown to the witness.
func (r *rejoin) inherit(disk Disk) {
	// A lost disk counts as a bad one already. And to come back to a witness takes a bad disk, which some cells do not allow for.
	if disk.LeftWitness && r.self.state != lost && (r.log.electorate.limit > 0 || r.log.isRefilling()) {
		r.self.state = stranded
	}
	if disk.Witness == nil {
		return
	}
	last, ok := disk.Witness.start(disk)
	if !ok || r.self.state == lost || r.self.state == stranded || r.suspectsOwnMembership() { // mutant:witness-inherit
		disk.Witness.Void()
		return
	}
	last.run, last.proof.run = r.self.run, r.self.run // mutant:witness-inherit-2
	r.self.runInfo, r.catchUp = last, catchUp{pending: true}
	r.out.notice("proven: the witness shows that the disk is as the last process left it")
}

const strandedReason = "started away from a witness that may still hold a proof"

// SaysStranded reports whether a Status.Detail asks for a vouch because a witness has been left behind.
func SaysStranded(detail string) bool { return strings.Contains(detail, strandedReason) }

// strandedDetail says why stranded replicas do not count, and how to end the wait.
func strandedDetail(names []string, vouchFor []string) string {
	return fmt.Sprintf("%s "+strandedReason+", and cannot count until a master admits them; "+
		"with no master, %s; if you know that those witnesses are gone and that no disk is an old one, %s",
		strings.Join(names, ", "), salvageAdvice, vouchAdvice(vouchFor...))
}

// suspectsOwnMembership is false of a replica that is refilling. Its disk may list nobody, and it acts on no list.
func (r *rejoin) suspectsOwnMembership() bool {
	return !r.log.isRefilling() && r.log.electorate.isSuspect(r.self.listed)
}

func (r *rejoin) suspicionDetail() string {
	return fmt.Sprintf("the disk lists %d voters but --members lists %d, so the disk may be an old copy: waiting for a master; "+
		"if the cell really is that small, correct --members or %s", r.log.position.members.voters(), len(r.cfg.Listed), vouchAdvice(r.cfg.Name))
}

// A catchUp tracks whether a run that inherited its proof has made up for the time
// that it was down. It counts either way, like any slow follower. But whoever
// restarts replicas in turn must not go on to the next while this one is far behind.
type catchUp struct {
	pending bool
	target  uint64 // the master's commit index when it first sent entries; zero until then
}

// observe takes the commit index of a message from the master. That of a heartbeat
// goes no further than what the master knows this run to hold.
func (b *catchUp) observe(heartbeat bool, commit, applied uint64) {
	switch {
	case !heartbeat:
		b.target = cmp.Or(b.target, commit)
	case b.target != 0 && min(commit, applied) >= b.target:
		b.pending = false
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
)

// restartLimit is how long a majority of restarted processes may take to serve.
// It allows for several elections with the longest timeout that a replica may draw.
const restartLimit = 10 * time.Second

// machineMemory is what a replica's machine keeps from one process to the next, until its power fails.
type machineMemory struct {
	record *consensus.PrivateMemory // the witness's
	// leftRecord means that an earlier one could not be erased. That matters until record has a proof.
	leftRecord bool

	// The rest is for the oracles.
	synced, left logEnd // the log as it was last synced, and as the last process left it
	lastRun      struct {
		mustHave uint64
		vouched  bool
	}
}

// A logEnd is a log's term and its last entry.
type logEnd struct {
	term uint64
	last position
}

func (l *logFile) end() logEnd {
	end := logEnd{l.hard.GetTerm(), position{l.last(), l.baseTerm}}
	if e := l.at(l.last()); e != nil {
		end.last.term = e.GetTerm()
	}
	return end
}

// openWitness gives a replica that is starting the witness on its machine.
func (r *replica) openWitness() *consensus.Witness {
	if r.memory.record == nil {
		r.memory.record = new(consensus.PrivateMemory)
	}
	r.disk.witness = consensus.NewWitness(r.memory.record)
	return r.disk.witness
}

func (r *replica) RecordSum(index, sum uint64) { r.disk.witness.RecordSum(index, sum) }

// begin tells the witness of the first n unsynced Writes, of which it may know some already.
func (d *disk) begin(n int) {
	for ; d.begun < n; d.begun++ {
		d.witness.Begin(d.unsynced[d.begun])
	}
}

// checkInheritedProof is P7 for a run that has just started. If it has inherited a proof, its
// log must have all that was synced. It then answers for no more than the last run did.
func (r *replica) checkInheritedProof() {
	m, log := &r.memory, &r.disk.log
	if r.disk.witness.HasProof() {
		r.reach(ProofInherited)
		holds := log.base >= m.synced.last.index || log.at(m.synced.last.index).GetTerm() == m.synced.last.term
		holds = holds || log.floor().isAfter(m.synced.last)
		if end := log.end(); end != m.left && (end.term < m.synced.term || !holds) {
			r.fail("P7", "%s inherits a proof with a log that ends at %+v, though %+v was synced", r.name, end, m.synced)
		}
		r.mustHave, r.vouched = m.lastRun.mustHave, m.lastRun.vouched
	} else if r.disk.bad && m.left != (logEnd{}) {
		r.reach(WitnessMetBadDisk)
	}
	m.synced = log.end()
}

// killProcesses crashes every replica's process, and no machine.
func (f *processFaults) killProcesses() {
	f.count("cell's processes killed")
	for _, r := range f.world.replicas {
		f.world.restart(r, false)
	}
}

// awaitDurableMembers waits as a command that changes the members does, before it succeeds.
func (rc *recoveryCheck) awaitDurableMembers() {
	for deadline := rc.now + restartLimit; ; rc.pass(10 * ms) {
		if m := rc.world.master(); m != nil && m.node.MembersAreDurable() {
			return
		}
		if rc.now > deadline {
			rc.fail("P10", "the last change of members is not durable after %v%s", restartLimit, rc.world.describe())
		}
	}
}

// checkRestarts is P10 for a cell that has recovered. As many voters as can be spared
// are lost for good, and the others' processes crash in any order. No operator helps.
func (rc *recoveryCheck) checkRestarts() {
	voters := rc.world.shuffledVoters()
	if rc.world.abandoned || rc.pastRepair || !rc.isFullyHealthy(voters) {
		return
	}
	rest := voters[:len(voters)/2+1]
	if slices.ContainsFunc(rest, func(r *replica) bool { return r.location != rc.world }) {
		return // it dials another cell's addresses, so these are no majority that can reach one another
	}
	rc.awaitDurableMembers()
	rc.note("RESTARTS")
	for _, r := range voters[len(voters)/2+1:] {
		r.crash(true)
	}
	for range rc.rand.IntN(6) {
		r := pick(rc.rng, rest...)
		r.crash(false)
		rc.after(rc.upTo(50*ms), r.start)
		rc.pass(rc.upTo(pick(rc.rng, 10*ms, 300*ms)))
	}
	for _, r := range rest {
		r.crash(false)
		r.start()
	}
	for deadline := rc.now + restartLimit; rc.world.master() == nil; rc.pass(10 * ms) {
		if rc.now > deadline {
			rc.fail("P10", "a majority of restarted processes has no master after %v%s", restartLimit, rc.world.describe())
		}
	}
	rc.reach(RestartedMajorityServed)
}

// isFullyHealthy reports whether the voters all have sound disks, and would be started with the right list.
func (rc *recoveryCheck) isFullyHealthy(voters []*replica) bool {
	return len(voters) == rc.world.memberHistory.members.voters() && len(rc.world.strays()) == 0 && !slices.ContainsFunc(voters, func(r *replica) bool {
		return r.disk.bad || len(rc.world.listFor(r.member)) > len(voters)+1
	})
}

package main

// A witness is a record in a machine's memory that outlives a replica's process. If
// the next process there finds the log just as the last one left it, it inherits
// that one's proof. It is a new run in every other way: it is not master, confirms
// no earlier vote, and is named by no admission but the one that it cites.
//
// A witness also outlives its use. The disk may go on without it, on another machine
// or under a release that keeps no witness, and an old copy may then come back to it.
// With -left, each member may have one witness that has been left behind like this.

// witnessSteps takes the steps in which a proof is inherited, or left behind.
func (x *expansion) witnessSteps() {
	for i := range x.size {
		mem := &x.from.members[i]
		for j, r := range mem.runs {
			if r.role != stopped && !r.lost {
				x.inherit(i, j)
				x.leaveWitness(i, j)
				x.inheritWrongly(i, j)
			}
		}
		if mem.witness.role != stopped {
			x.returnToWitness(i)
		}
	}
}

// nextRun returns the run that follows r on the same machine and disk.
func (m *model) nextRun(r run) run {
	next := run{role: follower, proof: r.proof, term: r.term, log: r.log}
	if r.proof == noProof && r.admittedBy != 0 && m.weakened == inheritUnproven {
		next.proof = r.admittedBy.last()
	}
	if next.proof != noProof {
		next.admittedBy = only(next.proof)
	}
	return next
}

func (x *expansion) inherit(i, slot int) {
	r := &x.begin().members[i].runs[slot]
	*r = x.nextRun(*r)
	x.finish(step{kind: inherit, member: i, slot: slot})
}

// leaveWitness restarts a proven run on its sound disk, but away from its witness.
// If an old copy is ever to come back, the disk has been copied, and so it is bad.
func (x *expansion) leaveWitness(i, slot int) {
	counted := x.weakened != leavingIsNotBad
	if !x.leftBehind || x.from.members[i].runs[slot].proof == noProof || counted && !x.tolerates(x.from, onlyMember(i)) {
		return
	}
	mem := &x.begin().members[i]
	mem.witness, mem.bad = x.nextRun(mem.runs[slot]), mem.bad || counted
	mem.start(restarted, slot)
	x.finish(step{kind: leaveWitness, member: i, slot: slot})
}

// stopBesideWitness stops the other run of a member that was copied. Its witness stays.
func (x *expansion) stopBesideWitness(i, slot int) {
	if !x.leftBehind || x.from.members[i].runs[slot].proof == noProof {
		return
	}
	mem := &x.begin().members[i]
	mem.witness, mem.runs[slot] = x.nextRun(mem.runs[slot]), run{}
	x.finish(step{kind: stop, member: i, slot: slot})
}

// returnToWitness starts a run on the old disk that a witness remembers, which is a bad disk.
func (x *expansion) returnToWitness(i int) {
	counted := x.weakened != returnIsNotBad
	if counted && !x.tolerates(x.from, onlyMember(i)) {
		return
	}
	x.eachSlot(i, rolledBack, func(slot int) {
		mem := &x.begin().members[i]
		mem.runs[slot], mem.witness = mem.witness, run{}
		mem.bad = mem.bad || counted
		x.finish(step{kind: returnToWitness, member: i, slot: slot})
	})
}

// inheritWrongly takes the steps in which a weakened witness lets a bad disk inherit.
func (x *expansion) inheritWrongly(i, slot int) {
	sound := x.nextRun(x.from.members[i].runs[slot])
	if sound.proof == noProof || !x.tolerates(x.from, onlyMember(i)) {
		return
	}
	start := func(slot int, term uint8, log entry) {
		mem := &x.begin().members[i]
		mem.runs[slot], mem.bad = sound, true
		mem.runs[slot].term, mem.runs[slot].log = term, log
		x.finish(step{kind: inheritWrongly, member: i, slot: slot, term: term, entry: log})
	}
	held := x.entries(x.from, sound.log)
	switch x.weakened {
	case witnessIgnoresTerm:
		start(slot, x.termOf[sound.log], sound.log)
	case witnessIgnoresEntries:
		start(slot, sound.term, 0)
	case witnessLags:
		if sound.log != 0 {
			start(slot, sound.term, (held &^ only(sound.log)).last())
		}
	case witnessComparesLength:
		for other := range x.proposed(x.from).all {
			if other < sound.log && x.entries(x.from, other).count() >= held.count() {
				start(slot, sound.term, other)
			}
		}
	case witnessUnlocked:
		start(1-slot, sound.term, sound.log)
	}
}

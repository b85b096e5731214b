package main

// The rules that let former members' disks hold anything. In internal/core/consensus they are history.go and announce.go.
//
//  1. Expiry. The quorum of every voter is not allowed on a log whose last known commit is over a week old.
//  2. Announcement. A change of voters is first announced. Until the change, or another announcement,
//     that quorum must also hear the learners who are to become voters. No suspended voter returns between the two.
//  3. Overlap. The change is proposed only when the announcement is committed, and when every set of unsuspended
//     voters of the last week includes at least half of the new voters, all of whom hold the announcement.
//  4. Sole voters. Such a log does not expire, so its past is never forgotten. With -soleexpires, both are as any other.
//     In internal/core/consensus that is sole.go, which also asks for the word at a growth that this lets through.
//  5. Growth. With -growing the search begins with the announcement that takes the word. While the unsuspended voters are too few to overlap those to come,
//     every announcement names the learners that the word's did, even a sole voter's log expires, and its past needs no overlap. That is growth.go.
//
// Time is one step: a week has passed since some committed entry, the horizon. Every log that lacks it has then expired.

// letTimePass moves the horizon. Only entries that give a member a say are worth moving it to.
func (x *expansion) letTimePass() {
	worth := x.changes(x.from)
	for i := range x.size {
		if mem := &x.from.members[i]; mem.suspendedBy != 0 {
			worth |= mem.admittedBy &^ mem.suspendedBy
		}
	}
	for e := range (x.committed(x.from, x.terms) & worth).all {
		if e > x.from.horizon {
			s := x.begin()
			s.horizon = e
			if x.weakened == anyEntryRenews {
				s.old = x.proposed(s)
			}
			x.finish(step{kind: weekPasses, entry: e})
		}
	}
}

// hasExpired applies rule 1. A log of cell version 3 never expires, since the program that is on an old image may not know how.
func (m *model) hasExpired(s *state, log entrySet, forElection bool) bool {
	expired := m.isStamped(s, log) && !log.has(s.horizon)
	switch m.weakened {
	case noExpiry:
		return false
	case expiryOnlyForElections:
		return expired && forElection
	case anyEntryRenews:
		return expired && log&^s.old == 0
	}
	return expired
}

// announcement returns the one that stands at the end of a log, if any does.
func (m *model) announcement(s *state, log entrySet) (entry, bool) {
	if s.announcements&log == 0 {
		return 0, false
	}
	e := (s.announcements & log).last()
	return e, e > (m.changes(s)&log).last() && (m.weakened != termEndsAnnouncement || m.termOf[e] == m.termOf[log.last()])
}

// hasReturnSince reports whether a log admits a voter that was suspended at one of its entries, or later.
func (m *model) hasReturnSince(s *state, log entrySet, e entry) bool {
	prefix := m.entries(s, e)
	suspended := m.suspendedIn(s, prefix, prefix)
	for i := range m.size {
		mem := &s.members[i]
		wasSuspended := suspended.has(i) || mem.suspendedBy&log&^prefix != 0
		if wasSuspended && mem.admittedBy&^mem.suspendedBy&log&^prefix != 0 {
			return true
		}
	}
	return false
}

// joining returns the learners that the standing announcement of a log names.
func (m *model) joining(s *state, log entrySet) (set memberSet) {
	e, stands := m.announcement(s, log)
	for i := 0; i < m.size && stands; i++ {
		if s.members[i].announcedBy.has(e) {
			set |= onlyMember(i)
		}
	}
	return set
}

// outgrowing returns the learners to which rule 5 applies at the end of a log.
func (m *model) outgrowing(s *state, log entrySet) memberSet {
	last, _ := m.announcement(s, log)
	return m.outgrowingBy(s, log, last)
}

// outgrowingBy returns the word's learners, if an announcement names them and the voters at the end of a log are too few for them.
func (m *model) outgrowingBy(s *state, log entrySet, announcement entry) (set memberSet) {
	if !m.growing || m.changes(s)&log != only(0) {
		return 0
	}
	for i := range m.size {
		if by := s.members[i].announcedBy; by.has(0) {
			if !by.has(announcement) {
				return 0
			}
			set |= onlyMember(i)
		}
	}
	voters := m.votersAfter(s, log)
	p := past{voters: voters &^ m.suspendedIn(s, log, log), size: voters.count()}
	if p.size > 1 && p.voters.count() >= m.holdersNeeded(p, voters|set) {
		return 0
	}
	return set
}

// isUnpromoted reports whether a run is a learner by its own log. It then answers any candidate that asks it as one.
func (m *model) isUnpromoted(s *state, mem *member, r *run) bool {
	return r.role != stopped && !r.stranded && !r.isRefilling() && (mem.changedBy&m.entries(s, r.log) == 0 || m.weakened == joinersAlwaysAnswer)
}

// announceChanges announces each change that there could be. One that names nobody also serves to withdraw the last.
func (x *expansion) announceChanges(p proposal, voters memberSet) {
	announceOne := func(joining memberSet, shrinks bool) {
		if x.weakened != stampsWithdrawTheWord {
			joining |= x.outgrowing(x.from, x.from.terms[p.term].log)
		}
		s := x.begin()
		s.terms[p.term].log |= only(p.entry)
		s.announcements |= only(p.entry)
		if shrinks {
			s.shrinkings |= only(p.entry)
		}
		for i := range x.size {
			if joining.has(i) {
				s.members[i].announcedBy |= only(p.entry)
			}
		}
		x.finish(step{kind: announce, term: p.term, entry: p.entry})
	}
	log := x.from.terms[p.term].log
	last, stands := x.announcement(x.from, log)
	if stands && x.termOf[last] == p.term && !x.writes {
		return
	}
	if stands || x.growing || !x.isStamped(x.from, log) {
		announceOne(0, false)
	}
	x.eachChange(voters, log, func(changed memberSet) { announceOne(changed&^voters, x.mustSayItShrinks(voters, voters^changed)) })
}

// overlapNeeded is one more than the number of bad disks that some voters allow for.
func overlapNeeded(voters memberSet) int { return (voters.count() + 1) / 2 }

// A past is the unsuspended voters of some time.
type past struct {
	voters memberSet
	size   int // with the suspended
	// By rule 5, these voters need not overlap it, so long as just these are suspended.
	grown, away memberSet
}

// growsInto reports whether rule 5 lets a change leave p behind. The word lapses with a suspension or a return.
func (m *model) growsInto(p past, next, suspended memberSet) bool {
	return next == p.grown && (suspended == p.away || m.weakened == wordNeverLapses)
}

// recentVoters returns the unsuspended voters of each prefix of a log that has not expired.
//
// Of the memberships before the first stamp, nothing is on record but the founders and the last. The founders
// stand for the rest, since a founder that is still a voter was one in them all.
func (m *model) recentVoters(s *state, log entrySet) (sets []past) {
	for e := range log.all {
		prefix := m.entries(s, e)
		expired := log.has(s.horizon) && !prefix.has(s.horizon)
		if !m.isStamped(s, prefix) {
			expired = expired && m.weakened == unstampedPastExpires || !m.isOnRecord(s, log, prefix)
		}
		voters := m.votersAfter(s, prefix)
		if voters.count() == 1 && m.isStamped(s, prefix) && !m.soleExpires && m.weakened != solePastExpires {
			expired = false
		}
		p := past{voters: voters, size: voters.count()}
		if m.weakened != suspendedOverlap {
			p.voters &^= m.suspendedIn(s, prefix, prefix)
		}
		growers := m.outgrowing(s, prefix)
		if m.weakened == stampsWithdrawTheWord {
			growers = m.outgrowingBy(s, prefix, 0)
		}
		if growers != 0 {
			p.grown = voters | growers
			p.away = voters &^ p.voters
		}
		if !expired && !m.wasWaived(s, p, log&^prefix) && (m.weakened != onlyLastMembership || e == log.last()) {
			sets = append(sets, p)
		}
	}
	return sets
}

// wasWaived reports whether one of the later entries is a change that some past voters do not overlap. It took the operator's word.
func (m *model) wasWaived(s *state, p past, later entrySet) bool {
	for change := range (m.changes(s) & later).all {
		log := m.entries(s, change)
		next := m.votersAfter(s, log)
		if m.growsInto(p, next, m.suspendedIn(s, log, log)) || m.destroysImages && m.isStamped(s, log) && (p.voters&next).count() < m.holdersNeeded(p, next) {
			return true
		}
	}
	return false
}

// allOverlap reports whether every past has as many of some members as a change to the next voters needs.
func (m *model) allOverlap(sets []past, some, next memberSet) bool {
	for _, p := range sets {
		if (p.voters & some).count() < m.holdersNeeded(p, next) {
			return false
		}
	}
	return true
}

// eachBacking yields each smallest set of members whose holding a committed announcement would allow a change,
// and whether that takes the operator's word that the former members' images are destroyed.
func (x *expansion) eachBacking(term uint8, voters, next memberSet, yield func(holders memberSet, word bool)) {
	log := x.from.terms[term].log
	sets, able, sized := x.recentVoters(x.from, log), next, next
	switch x.weakened {
	case noOverlap:
		yield(0, false)
		return
	case overlapOfOldSize:
		sized = voters
	case leaversOverlap:
		able |= voters
	case overlapNeedNotHold:
		if x.allOverlap(sets, able, sized) {
			yield(0, false)
		}
		return
	}
	sets, word := x.waive(sets, next, x.suspendedIn(x.from, log, log))
	for i := range x.size {
		mem := &x.from.members[i]
		if r := mem.admitted(mem.lastAdmission(log)); r == nil || r.proof != mem.lastAdmission(log) || r.term > term {
			able &^= onlyMember(i)
		}
	}
	for some := able; ; some = (some - 1) & able {
		isSmallest := x.allOverlap(sets, some, sized)
		for i := 0; i < x.size && isSmallest; i++ {
			isSmallest = !some.has(i) || !x.allOverlap(sets, some&^onlyMember(i), sized)
		}
		if isSmallest {
			yield(some, word)
		}
		if some == 0 {
			return
		}
	}
}

// waive leaves out, with -destroy, the sets that the next voters cannot overlap
// without the suspended, if those of a set who stay cannot elect with empty disks in place of the rest.
func (m *model) waive(sets []past, next, suspended memberSet) (kept []past, word bool) {
	for _, p := range sets {
		if m.growsInto(p, next, suspended) {
			continue
		}
		set := p.voters
		hasFormer := set&^next != 0 || m.weakened == wordCoversGrowth
		fewStay := (set&next).count() <= set.count()/2+1 || m.weakened == wordCoversSpareVoter
		if m.countsEmptyDisks(p.size) && m.weakened != wordCoversBareMajority {
			fewStay = (set & next).count() < majorityOf(p.size)
		}
		if m.destroysImages && hasFormer && fewStay && (set&next&^suspended).count() < m.holdersNeeded(p, next) {
			word = true
		} else {
			kept = append(kept, p)
		}
	}
	return kept, word
}

// destroyFormer makes the operator's word true of every member that a log has removed.
func (m *model) destroyFormer(s *state, log entrySet) {
	for i := range m.size {
		if mem := &s.members[i]; (mem.changedBy & log).count() == 2 {
			mem.destroy()
		}
	}
	s.earlyFormersFree = true
}

// emptied returns the former members under whose names only an empty disk can start. Nobody vouches that such a one is a member,
// so its answer counts only beside more than a bare majority. Any other empty disk is taken to have been vouched for.
func (m *model) emptied(s *state) (set memberSet) {
	for i := range m.size {
		if s.members[i].destroyed && m.removed(s).has(i) {
			set |= onlyMember(i)
		}
	}
	return set
}

// destroy stops a member's runs, and sees to it that none starts on an old disk.
func (m *member) destroy() {
	m.runs = [2]run{}
	m.witness = run{}
	m.destroyed = true
}

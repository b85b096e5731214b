package main

// With -limit, the cell begins at cell version 3, whose rule is the limit of internal/core/consensus/unstamped.go:
// it has at most 2F+2 voters, and a membership whose majority is F or less needs a sure majority.
// Its version may be raised at any time. Its first announcement after that stands for its first stamp.

// requireProof is the limit of a cell that was founded with --require-proof. It holds at every version.
const requireProof = 9

func (m *model) isStamped(s *state, log entrySet) bool {
	return m.limit < 0 || s.announcements&log != 0
}

// announcesChanges reports whether masters follow overlap.go.
func (m *model) announcesChanges(s *state) bool { return m.limit < 0 || s.raised }

// limitOf returns the limit that holds on a log.
func (m *model) limitOf(s *state, log entrySet) int {
	if m.isStamped(s, log) || m.weakened == smallPastsInDoubt {
		return 0
	}
	return m.limit
}

// hasRoomFor reports whether the cell may have these voters.
func (m *model) hasRoomFor(s *state, voters memberSet) bool {
	return m.announcesChanges(s) || voters.count() <= 2*m.limit+2 || m.weakened == growsPastLimit
}

// raiseVersion is a step of the newest master. Every member is up, and has caught up with it.
func (x *expansion) raiseVersion(term uint8) {
	if x.announcesChanges(x.from) || x.limit == requireProof || x.from.won(term+1) {
		return
	}
	s := x.begin()
	record := s.terms[term]
	voters := x.votersAfter(s, record.log)
	for i := range x.size {
		mem := &s.members[i]
		r := mem.admitted(mem.lastAdmission(record.log))
		switch {
		case !voters.has(i), x.weakened == raiseLeavesLaggards:
		case r == nil || r.term > term:
			return
		default:
			*r = x.appended(s, *r, term, record.commit)
		}
	}
	s.raised = true
	s.earlyFormersFree = (x.votersAfter(s, only(0)) & voters).count() >= overlapNeeded(voters)
	x.finish(step{kind: raise, term: term})
}

// isOnRecord reports whether the first stamp of a log tells the voters of an unstamped prefix.
func (m *model) isOnRecord(s *state, log, prefix entrySet) bool {
	if prefix == only(0) && m.weakened != historyBeginsAtRaise {
		return true
	}
	for next := range (log &^ prefix).all {
		return s.announcements.has(next) && m.weakened != foundersAlone
	}
	return true
}

// formersThatCount returns the removed members whose bad disks count against the assumption, as all did at version 3.
// None does once the version is raised, unless fewer than half of the voters were founders by then.
func (m *model) formersThatCount(s *state) memberSet {
	if m.limit >= 0 && m.limit != requireProof && !s.earlyFormersFree && m.weakened != formerDisksAreFree {
		return m.removed(s)
	}
	return 0
}

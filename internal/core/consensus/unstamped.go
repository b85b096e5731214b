package consensus

import "fmt"

// A log from before cell version 4 has no stamps, and its changes of voters were not announced (history.go).
// Nor has that of a cell which requires proof. This file has the rules for those.
//
// The limit rule. The founding fixed a limit: the most bad disks that the cell would allow for. Until its first stamp
// the cell does not grow so large that it would allow for more, and a membership whose majority is within the limit
// never does without a sure majority. So the present voters' bad disks cannot return to a small past by themselves.
//
// Former members' disks could help them. No rule of overlap held when they left, so however new such a log is, it counts as expired.
// And since an image may hold a program that knows nothing of expiry, the overlap rule never forgets those pasts.

// A limit is the most bad disks that a cell allows for while its log has no stamp.
type limit int

// unlimited is the limit of a cell that requires proof. It is above the majority of any membership.
const unlimited limit = maxMembers

// maxVoters leaves room for one more than the cell's size, so that a voter can be replaced.
func (l limit) maxVoters() int { return 2*int(l) + 2 }

// limit returns the cell's limit. Releases that had none let a cell grow past that of its
// founding. Such a cell keeps the size that it reached, so that it can still replace its members.
func (p Position) limit() limit {
	return max(p.founding.limit(), limit((max(p.grownTo, p.members.voters())-1)/2))
}

// grownToAfter returns grownTo for the Position that follows a change of p's membership.
func (p Position) grownToAfter() int {
	if most := max(p.grownTo, p.members.voters()); most > p.founding.limit().maxVoters() {
		return most
	}
	return 0
}

// checkRoomForMember returns an error if one more member would take the cell past a limit that still holds.
func (ld *leader) checkRoomForMember() error {
	most := ld.log.position.limit().maxVoters()
	if ld.keepsHistory() || len(ld.log.position.members) < most { // mutant:limit-checkRoomForMember
		return nil
	}
	return fmt.Errorf("below cell version 4 this cell has room for %d members: finish the last replacement with 'bastion member remove', "+
		"or upgrade every replica and let the version rise", most)
}

// isSuspect reports whether the electorate is too small to be believed by a run
// that is not yet proven, and whose operator lists these members.
//
// The limit rule makes this needless, except in a cell that an earlier release let
// grow. The disks of its small past do not record its limit, so we go by the list.
func (e *electorate) isSuspect(listed []string) bool {
	allowedFor := (len(listed) - 1) / 2
	return !e.history.begun && allowedFor > int(e.limit) && e.size()/2+1 <= allowedFor // mutant:identity-isSuspect
}

// withUnstampedPasts adds, to the history of the first stamp, the sets of voters before it. Only the
// last is on record. The founders among those stand for the rest, since they were voters in them all.
func (p Position) withUnstampedPasts(h history, undated bool) history {
	var founders []uint64
	for _, m := range p.members {
		if m.ID == founderID(m.Name) { // mutant:history-founders
			founders = append(founders, m.ID)
		}
	}
	if !undated {
		return h.with(past{voters: p.members.voterIDs()}).with(past{voters: founders})
	}
	h.pasts = []past{{voters: founders}, {voters: p.members.voterIDs()}}
	return h
}

// isUndated reports whether an earlier release founded the cell, and the log has yet to have a stamp.
func (e *electorate) isUndated() bool { return !e.history.begun && e.history.stamp == 0 }

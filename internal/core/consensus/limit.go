package consensus

import "fmt"

// The limit rule (P7 in a cell whose size changes).
//
// Old disks cannot tell that the cell has grown since their time. If the bad disks that a
// large cell allows for were a majority of some small past membership, they could return to
// that time together, and elect a master of their own with the voters who missed the growth.
//
// So the founding fixes a limit: the most bad disks that the cell will ever allow for. It is on
// every disk, however old. The cell never grows so large that it would allow for more, and a
// membership whose majority is within the limit never does without a sure majority (quorum.go).
// Every past membership ended with an entry on a majority of its voters. Either one of those disks
// is sound, and refuses to go back, or the past needs proofs, which no old disk has.

// A limit is the most bad disks that a cell will ever allow for.
type limit int

// unlimited is above the majority of any membership.
const unlimited limit = maxMembers

// maxVoters leaves room for one more than the cell's size, so that a voter can be replaced.
func (l limit) maxVoters() int { return 2*int(l) + 2 }

// allowsDoubt reports whether members may elect and commit on the answers of every voter, with no sure majority.
func (l limit) allowsDoubt(members membership) bool { return members.majority() > int(l) }

// A Plan is what the founders say of their cell's future. It cannot be changed later. With
// the zero Plan a cell keeps its size, and restarts unattended after all its machines have.
type Plan struct {
	// GrowTo is the size to which the cell may grow. While it is smaller, it may need a vouch to start.
	//
	// It gains the right to add voters later; there is no gain in speed to measure. It is off because a cell that
	// is below its size cannot restart unattended after most of its machines have. Set it if the cell is founded
	// smaller than it will be. See journal/bugs/grown-cell-loses-writes-to-old-disks.md.
	GrowTo int
	// RequireProof means that the cell never starts without a majority that is proven or vouched for.
	// It may then grow to any size, and former members' disks can do it no harm, whatever they hold.
	//
	// That closes a known way to lose writes, which a model and a test show; how often it happens was not measured.
	// It is off because the cell then needs an operator after every power cut, which is common, while the loss
	// needs half of the disks to go back in time at once. Turn it on if images of removed members may ever be
	// started, or if waiting for an operator is better than any loss. See journal/bugs/grown-cell-loses-writes-to-old-disks.md.
	RequireProof bool
}

// limitFor returns the limit of a cell with this plan and so many founders.
func (p Plan) limitFor(founders int) (limit, error) {
	switch {
	case p.GrowTo != 0 && (p.GrowTo < founders || p.GrowTo >= maxMembers):
		return 0, fmt.Errorf("a cell of %d cannot grow to %d: choose a size from %d to %d", founders, p.GrowTo, founders, maxMembers-1)
	case p.RequireProof: // mutant:limit-limitFor
		return unlimited, nil
	}
	return limitOfSize(max(founders, p.GrowTo)), nil
}

// limitOfSize rounds an even size up, or such a cell would have no room for a replacement.
func limitOfSize(voters int) limit { return limit(voters / 2) }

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

// checkRoomForMember returns an error if one more member would take the cell past its limit.
func (p Position) checkRoomForMember() error {
	most := p.limit().maxVoters()
	if len(p.members) < most { // mutant:limit-checkRoomForMember
		return nil
	}
	return fmt.Errorf("this cell has %d members, and may never have more, or old disks could lose its writes: finish the last replacement with 'bastion member remove' first; "+
		"for a larger cell, restore a backup into one that is founded with more members, or with --grow-to", most)
}

// describeWait says why members, who are not allowed any doubt, elect nobody while some are unsure.
func (l limit) describeWait(members membership, unsure []string) string {
	why := fmt.Sprintf("these %d voters are fewer than the cell was founded for, so it may have grown since their disks were written", members.voters())
	if l == unlimited {
		why = "this cell was founded with --require-proof, and may have grown or replaced members since their disks were written"
	}
	return fmt.Sprintf("too few replicas can show that their disks are current, and %s; %s; if you know that none is an old disk, "+
		"or was moved from a machine that still has its witness, %s", why, salvageAdvice, vouchAdvice(unsure...))
}

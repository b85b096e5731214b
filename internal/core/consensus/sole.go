package consensus

import (
	"fmt"
	"slices"
)

// The rules for a sole voter's images (P13).
//
// A sole voter asks nobody, so no overlap can stop its image from electing itself. Yet its log must not expire, or a cell
// of one that was off for a week would need an operator. So a cell grows from one only on the word that all images are gone.
//
// Release 0.8 did not ask for that word in a cell that allows for no bad disks, where one voter is overlap enough.
// Such a cell's history is unguarded until a stamp says that it has reached cell version 9, which 0.8 cannot run:
//
//   - A sole voter's unguarded log expires like any other, since its cell may have grown with no word.
//   - A sole voter of an unguarded history is a past that never expires, since its image may hold release 0.8.
//     So it leaves only on the word.
//
// model/identity checks each of these by itself.

// GuardSoleVoters says that the cell has reached version 9, so that every later master asks for the word.
func (n *Node) GuardSoleVoters(on bool) { n.self.guardsSoleVoters = on }

func (d declaration) allowsNoBadDisks() bool { return d == 1 }

// isUnguarded reports whether a cell with this history may grow, or have grown, from one voter without the word.
func (h history) isUnguarded(d declaration) bool { return d.allowsNoBadDisks() && !h.guarded }

// owesGuard reports whether the next stamp is to say that the history is guarded.
func (ld *leader) owesGuard() bool {
	return ld.self.guardsSoleVoters && ld.log.electorate.history.isUnguarded(ld.log.electorate.declared)
}

// withSoleVoters returns some pasts of an unguarded history, in which no sole voter's expires.
// The past of a sole founder may be gone already, but the founding shows that there was one.
func (p Position) withSoleVoters(pasts []past) []past {
	pasts = slices.Clone(pasts)
	for i := range pasts {
		if pasts[i].size == 1 {
			pasts[i].left = 0
		}
	}
	if p.founding.founders() > 1 || p.members.voters() == 1 {
		return pasts
	}
	for _, m := range p.members {
		if m.ID == founderID(m.Name) { // mutant:sole-founder
			pasts = append(pasts, past{voters: []uint64{m.ID}, size: 1})
		}
	}
	return pasts
}

// checkGrowthFromOne returns an error if a sole voter is to be joined by others, and its images may exist.
func (ld *leader) checkGrowthFromOne(members membership, images Images) error {
	isGrowth := ld.log.position.members.voters() == 1 && members.isVoter(ld.cfg.Name)
	if !isGrowth || images == ImagesDestroyed { // mutant:sole-checkGrowthFromOne
		return nil
	}
	return fmt.Errorf("old disks could elect a second master after this change, since an image of %s needs no vote but its own: "+
		"destroy every image and copy of %s, and then repeat this with --images-destroyed", ld.cfg.Name, everyMembersDisk)
}

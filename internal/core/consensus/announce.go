package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The announcement and overlap rules: see history.go.

// Images is what the operator says of the images and copies that may have been made of members' disks.
type Images bool

// With ImagesDestroyed a change of voters may leave behind a past that it does not overlap.
// If an image from that past is started after all, acknowledged writes may be lost.
const (
	ImagesMayExist  Images = false
	ImagesDestroyed Images = true
)

// ErrVoterIsNeeded is returned when the voters can be changed once one of them has caught up.
var ErrVoterIsNeeded = errors.New("this change needs it, or old disks could later elect a second master: start or replace it first")

// A voterChange is one that has been announced, and is not yet proposed.
type voterChange struct {
	members      membership
	images       Images
	announcement uint64 // its index
	seal         uint64 // see seal.go
}

// changeMembers proposes a new membership, or announces it if the voters differ. If it succeeds the caller must drain raft.
func (ld *leader) changeMembers(now clock.Instant, members membership, images Images) error {
	if !ld.mustAnnounce(members) { // mutant:history-changeMembers
		return ld.proposeMembers(now, members)
	}
	if err := ld.checkOverlap(now, members, images); err != nil {
		return err
	}
	isVoter := func(id uint64) bool { return slices.Contains(ld.log.position.members.voterIDs(), id) }
	shrinking := ld.log.electorate.declared != 0 && members.voters() < ld.log.position.members.voters()
	if !ld.stamp(now, slices.DeleteFunc(members.voterIDs(), isVoter), shrinking) {
		return ErrBusy
	}
	ld.change = &voterChange{members: members, images: images, announcement: ld.last}
	ld.change.seal = ld.change.checksum()
	return nil
}

func (ld *leader) mustAnnounce(members membership) bool {
	return ld.keepsHistory() && !slices.Equal(members.voterIDs(), ld.log.position.members.voterIDs())
}

// advanceChange proposes the change that has been announced, once enough voters hold the announcement.
// If too few of them keep up, it gives the change up. If it reports true, the caller must drain raft.
func (ld *leader) advanceChange(now clock.Instant) (proposed bool) {
	change := ld.change
	if change == nil || !ld.serving(now) {
		return false
	}
	isAltered := change.seal != change.checksum()
	if isAltered {
		ld.out.warn("an announced change of members fails its checksum, and is withdrawn: check this machine's memory")
	}
	if isAltered || ld.checkOverlap(now, change.members, change.images) != nil || ld.tracker.spare(now, change.members) < 0 {
		ld.change = nil
		ld.stamps.dueAt = now // the next stamp withdraws the announcement
		return false
	}
	holds := func(m Member) bool { return ld.tracker.weighCopy(m, change.announcement) == sure } // mutant:history-advanceChange
	if ld.log.commit < change.announcement || ld.missingFromOverlap(change.members, holds) != "" {
		return false
	}
	if ld.proposeMembers(now, change.members) != nil {
		return false
	}
	ld.change = nil
	return true
}

// isUnpromoted reports whether a candidate asks this replica as a learner, and it still is one by its own log. It has then
// helped to commit nothing, and says so however long its log is. To refuse would stop the cell, since it cannot campaign.
func (l *raftLog) isUnpromoted(request *pb.PeerMessage) bool {
	if l.isRefilling() { // mutant:refill-isUnpromoted
		return false // it may have dropped its promotion
	}
	return request.ToLearner && !l.electorate.isVoter(l.self.identity.member) // mutant:history-isUnpromoted
}

// pastsToOverlap returns the sets of voters that a change would leave behind, the present one included.
func (ld *leader) pastsToOverlap() []past {
	e := &ld.log.electorate
	pasts := slices.Clone(e.history.pasts)
	if e.history.isUnguarded(e.declared) {
		pasts = ld.log.position.withSoleVoters(pasts)
	}
	return append(pasts, e.declared.pastOf(e.active, e.size()))
}

// canOverlap reports whether enough of some members are in p, and not suspended. To wait for a suspended
// one instead would leave no way to replace two dead voters, each of which is needed for the other's removal.
func (ld *leader) canOverlap(p past, members membership) bool {
	isSuspended := func(m Member) bool { return ld.log.electorate.admissions[m.ID].isSuspension() } // mutant:history-canOverlap
	return len(p.among(slices.DeleteFunc(slices.Clone(members), isSuspended))) >= ld.log.electorate.declared.overlapNeeded(p, members)
}

// checkOverlap returns an error unless the overlap rule would soon allow these members.
func (ld *leader) checkOverlap(now clock.Instant, members membership, images Images) error {
	if !ld.mustAnnounce(members) {
		return nil
	}
	if !ld.log.position.history.begun {
		return ErrBusy
	}
	if err := ld.checkGrowthFromOne(members, images); err != nil {
		return err
	}
	apart := slices.DeleteFunc(ld.pastsToOverlap(), func(p past) bool { return ld.canOverlap(p, members) })
	if len(apart) > 0 && images != ImagesDestroyed { // mutant:history-checkOverlap
		return overlapError(apart, members, ld.log.electorate.declared)
	}
	keepsUp := func(m Member) bool {
		f := ld.tracker.followers[m.Name]
		return m.Name == ld.cfg.Name || f != nil && ld.tracker.keepsUp(now, f)
	}
	if name := ld.missingFromOverlap(members, keepsUp); name != "" {
		return fmt.Errorf("%s does not answer, or is catching up, and %w", name, ErrVoterIsNeeded)
	}
	return nil
}

// missingFromOverlap returns the name of a member that is not ready, if some past overlaps the members only with such.
func (ld *leader) missingFromOverlap(members membership, isReady func(Member) bool) string {
	for _, p := range ld.pastsToOverlap() {
		names := p.among(members)
		missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isReady(members[members.find(name)]) })
		if ld.canOverlap(p, members) && len(names)-len(missing) < ld.log.electorate.declared.overlapNeeded(p, members) {
			return missing[0]
		}
	}
	return ""
}

const everyMembersDisk = "any member's disk, former or present, that has been made so far"

// overlapError says why some members are too far from some pasts, and what the operator can do.
func overlapError(apart []past, members membership, d declaration) error {
	whose := "the disks of former members, and of any that leave now"
	var wait time.Duration
	waitHelps := true
	for _, p := range apart {
		if p.electsWithoutFormers(members, d) {
			whose = everyMembersDisk
		}
		wait = max(wait, p.left)
		waitHelps = waitHelps && p.left != 0
	}
	orWait := ""
	if waitHelps {
		orWait = fmt.Sprintf("; or wait %.1f days", float64(wait)/float64(day))
	}
	were := fmt.Sprintf("[%s] were;", strings.Join(apart[0].among(members), " "))
	if apart[0].overlaps(members, d) {
		were += " start those of them that are suspended now, or else"
	}
	return fmt.Errorf("old disks could elect a second master after this change: %d of its %d voters must have been voters all along, "+
		"with no suspension for silence, but at one time only %s "+
		"destroy every image and copy of %s, and then repeat this with --images-destroyed%s",
		d.overlapNeeded(apart[0], members), members.voters(), were, whose, orWait)
}

package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// In the calm the operator reads status, and acts only on the replicas that it
// complains of. A stray is a process that is not the member that it passes for. If
// status never shows one that the cell can notice, the cell never counts as recovered.

const (
	// noMasterTimeout is how long the cell must lack a master before the operator looks for missing members.
	noMasterTimeout = 3 * time.Second
	// quietStrayAfter is how long a stray must have called on nobody to be left running.
	quietStrayAfter = 2 * time.Second
)

// strays returns the processes that run among this cell's machines or at its addresses, and should not.
func (w *world) strays() []*replica {
	var strays []*replica
	for _, each := range w.worlds {
		for _, r := range each.replicas {
			if r.up && (r.location == w || w.holdsAddress(r)) && r != w.memberDirectory(r.member) {
				strays = append(strays, r)
			}
		}
	}
	return strays
}

func (w *world) holdsAddress(r *replica) bool { return slices.Contains(w.members(), r) }

func (rc *recoveryCheck) isNoticeable(r *replica) bool {
	return rc.world.holdsAddress(r) || r.spokeAt != 0 && rc.now-r.spokeAt < quietStrayAfter
}

// canJudge reports whether a message would show its receiver that the sender is a
// stray. One that is meant for an earlier member of the receiver's name is not
// read, nor is a ping, and a copy shows only by campaigning to a replica that hears the original.
func (w *world) canJudge(to, from *replica, m *pb.PeerMessage) bool {
	if consensus.IsPing(m) || m.Kind == pb.PeerMessage_PONG || m.Kind == pb.PeerMessage_PROBE_REPLY {
		return false
	}
	master := w.master()
	if to != w.memberDirectory(to.member) || master == nil || from.world == w && !from.disk.reinitialized && m.ToId != to.disk.id {
		return false
	}
	isCopy := from.world == w && from.disk.id == w.memberHistory.members.find(from.member).ID
	return !isCopy || m.Kind == pb.PeerMessage_PRE_VOTE && (to == master || from.member == master.member)
}

// memberDirectory returns the directory that should run as a present member, or nil if that must be an empty one.
func (w *world) memberDirectory(member string) *replica {
	m := w.memberHistory.members.find(member)
	if m.ID == 0 {
		return nil
	}
	if r := w.addresses[member]; r.world == w && r.mayActAs(member, m.ID) {
		return r
	}
	if r := w.soundDisk(m); r != nil {
		return r
	}
	for _, inUse := range []bool{true, false} {
		for _, r := range w.named(member) {
			if r.inUse == inUse && (r.disk.id == m.ID || r.mayActAs(member, m.ID)) {
				return r
			}
		}
	}
	return nil
}

// A repairer is the operator in the calm, who acts only on what status reports.
type repairer struct {
	*simulation
	world    *world
	operator *operator

	servedAt time.Duration // when it last saw a master
}

// repair does what status asks for.
func (rp *repairer) repair() {
	// Status is read once, for the stray that is stopped first may be the only one that names another.
	for _, r := range slices.DeleteFunc(rp.world.strays(), func(r *replica) bool { return !rp.isReportedStray(r) }) {
		if r.up {
			rp.note("status shows that %s is a stray: %v", r.name, r.status)
			rp.reach(StrayShown)
			rp.removeStray(r)
		}
	}
	for _, name := range memberNames(rp.world.settings.replicas + 1) {
		if rp.isReportedMissing(name) && rp.restartMember(name) {
			rp.reach(MissingShown)
		}
	}
	for _, p := range rp.world.proxies {
		rp.repairProxy(p)
	}
	if rp.world.master() == nil {
		rp.operator.vouchAsAsked()
	}
}

// isReportedStray reports whether a stray's own status says what is wrong with it. If it
// has a member's address, the status of the cell must name it as well.
func (rp *repairer) isReportedStray(r *replica) bool {
	told := len(r.status.Refusals) > 0 || strings.HasPrefix(r.status.Detail, "not a member")
	named := rp.anyReplica(func(other *replica) bool { return other != r && mentions(r.member, other.status.Refusals...) })
	return told && (named || !rp.world.holdsAddress(r))
}

// isReportedMissing reports whether status says that the cell lacks a member. While there
// is a master, a stray in its place is left to show itself for what it is.
func (rp *repairer) isReportedMissing(member string) bool {
	switch m := rp.world.master(); {
	case rp.world.memberHistory.members.has(member) && rp.isUnreachable(member):
		return true
	case m != nil:
		at := rp.world.addresses[member]
		return at != nil && at == rp.world.memberDirectory(member) && strings.Contains(m.status.Detail, member+" does not answer")
	}
	return rp.now-rp.servedAt > noMasterTimeout && rp.anyReplica(func(r *replica) bool { return mentions(member, r.status.Detail) })
}

// isUnreachable reports whether proxies find no replica of this cell at a member's address, and no
// refusal can say why: the member is among the other cell's machines or is the only voter, or an empty
// or unfounded disk of the other cell has its address.
func (rp *repairer) isUnreachable(member string) bool {
	at, own := rp.world.addresses[member], rp.world.memberDirectory(member)
	isInNoCell := at.disk.id == 0 || at.up && at.node.Cell() == 0
	elsewhere := own != nil && own.location != rp.world || at.world != rp.world && isInNoCell || at != own && rp.world.memberHistory.members.voters() == 1
	return !at.up || at.member != member || elsewhere && rp.now-rp.calmAt > 2*noMasterTimeout
}

// anyReplica reports whether any of the cell's running replicas matches.
func (rp *repairer) anyReplica(match func(*replica) bool) bool {
	return slices.ContainsFunc(rp.world.replicas, func(r *replica) bool { return r.up && match(r) })
}

func mentions(member string, texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, member) })
}

// removeStray stops a stray, and gives its address back.
func (rp *repairer) removeStray(r *replica) {
	if r.world == rp.world {
		r.retire()
	} else {
		r.sendHome()
	}
	if rp.world.addresses[r.member] == r && rp.world.memberHistory.members.has(r.member) {
		rp.restartMember(r.member)
	}
}

// restartMember sees that a member runs at its address, and reports whether there was anything to do.
func (rp *repairer) restartMember(member string) bool {
	r := rp.world.memberDirectory(member)
	if !rp.world.memberHistory.members.has(member) { // the replicas have yet to hear that it was removed
		r = rp.lastDirectory(member)
	}
	switch {
	case r != nil && r.up && r.location == rp.world && rp.world.addresses[member] == r, len(rp.world.named(member)) == 0:
		return false
	case r != nil:
		rp.operator.install(r)
	case !rp.operator.startEmpty(rp.operator.directoryFor(member, false)):
		rp.stopBadStrays()
		if !rp.world.memberHistory.members.has(member) {
			rp.vouchInPlaceOf(member)
		} else if rp.isForgottenLearner(member) {
			rp.operator.wipeAndStart(rp.operator.directoryFor(member, false))
		}
	}
	return true
}

// isForgottenLearner reports whether a member was added and has still not been started, long into the calm of a cell that serves.
// Its empty disk counts against every earlier member of its name, and once the cell has shrunk that may
// never be allowed for. But P13 counts such a disk only until it is added, so the operator starts it.
func (rp *repairer) isForgottenLearner(member string) bool {
	m := rp.world.memberHistory.members.find(member)
	return m.Learner && !rp.world.memberHistory.adopted[m.ID] && rp.world.master() != nil && rp.now-rp.calmAt > 5*noMasterTimeout
}

// vouchInPlaceOf takes the other course that status gives, when a removed member that it awaits cannot be started
// even on an empty disk. It comes after needsRestore has had its time, and only sound disks are vouched for.
func (rp *repairer) vouchInPlaceOf(member string) {
	advised := rp.anyReplica(func(r *replica) bool {
		return mentions(member, r.status.Detail) && mentions("bastion vouch", r.status.Detail)
	})
	if !advised || rp.now-rp.servedAt <= 5*noMasterTimeout {
		return
	}
	for _, r := range rp.world.members() {
		if r.up && !r.vouched && r == rp.world.memberDirectory(r.member) {
			rp.operator.vouchFor(r)
		}
	}
}

// lastDirectory returns that of the last member of a name, if it is sound or one more bad one is allowed for.
func (rp *repairer) lastDirectory(member string) *replica {
	removed := rp.world.memberHistory.removed[member]
	if r := rp.world.soundDisk(removed); r != nil {
		return r
	}
	for _, r := range rp.world.named(member) {
		if r.mayActAs(member, removed.ID) || r.disk.id == removed.ID && rp.world.allowsImage(r, r.disk.image) {
			return r
		}
	}
	return nil
}

// stopBadStrays is the advice to stop all removed replicas before an empty disk is started.
func (rp *repairer) stopBadStrays() {
	for _, r := range rp.world.strays() {
		if r.world == rp.world && r.disk.bad {
			r.retire()
		}
	}
}

// repairProxy starts a proxy afresh if it found the other cell, and by itself if its replica is no member.
func (rp *repairer) repairProxy(p *proxy) {
	if p.host != nil && p.host != rp.world.memberDirectory(p.host.member) || p.serves != nil && p.serves != rp.world {
		p.crash(false)
		p.host = nil
		rp.reclaimAddresses()
		p.start()
	}
}

// reclaimAddresses takes those of former members back from the other cell, lest a proxy find that again.
func (rp *repairer) reclaimAddresses() {
	for _, r := range rp.world.replicas {
		if at := rp.world.addresses[r.member]; at != nil && at.world != rp.world && !rp.world.memberHistory.members.has(r.member) {
			rp.world.point(r.member, r)
		}
	}
}

// needsRestore reports whether the cell is rightly without a master for good, and status says why.
// No sound disk records that the last change of voters was committed, so the operator cannot have been told
// that it was done. The voters from before it are then still needed, and a majority of them are bad or gone.
func (rp *repairer) needsRestore() bool {
	present := rp.world.memberHistory.members
	recordsChange := func(m consensus.Member) bool {
		return rp.isSound(m) && membership(rp.world.soundDisk(m).disk.saved.at.Members()).hasVotersOf(present)
	}
	switch {
	case rp.now-rp.servedAt <= 4*noMasterTimeout:
		return false
	case rp.world.settings.stepwise && rp.halfAreBad():
		return true
	case present.count(recordsChange) > 0:
		return false
	}
	return rp.anyReplica(func(r *replica) bool {
		return rp.isCurrent(r) && slices.ContainsFunc(r.memberships(), func(members membership) bool {
			explained := rp.awaitsRemoved(r, members) || strings.Contains(r.status.Detail, "too many disks have lost data") ||
				strings.Contains(r.status.Detail, "if half of the disks may be old ones")
			return explained && members.count(rp.isSound) < members.majority()
		})
	})
}

// isSound reports whether m's address leads to a disk with all that m ever said.
func (rp *repairer) isSound(m consensus.Member) bool {
	r := rp.world.addresses[m.Name]
	return r != nil && r == rp.world.soundDisk(m)
}

// isCurrent reports whether r has all that was revealed. Only such a replica is
// believed: a stray or an old disk waits for former members in any cell.
func (rp *repairer) isCurrent(r *replica) bool {
	return max(r.log.last(), r.disk.saved.at.Index) >= rp.world.ledger.revealed && r == rp.world.memberDirectory(r.member)
}

// awaitsRemoved reports whether r's status names one of some members that has been removed, and is bad or gone.
func (rp *repairer) awaitsRemoved(r *replica, members membership) bool {
	return slices.ContainsFunc(members, func(m consensus.Member) bool {
		return rp.world.memberHistory.members.find(m.Name).ID != m.ID && !rp.isSound(m) && mentions(m.Name, r.status.Detail)
	})
}

// memberships returns the last that r has saved, and each later one in its log.
func (r *replica) memberships() []membership {
	all := []membership{r.disk.saved.at.Members()}
	for index := max(r.disk.saved.at.Index, r.log.base) + 1; index <= r.log.last(); index++ {
		if members, ok := membershipIn(r.log.at(index)); ok {
			all = append(all, members)
		}
	}
	return all
}

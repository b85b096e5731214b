package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// In the calm the operator reads status, and acts only on the replicas that it
// complains of. A stray is a process that is not the member that it passes for. If
// status never shows one that the cell can notice, the cell never counts as recovered.

const (
	// patience is how long the cell must lack a master before the operator looks for missing members.
	patience = 3 * time.Second
	// silence is how long a stray must have called on nobody to be left running.
	silence = 2 * time.Second
)

// strays returns the processes that run among this cell's machines or at its addresses, and should not.
func (w *world) strays() []*replica {
	var strays []*replica
	for _, each := range w.worlds {
		for _, r := range each.replicas {
			if r.up && (r.site == w || w.holdsAddress(r)) && r != w.rightful(r.member) {
				strays = append(strays, r)
			}
		}
	}
	return strays
}

func (w *world) holdsAddress(r *replica) bool { return slices.Contains(w.members(), r) }

func (w *world) isNoticeable(r *replica) bool {
	return w.holdsAddress(r) || r.spokeAt != 0 && w.now-r.spokeAt < silence
}

// canJudge reports whether a message would show its receiver that the sender is a
// stray. One that is meant for an earlier member of the receiver's name is not
// read, nor is a ping, and a copy shows only by campaigning to a replica that hears the original.
func (w *world) canJudge(to, from *replica, m *pb.PeerMessage) bool {
	if m.Kind == pb.PeerMessage_PING || m.Kind == pb.PeerMessage_PONG {
		return false
	}
	master := w.master()
	if to != w.rightful(to.member) || master == nil || from.world == w && !from.disk.spurious && m.ToId != to.disk.id {
		return false
	}
	isCopy := from.world == w && from.disk.id == w.roll.members.find(from.member).ID
	return !isCopy || m.Kind == pb.PeerMessage_PRE_VOTE && (to == master || from.member == master.member)
}

// rightful returns the directory that should run as a present member, or nil if that must be an empty one.
func (w *world) rightful(member string) *replica {
	m := w.roll.members.find(member)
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

// attend does what status asks for.
func (w *world) attend() {
	for _, r := range w.strays() {
		if r.up && w.isShown(r) {
			w.note("status shows that %s is a stray: %v", r.name, r.status)
			w.reach(StrayShown)
			w.dismiss(r)
		}
	}
	for _, name := range memberNames(w.settings.replicas + 1) {
		if w.isMissed(name) && w.bringBack(name) {
			w.reach(MissingShown)
		}
	}
	for _, p := range w.proxies {
		w.attendProxy(p)
	}
}

// isShown reports whether a stray's own status says what is wrong with it. If it
// has a member's address, the status of the cell must name it as well.
func (w *world) isShown(r *replica) bool {
	told := len(r.status.Refusals) > 0 || strings.HasPrefix(r.status.Detail, "not a member")
	named := w.says(func(other *replica) bool { return other != r && mentions(r.member, other.status.Refusals...) })
	return told && (named || !w.holdsAddress(r))
}

// isMissed reports whether status says that the cell lacks a member. While there
// is a master, a stray in its place is left to show itself for what it is.
func (w *world) isMissed(member string) bool {
	switch m := w.master(); {
	case w.roll.members.has(member) && w.isUnreachable(member):
		return true
	case m != nil:
		at := w.addresses[member]
		return at != nil && at == w.rightful(member) && strings.Contains(m.status.Detail, member+" does not answer")
	}
	return w.now-w.servedAt > patience && w.says(func(r *replica) bool { return mentions(member, r.status.Detail) })
}

// isUnreachable reports whether proxies find no replica of this cell at a member's address, and no
// refusal can say why: the member is among the other cell's machines or is the only voter, or an empty
// disk of the other cell has its address.
func (w *world) isUnreachable(member string) bool {
	at, own := w.addresses[member], w.rightful(member)
	elsewhere := own != nil && own.site != w || at.world != w && at.disk.id == 0 || at != own && w.roll.members.voters() == 1
	return !at.up || at.member != member || elsewhere && w.now-w.calmAt > 2*patience
}

// says reports whether any of the cell's running replicas matches.
func (w *world) says(match func(*replica) bool) bool {
	return slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.up && match(r) })
}

func mentions(member string, texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, member) })
}

// dismiss stops a stray, and gives its address back.
func (w *world) dismiss(r *replica) {
	if r.world == w {
		r.retire()
	} else {
		r.sendHome()
	}
	if w.addresses[r.member] == r && w.roll.members.has(r.member) {
		w.bringBack(r.member)
	}
}

// bringBack sees that a member runs at its address, and reports whether there was anything to do.
func (w *world) bringBack(member string) bool {
	r := w.rightful(member)
	if !w.roll.members.has(member) { // the replicas have yet to hear that it was removed
		r = w.lastDirectory(member)
	}
	switch {
	case r != nil && r.up && r.site == w && w.addresses[member] == r, len(w.named(member)) == 0:
		return false
	case r != nil:
		w.install(r)
	case !w.startEmpty(w.directoryFor(member, false)):
		w.stopBadStrays()
	}
	return true
}

// lastDirectory returns that of the last member of a name, if it is sound or one more bad one is allowed for.
func (w *world) lastDirectory(member string) *replica {
	removed := w.roll.removed[member]
	if r := w.soundDisk(removed); r != nil {
		return r
	}
	for _, r := range w.named(member) {
		if r.mayActAs(member, removed.ID) || r.disk.id == removed.ID && w.allowsImage(r, r.disk.image) {
			return r
		}
	}
	return nil
}

// stopBadStrays is the advice to stop all removed replicas before an empty disk is started.
func (w *world) stopBadStrays() {
	for _, r := range w.strays() {
		if r.world == w && r.disk.bad {
			r.retire()
		}
	}
}

// attendProxy starts a proxy afresh if it found the other cell, and by itself if its replica is no member.
func (w *world) attendProxy(p *proxy) {
	if p.host != nil && p.host != w.rightful(p.host.member) || p.serves != nil && p.serves != w {
		p.crash(false)
		p.host = nil
		w.reclaimAddresses()
		p.start()
	}
}

// reclaimAddresses takes those of former members back from the other cell, lest a proxy find that again.
func (w *world) reclaimAddresses() {
	for _, r := range w.replicas {
		if at := w.addresses[r.member]; at != nil && at.world != w && !w.roll.members.has(r.member) {
			w.point(r.member, r)
		}
	}
}

// needsRestore reports whether the cell is rightly without a master for good, and status says why.
// Half of an even number of voters may be bad. But if they have lost their data,
// or one has since been removed and is gone, the other half are no majority.
// Only a replica with all that was revealed is believed: a stray or an old disk waits for former members in any cell.
func (w *world) needsRestore() bool {
	isSound := func(m consensus.Member) bool {
		r := w.addresses[m.Name]
		return r != nil && r == w.soundDisk(m)
	}
	stuck := func(r *replica, members membership) bool {
		awaitsRemoved := slices.ContainsFunc(members, func(m consensus.Member) bool {
			return w.roll.members.find(m.Name).ID != m.ID && !isSound(m) && mentions(m.Name, r.status.Detail)
		})
		lost := strings.Contains(r.status.Detail, "too many disks have lost data")
		return (lost || awaitsRemoved) && slices.ContainsFunc(r.memberships(), func(each membership) bool { return each.count(isSound) < each.majority() })
	}
	return w.now-w.servedAt > 4*patience && w.says(func(r *replica) bool {
		current := max(r.log.last(), r.disk.saved.at.Index) >= w.ledger.revealed && r == w.rightful(r.member)
		return current && slices.ContainsFunc(r.memberships(), func(members membership) bool { return stuck(r, members) })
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

package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// An identity says which member of which cell a replica is (P13). Operators use
// names again, so every message carries the ids of the cell, the sender and the
// addressee, and one that is meant for another cell or member is refused.
//
// A replica with an empty disk has no identity. It takes the one by which a
// master first calls on it, and keeps that for as long as it keeps its disk.
type identity struct{ cell, member uint64 }

// Cell returns the id of this replica's cell, or zero if it has none yet.
func (n *Node) Cell() uint64 { return n.identity.cell }

// meta returns what the log keeps beside the entries. It remembers a loss, which
// a further restart would hide, and the founding, which the store may not yet have.
func (n *Node) meta() []byte {
	return pb.Encode(&pb.PeerIdentity{
		Cell: n.identity.cell, Member: n.identity.member,
		Founding: n.position.founding.proto(), Lost: n.standing == lost && !n.mended,
	})
}

// recallIdentity reads what meta wrote, and checks it against the store.
func (n *Node) recallIdentity(meta []byte) error {
	var saved pb.PeerIdentity
	if err := saved.UnmarshalVT(meta); err != nil {
		return fmt.Errorf("cannot read this replica's identity (%w): run the version that wrote it, or empty its disk", err)
	}
	if saved.Cell != 0 {
		n.identity.member = saved.Member
	}
	// Only a founder has a store that lacks a nonce. A sole founder's lacks none, but names no other member.
	place := n.position.members.find(n.cfg.Name)
	if n.founding() && (place < 0 || n.position.founding.nonces[place] == 0) {
		return fmt.Errorf("this disk was not prepared for replica %q: correct its name", n.cfg.Name)
	}
	if saved.Cell == 0 && (n.founding() || n.position.Index == 1 && place >= 0 && len(n.position.members) == 1) {
		n.identity.member = founderID(n.cfg.Name)
	}
	if complete := foundingFrom(saved.Founding); n.founding() && complete.cell() != 0 && n.ownFounding().agrees(complete) {
		n.position.founding = complete
	}
	stored := n.position.founding.cell()
	if stored != 0 && saved.Cell != 0 && stored != saved.Cell {
		return errors.New("this replica's log and store come from different cells: put back the right ones, or empty its disk")
	}
	n.identity.cell = cmp.Or(saved.Cell, stored)
	if saved.Lost || n.identity.member == 0 {
		n.standing = lost
	}
	return nil
}

// Envelope returns a message from this replica to a member, with nothing in it.
// It is for the caller's own traffic, which the receiver checks with FromMember.
func (n *Node) Envelope(to Member) *pb.PeerMessage {
	return n.message(pb.PeerMessage_UNSPECIFIED, to.peer(), 0)
}

// FromMember reports whether msg comes from a present member of this cell.
func (n *Node) FromMember(msg *pb.PeerMessage) bool {
	return msg.Cell == n.identity.cell && n.IsMember(msg.From, msg.FromId)
}

// IsMember reports whether the member of that name, as far as this replica has applied the log, has that id.
func (n *Node) IsMember(name string, id uint64) bool { return n.position.members.has(name, id) }

func fromMaster(msg *pb.PeerMessage) bool {
	return msg.Kind == pb.PeerMessage_APPEND || msg.Kind == pb.PeerMessage_HEARTBEAT
}

// screen reports whether a message is one for this replica to heed. If it shows
// an operator's mistake, the sender is told.
func (n *Node) screen(now clock.Instant, msg *pb.PeerMessage) bool {
	me := n.identity
	switch {
	case msg.Kind == pb.PeerMessage_INTRODUCE:
		return true
	case msg.Kind == pb.PeerMessage_INTRODUCE_REPLY, msg.Kind == pb.PeerMessage_REFUSAL:
		return msg.ToRun == n.run
	case msg.Cell == 0, msg.FromId == 0, msg.ToId == 0:
		return false
	case n.founding():
		n.introduceTo(senderOf(msg)) // the other founders may all have been replaced
		return false
	case me.cell != 0 && msg.Cell != me.cell:
		n.refuse(now, msg, differentCells(n.cfg.Name, me.cell, msg.From, msg.Cell))
		return false
	case me.member != 0 && msg.ToId != me.member:
		if fromMaster(msg) && msg.Term >= n.term { // anybody else may merely be behind
			n.refuse(now, msg, removed(n.cfg.Name))
		}
		return false
	case me.member == 0 && fromMaster(msg):
		n.identity = identity{cell: msg.Cell, member: msg.ToId}
		n.write(Write{Meta: n.meta(), Sync: true})
		n.notice("joining cell %s", pb.CellID(msg.Cell))
	case msg.Kind == pb.PeerMessage_PRE_VOTE:
		if reason := n.objection(now, msg); reason != "" {
			n.refuse(now, msg, reason)
			return false
		}
	}
	return true
}

// objection says why a candidate is not the member that it claims to be, if we
// can tell. That is only for the operator's sake: it could not win in any case.
func (n *Node) objection(now clock.Instant, candidate *pb.PeerMessage) string {
	if !n.IsMember(candidate.From, candidate.FromId) {
		// If we have applied more than its whole log, it cannot know of members that we do not.
		if cmp.Or(cmp.Compare(n.position.Term, candidate.LogTerm), cmp.Compare(n.position.Index, candidate.Index)) > 0 {
			return removed(candidate.From)
		}
		return ""
	}
	if n.runsTwice(now, candidate) {
		return fmt.Sprintf("two processes run as %s, so its data directory has been copied: stop the one that is not at %s",
			candidate.From, n.position.members[n.position.members.find(candidate.From)].Addr)
	}
	return ""
}

// A sighting is when a candidate's run was first heard from.
type sighting struct {
	run uint64
	at  clock.Instant
}

// runsTwice reports whether another run of a candidate, which is a member, has
// been heard from well after the candidate first was. To have heard from it just
// before proves nothing, as a process can be restarted in milliseconds.
func (n *Node) runsTwice(now clock.Instant, candidate *pb.PeerMessage) bool {
	name := candidate.From
	maps.DeleteFunc(n.sightings, func(name string, _ sighting) bool { return n.position.members.find(name) < 0 })
	if n.sightings[name].run != candidate.FromRun {
		n.sightings[name] = sighting{run: candidate.FromRun, at: now}
	}
	run, heard := n.lastHeard(name)
	return run != 0 && run != candidate.FromRun && heard.Sub(n.sightings[name].at) > n.cfg.heartbeat() && now.Sub(heard) < n.cfg.ElectionTimeout*2/3
}

// lastHeard returns the run of a member that we last heard from, or zero, and when.
// A master hears from its followers, and a follower from its master.
func (n *Node) lastHeard(name string) (run uint64, at clock.Instant) {
	switch {
	case n.master == nil && n.following.name == name:
		return n.following.run, n.following.heard
	case n.master != nil && n.master.followers[name] != nil:
		return n.master.followers[name].run, n.master.followers[name].heard
	}
	return 0, 0
}

func removed(name string) string {
	return fmt.Sprintf("a process runs as %s on the data directory of a member that was removed: "+
		"stop it, or start it on an empty directory if it is to be a member again", name)
}

// differentCells is worded alike whichever of the two replicas finds it out.
func differentCells(a string, cellOfA uint64, b string, cellOfB uint64) string {
	if b < a {
		a, cellOfA, b, cellOfB = b, cellOfB, a, cellOfA
	}
	return fmt.Sprintf("%s belongs to cell %s and %s to cell %s, which only share a name: "+
		"stop the one that does not belong, or start it on an empty directory", a, pb.CellID(cellOfA), b, pb.CellID(cellOfB))
}

// refuse tells the sender of msg why it is not heeded.
func (n *Node) refuse(now clock.Instant, msg *pb.PeerMessage, reason string) {
	n.noteDispute(now, msg.From, reason, fromMaster(msg))
	refusal := n.message(pb.PeerMessage_REFUSAL, senderOf(msg), 0)
	refusal.Reason, refusal.HasMaster = reason, n.knownMaster(now) != ""
	n.send(refusal)
}

// A dispute is a refusal, by this replica or of it.
type dispute struct {
	reason    string
	hasMaster bool // the other replica's cell is working
	at        clock.Instant
}

// disputes holds the last dispute with each other replica, by name.
type disputes map[string]dispute

const (
	// disputeShown is how long a dispute is remembered. Both sides keep trying, so one that lasts is renewed.
	disputeShown   = 3 * time.Second
	maxDisputes    = 2 * maxMembers
	maxReasonBytes = 1 << 10
)

func (n *Node) noteDispute(now clock.Instant, name, reason string, hasMaster bool) {
	last, known := n.disputes.recent(now)[name]
	if !known && len(n.disputes) >= maxDisputes || len(reason) > maxReasonBytes {
		return
	}
	n.disputes[name] = dispute{reason: reason, hasMaster: hasMaster, at: now}
	if last.reason != reason {
		n.out.Warnings = append(n.out.Warnings, reason)
	}
}

// recent forgets the disputes that have not been renewed, and returns the rest.
func (ds disputes) recent(now clock.Instant) disputes {
	maps.DeleteFunc(ds, func(_ string, d dispute) bool { return now.Sub(d.at) >= disputeShown })
	return ds
}

func (ds disputes) reasons(now clock.Instant) []string {
	var all []string
	for _, d := range ds.recent(now) {
		all = append(all, d.reason)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// refusal says why a working cell refuses this replica, or is empty. Both sides
// of a dispute look alike, so the one without a master is taken to be the stray.
func (n *Node) refusal(now clock.Instant) string {
	if n.knownMaster(now) != "" {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(n.disputes.recent(now))) {
		if d := n.disputes[name]; d.hasMaster && d.at > n.following.heard {
			return d.reason
		}
	}
	return ""
}

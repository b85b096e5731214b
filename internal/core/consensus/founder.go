package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A founder establishes which member of which cell this replica is. It reads that from the
// disk at the start, and in a new cell it first exchanges nonces with the other founders.
// Afterwards it only answers founders that have yet to finish.
type founder struct {
	cfg      *Config
	self     *localReplica
	log      *raftLog
	follower *follower
	refusals *refusals
	out      *output

	introduceAt clock.Instant // when next to ask the others for their nonces
}

// recallIdentity reads what meta wrote, and checks it against the store.
func (f *founder) recallIdentity(disk Disk) error {
	var saved pb.PeerIdentity
	if err := saved.UnmarshalVT(disk.Meta); err != nil {
		return fmt.Errorf("cannot read this replica's identity (%w): run the version that wrote it, or empty its disk", err)
	}
	f.log.silences = saved.Silences
	f.log.floor = entryID{saved.FloorIndex, saved.FloorTerm} // mutant:refill-restart
	if saved.Cell != 0 {
		f.self.identity.member = saved.Member
	}
	// Only a founder has a store that lacks a nonce. A sole founder's lacks none, but names no other member.
	place := f.log.position.members.find(f.cfg.Name)
	if f.log.isFounding() && (place < 0 || f.log.position.founding.nonces[place] == 0) {
		return fmt.Errorf("this disk was not prepared for replica %q: correct its name", f.cfg.Name)
	}
	if saved.Cell == 0 && (f.log.isFounding() || f.log.position.Index == 1 && place >= 0 && len(f.log.position.members) == 1) {
		f.self.identity.member = founderID(f.cfg.Name)
	}
	if complete := foundingFrom(saved.Founding); f.log.isFounding() && complete.cell() != 0 && f.ownFounding().agrees(complete) {
		f.log.position = f.log.position.withFounding(complete)
	}
	stored := f.log.position.founding.cell()
	if stored != 0 && saved.Cell != 0 && stored != saved.Cell {
		return errors.New("this replica's log and store come from different cells: put back the right ones, or empty its disk")
	}
	f.self.identity.cell = cmp.Or(saved.Cell, stored)
	if saved.Lost || f.self.identity.member == 0 {
		f.self.state = lost
	}
	return nil
}

// ownFounding returns what a founder knows at first hand.
func (f *founder) ownFounding() founding {
	return f.log.position.founding.only(f.log.position.members.find(f.cfg.Name))
}

// introduce asks the other founders for their nonces, once every heartbeat.
func (f *founder) introduce(now clock.Instant) {
	if now < f.introduceAt {
		return
	}
	f.introduceAt = now.Add(f.cfg.heartbeatInterval())
	for _, m := range f.log.position.members {
		if m.Name != f.cfg.Name {
			f.introduceTo(m.peer())
		}
	}
}

func (f *founder) introduceTo(other peer) {
	ask := f.self.message(pb.PeerMessage_INTRODUCE, other, f.self.term)
	ask.Founding = f.ownFounding().proto()
	f.out.send(ask)
}

// handleIntroduction gives a founder our own nonce, or all of them if we know them.
// It learns nothing from the request, which a stranger could have sent: a reply
// comes from the address that was given for the founder.
func (f *founder) handleIntroduction(now clock.Instant, msg *pb.PeerMessage) {
	theirs, ours := foundingFrom(msg.Founding), f.log.position.founding
	switch {
	case f.log.position.Index == 0:
		return
	case f.log.isFounding() && theirs.configHash != ours.configHash:
		first, second := min(f.cfg.Name, msg.From), max(f.cfg.Name, msg.From)
		f.refusals.refuse(now, msg, fmt.Sprintf("%s and %s were prepared with different releases, members or options (such as --replace and --as-copy), or from different backups: "+
			"empty the data directory of each founder, and prepare them all alike", first, second))
		return
	case f.log.isFounding():
		ours = f.ownFounding()
	case !theirs.agrees(ours):
		f.refusals.refuse(now, msg, fmt.Sprintf("%s was prepared to found a new cell, but %s belongs to one that exists: "+
			"to join that, start it on an empty directory without 'bastion init'; otherwise stop the old cell's replicas", msg.From, f.cfg.Name))
		return
	}
	reply := f.self.reply(pb.PeerMessage_INTRODUCE_REPLY, msg, f.self.term)
	reply.Founding = ours.proto()
	f.out.send(reply)
}

// handleIntroductionReply takes in the answer to an introduction.
func (f *founder) handleIntroductionReply(now clock.Instant, msg *pb.PeerMessage) {
	known, theirs := f.log.position.founding, foundingFrom(msg.Founding)
	place := f.log.position.members.find(msg.From)
	if !f.log.isFounding() || theirs.configHash != known.configHash || len(theirs.nonces) != len(known.nonces) {
		return
	}
	if theirs.cell() == 0 && place >= 0 {
		known.nonces = slices.Clone(known.nonces)
		known.nonces[place] = theirs.nonces[place]
	} else if theirs.cell() != 0 && f.ownFounding().agrees(theirs) {
		known = theirs
	}
	cell := known.cell()
	if cell != 0 && f.self.identity.cell != 0 && cell != f.self.identity.cell {
		return // our log belongs to another cell than our store, which must not serve either
	}
	f.log.position = f.log.position.withFounding(known)
	if cell == 0 {
		return
	}
	f.self.identity.cell = cell
	f.log.write(Write{Meta: f.log.meta(), Sync: true}) // any vote waits for this
	f.out.Flush = true
	f.out.notice("the founders agree: this is cell %s", pb.CellID(cell))
	f.follower.awaitMaster(now)
}

func (f *founder) describe() string {
	var silent []string
	for i, m := range f.log.position.members {
		if f.log.position.founding.nonces[i] == 0 {
			silent = append(silent, m.Name)
		}
	}
	return fmt.Sprintf("waiting for %s: a new cell needs every founder, each prepared by 'bastion init' or 'bastion restore'", strings.Join(silent, ", "))
}

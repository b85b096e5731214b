package consensus

// A commit needs only a majority's disks, but each message with entries costs every follower a sync and several wakings.
// So while entries follow one another closely, the spare followers are sent them several at a time.
//
// The needed ones are those whose turns to campaign come first, so that no election waits for a replica with a shorter log.
// Nothing is held back while one of those, or the master's own disk, is slower than the spare. This can cost only time.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// spareGap is the longest for which entries are held back. It is well within a heartbeat's interval.
	spareGap = 3 * time.Millisecond
	// Entries of maxHeldBytes are worth a sync of their own.
	maxHeldBytes = 128 << 10
	// Nothing is held back until so many more entries have come within spareGap of the last than have not. A quiet cell has nothing to save.
	denseEntries = 32
	// A replica is as quick as another if it usually takes no more than sameSpeed longer.
	sameSpeed = 250 * time.Microsecond
)

// A density says whether entries have lately followed one another closely.
type density struct {
	lastAt clock.Instant
	score  int
}

func (d *density) noteEntry(now clock.Instant) {
	if now.Sub(d.lastAt) < spareGap {
		d.score = min(d.score+1, 2*denseEntries)
	} else {
		d.score = max(d.score-1, 0)
	}
	d.lastAt = now
}

// An ackTimer measures how long a replica takes to have entries on its disk. It times one append at a time.
type ackTimer struct {
	index  uint64 // the last entry of that append; zero if there is none
	sentAt clock.Instant
	usual  time.Duration // zero until one has been timed
}

func (t *ackTimer) noteSent(now clock.Instant, index uint64) {
	if t.index == 0 {
		t.index = index
		t.sentAt = now
	}
}

func (t *ackTimer) noteAcknowledged(now clock.Instant, index uint64) {
	const weight = 32
	if t.index == 0 || index < t.index {
		return
	}
	t.index = 0
	took := max(now.Sub(t.sentAt), 1)
	if t.usual == 0 {
		t.usual = took
	}
	t.usual += (min(took, 2*t.usual) - t.usual) / weight // one stall says little of the next sync
}

// isAsQuickAs reports whether its replica usually is, and is not far later now.
func (t *ackTimer) isAsQuickAs(now clock.Instant, other *ackTimer) bool {
	isOverdue := t.index != 0 && now.Sub(t.sentAt) > 2*other.usual
	return t.usual != 0 && t.usual <= other.usual+sameSpeed && !isOverdue
}

// isSpare reports whether entries would commit about as soon without a follower.
func (ld *leader) isSpare(now clock.Instant, f *progress) bool {
	if ld.handover != nil || !ld.ownDisk.isAsQuickAs(now, &f.acks) || slices.Contains(ld.named, f) {
		return false
	}
	members := ld.log.position.members
	isNeeded := func(other *progress) bool {
		return other != f && members.votersBetween(ld.cfg.Name, other.name) < members.majority()-1
	}
	return ld.tracker.isSureQuorum(func(other *progress) bool {
		return isNeeded(other) && !other.applying && other.acks.isAsQuickAs(now, &f.acks)
	})
}

// send takes a message of raft's. An append is joined to any that is held back.
func (ld *leader) send(now clock.Instant, msg *pb.PeerMessage) {
	f := ld.tracker.followers[msg.To]
	if msg.Kind != pb.PeerMessage_APPEND || f == nil {
		ld.out.send(msg)
		return
	}
	if held := f.held; held != nil && held.ToRun == msg.ToRun && lastIndexOf(held) == msg.Index && bytesOf(held)+bytesOf(msg) <= maxHeldBytes {
		msg.Index, msg.LogTerm = held.Index, held.LogTerm
		msg.Entries = append(held.Entries, msg.Entries...)
	} else if held != nil {
		ld.sendHeld(now, f)
	}
	f.held = msg
	if !ld.mayHold(now, f) {
		ld.sendHeld(now, f)
	}
}

func (ld *leader) mayHold(now clock.Instant, f *progress) bool {
	return ld.density.score >= denseEntries && now < f.holdUntil && bytesOf(f.held) < maxHeldBytes && ld.isSpare(now, f)
}

// endHolds lets nothing that is held back wait any longer.
func (ld *leader) endHolds() {
	for _, f := range ld.tracker.followers {
		f.holdUntil = 0
	}
}

// sendDue sends what may be held back no longer.
func (ld *leader) sendDue(now clock.Instant) {
	for _, m := range ld.log.position.members {
		f := ld.tracker.followers[m.Name]
		if f != nil && f.held != nil && !ld.mayHold(now, f) {
			ld.sendHeld(now, f)
		}
	}
}

func (ld *leader) sendHeld(now clock.Instant, f *progress) {
	if len(f.held.Entries) > 0 {
		f.acks.noteSent(now, lastIndexOf(f.held))
		f.holdUntil = now.Add(min(spareGap, ld.cfg.heartbeatInterval()/2))
	}
	ld.out.send(f.held)
	f.held = nil
}

// SendAt returns when Ready will next have entries to send that it has held back, at the latest.
func (n *Node) SendAt() clock.Instant {
	at := clock.Never
	if n.leader != nil {
		for _, f := range n.leader.tracker.followers {
			if f.held != nil {
				at = min(at, f.holdUntil)
			}
		}
	}
	return at
}

func lastIndexOf(msg *pb.PeerMessage) uint64 { return msg.Index + uint64(len(msg.Entries)) }

func bytesOf(msg *pb.PeerMessage) (bytes int) {
	for _, e := range msg.Entries {
		bytes += len(e.Data)
	}
	return bytes
}

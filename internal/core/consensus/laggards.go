package consensus

// The log is kept by need. While every member keeps up, it is short. Once one is away or catching up, the master keeps
// all that it lacks, within the bounds of logsize.go. The master's heartbeats name such laggards, and every follower
// keeps the same entries, so that a change of master costs no laggard a snapshot.
//
// This is policy: a wrong figure costs memory or a snapshot, and never an entry that the store lacks.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// laggards is the list in the last heartbeat that this replica sent or received. It is never changed in place.
type laggards []*pb.PeerLaggard

// indexOf returns the index after which a member needs the log, or zero if it is not listed.
func (ls laggards) indexOf(name string) uint64 {
	for _, l := range ls {
		if l.GetName() == name {
			return l.GetIndex()
		}
	}
	return 0
}

// neededAfter returns the index after which some member still needs this replica's log.
func (n *Node) neededAfter(now clock.Instant) uint64 {
	index := n.log.position.Index
	if n.leader == nil {
		for _, l := range n.log.laggards {
			index = min(index, l.GetIndex())
		}
		return max(index, n.log.tail.base)
	}
	for _, f := range n.leader.tracker.followers {
		if n.leader.keepsLogFor(now, f) {
			index = min(index, f.needsAfter())
		}
	}
	return index
}

// keepsLogFor reports whether the log can still catch f up, and is worth keeping for that.
func (ld *leader) keepsLogFor(now clock.Instant, f *progress) bool {
	tail := &ld.log.tail
	switch {
	case f.needsAfter() < tail.base:
		return false
	case ld.streams[f.name], ld.tracker.answers(now, f):
		return true
	case f.needsAfter() < ld.log.replayCost.tooOld:
		return false
	}
	return tail.bytesAfter(min(f.needsAfter(), tail.last())) <= ld.log.limits.awayBytes()
}

// listLaggards makes the list for the next heartbeats. It leaves out those who lack only recent entries, which every log keeps.
func (ld *leader) listLaggards(now clock.Instant) {
	ld.log.laggards = nil
	for _, f := range ld.tracker.sorted() {
		if ld.keepsLogFor(now, f) && (f.needsAfter() < ld.tracker.due || ld.tracker.isFarBehind(f)) {
			ld.log.laggards = append(ld.log.laggards, &pb.PeerLaggard{Name: f.name, Index: f.needsAfter()})
		}
	}
}

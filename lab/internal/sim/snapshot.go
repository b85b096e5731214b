package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

const snapshotTimeout = 3 * time.Second

// Paths that snapshots take.
const (
	SnapshotFromFollower Path = "a follower sent a snapshot for its master"
	SnapshotOutlivedTerm Path = "a snapshot was taken under a later master"
	StateDropped         Path = "a follower dropped its state to refill"
	CrashInDrop          Path = "crash between a drop's log and its store"
	StartedRefilling     Path = "a replica started while it was refilling"
	ShortcutInstalled    Path = "a snapshot took the place of a replay, and the log stayed"
	VotedRefilling       Path = "a replica voted while it was refilling"
)

func (r *replica) SendSnapshot(req consensus.SnapshotRequest) {
	boot, ended := r.boot, false
	end := func(ok bool) {
		if !ended && r.boot == boot {
			ended = true
			r.post(func(now clock.Instant) { r.node.SnapshotSent(now, req.Header.To, ok) })
		}
	}
	r.later(snapshotTimeout, func() { end(false) })
	if req.Via == "" {
		r.streamSnapshot(req, r.upTo(50*r.settings.latency), end)
		return
	}
	via := r.peerConn(req.Via)
	r.after(r.net.delay(), func() {
		isAsked := via != nil && via.up && r.net.reachable(r.machine, via.machine)
		if !isAsked || !via.canSend(req) {
			end(false)
			return
		}
		via.streamSnapshot(req, r.upTo(snapshotTimeout/3), end) // it is a large one
	})
}

// canSend reports whether a follower would send a snapshot for its master.
func (r *replica) canSend(req consensus.SnapshotRequest) bool {
	return r.node.Cell() == req.Header.Cell && r.node.CheckStore() == nil && r.disk.saved.at.Index >= req.Header.Index
}

// streamSnapshot sends the header, and then the rest. Either may be late, or lost.
func (r *replica) streamSnapshot(req consensus.SnapshotRequest, takes time.Duration, end func(ok bool)) {
	to, view := r.peerConn(req.Header.To), r.disk.saved
	arrive := func(after time.Duration, take func(now clock.Instant)) {
		r.after(after+r.net.lateness(), func() {
			if to == nil || !to.up || !r.net.reachable(r.machine, to.machine) {
				end(false)
				return
			}
			to.post(take)
		})
	}
	arrive(r.net.delay(), func(now clock.Instant) {
		if !to.hears(r) || !to.prepareForSnapshot(now, req.Header) {
			to.later(r.net.delay(), func() { end(false) })
			return
		}
		to.afterDrop(func() {
			if to.log.floor().index != 0 {
				to.maybeInjectAt(pick(to.rng, to, r))
			}
			arrive(takes, func(now clock.Instant) {
				if to.hears(r) {
					to.offerSnapshot(now, req, view)
				}
				to.later(r.net.delay(), func() { end(true) })
			})
		})
	})
}

// maybeSendShortcut sends one that no master has asked for, since no replica here is slow to apply its log.
// The follower stops applying when the header comes, and so is behind the store that is read a moment later.
func (r *replica) maybeSendShortcut(heartbeat *pb.PeerMessage, to *replica) {
	if r.now >= r.settings.storm || !r.chance(r.settings.targetedFaultChance/200) {
		return
	}
	header := proto.CloneOf(heartbeat)
	header.Kind, header.Commit, header.ShortcutBytes = pb.PeerMessage_APPEND, 0, 1
	canReach := func() bool { return to.up && r.net.reachable(r.machine, to.machine) && to.hears(r) }
	if !canReach() {
		return
	}
	to.post(func(now clock.Instant) { to.prepareForSnapshot(now, header) })
	r.later(r.upTo(500*ms), func() {
		if view := r.disk.saved; canReach() && r.node.CheckStore() == nil {
			to.post(func(now clock.Instant) { to.offerSnapshot(now, consensus.SnapshotRequest{Header: header}, view) })
		}
	})
}

func (r *replica) prepareForSnapshot(now clock.Instant, header *pb.PeerMessage) (isWanted bool) {
	empty := r.settings.newState()
	preparation := r.node.PrepareForSnapshot(now, header, empty)
	if preparation == consensus.TakeSnapshotAfterDrop {
		r.reach(StateDropped)
		r.incoming, r.isDropping = empty, true
		r.disk.failing = r.disk.failing || r.settings.targetedFaultChance > 0 && r.chance(0.3)
	}
	return preparation != consensus.RefuseSnapshot
}

func (r *replica) afterDrop(f func()) {
	if !r.isDropping {
		f()
		return
	}
	r.later(r.settings.tick, func() { r.afterDrop(f) })
}

func (r *replica) offerSnapshot(now clock.Instant, req consensus.SnapshotRequest, view store) {
	st := view.load(r.settings)
	if !r.node.OfferSnapshot(now, req.Header, view.at, st) {
		return
	}
	r.disk.staged, r.incoming = view, st
	if req.Via != "" {
		r.reach(SnapshotFromFollower)
	}
	if req.Header.Term < r.log.hard.GetTerm() {
		r.reach(SnapshotOutlivedTerm)
	}
}

// floor returns the entry that a replica which is refilling has yet to reach, or zero.
func (l *logFile) floor() position {
	var meta pb.PeerIdentity
	must(meta.UnmarshalVT(l.meta))
	if floor := (position{meta.FloorIndex, meta.FloorTerm}); floor.isAfter(l.end().last) {
		return floor
	}
	return position{}
}

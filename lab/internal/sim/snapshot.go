package sim

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
)

const snapshotTimeout = 3 * time.Second

// Paths that snapshots take.
const (
	SnapshotFromFollower Path = "a follower sent a snapshot for its master"
	SnapshotOutlivedTerm Path = "a snapshot was taken under a later master"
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

func (r *replica) streamSnapshot(req consensus.SnapshotRequest, takes time.Duration, end func(ok bool)) {
	to, view := r.peerConn(req.Header.To), r.disk.saved
	r.after(takes+r.net.lateness(), func() {
		if to == nil || !to.up || !r.net.reachable(r.machine, to.machine) {
			end(false)
			return
		}
		to.post(func(now clock.Instant) {
			if st := view.load(r.settings); to.hears(r) && to.node.OfferSnapshot(now, req.Header, view.at, st) {
				to.disk.staged, to.incoming = view, st
				if req.Via != "" {
					to.reach(SnapshotFromFollower)
				}
				if req.Header.Term < to.log.hard.GetTerm() {
					to.reach(SnapshotOutlivedTerm)
				}
			}
			to.later(r.net.delay(), func() { end(true) })
		})
	})
}

package consensus

import (
	"errors"
	"fmt"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	// ErrNotMaster is returned for a request that only a serving master can take.
	ErrNotMaster = errors.New("this replica is not the serving master: ask the one that is")
	// ErrBusy is returned when the same request may succeed in a moment.
	ErrBusy = errors.New("the master is busy with an earlier change: try again shortly")
)

// A handover is a master's last act: it gives up its lease, commits that it
// has, and then asks its successor to campaign. Any later master that finds
// that entry last in the log need not wait (L1).
type handover struct {
	successor *follower
	deadline  clock.Instant
}

// HandOver passes the mastership to the replica named, or to the best placed
// if to is empty. If it succeeds this replica is no longer Serving, and no lease
// returned by an earlier call of Mastership may be used again. What it has
// already proposed still commits. The next master finds note in its Mastership.
func (n *Node) HandOver(now clock.Instant, to string, note []byte) error {
	if !n.serving(now) {
		return ErrNotMaster
	}
	if n.position.Index < n.master.changed {
		return ErrBusy // the change may remove the successor, and a sole voter cannot leave office
	}
	successor := n.successor(now, to)
	switch {
	case successor == nil && to == "":
		return errors.New("no other replica is fit to be master: start one, and let it catch up")
	case successor == nil:
		return fmt.Errorf("%q is not a proven voter that is following this master: choose another, or let it catch up", to)
	}
	release := leaseTerms{length: n.master.lease.declared, released: true, note: note}
	if !n.propose(now, tagLease, pb.Encode(release.proto())) {
		return ErrBusy
	}
	n.master.handover = &handover{successor: successor, deadline: now.Add(n.cfg.ElectionTimeout)}
	return nil
}

// successor returns the fit follower with the longest log, among those called
// name if that is not empty.
func (n *Node) successor(now clock.Instant, name string) *follower {
	var best *follower
	for _, f := range n.followers() {
		fit := n.position.members.isVoter(f.name) && n.keepsUp(now, f)
		if fit && (name == "" || name == f.name) && (best == nil || f.match > best.match) {
			best = f
		}
	}
	return best
}

// keepsUp reports whether f is proven, and within one window of what we have applied.
func (n *Node) keepsUp(now clock.Instant, f *follower) bool {
	return n.counts(f) && n.answers(now, f) && f.match >= n.tail.base &&
		n.tail.bytesAfter(f.match)-n.tail.bytesAfter(n.position.Index) <= maxInflightBytes
}

// abdicate leaves office as gently as circumstances allow.
func (n *Node) abdicate(now clock.Instant, why string) {
	if n.HandOver(now, "", nil) == nil {
		n.notice("handing over: %s", why)
		return
	}
	n.leaveOffice(now, n.successor(now, ""), why)
}

func (n *Node) finishHandover(now clock.Instant) {
	h := n.master.handover
	switch {
	case h == nil:
	case n.position.Index == n.master.last && h.successor.match == n.master.last:
		n.leaveOffice(now, h.successor, "handed over to "+h.successor.name)
	case now >= h.deadline:
		n.leaveOffice(now, n.successor(now, ""), "the handover to "+h.successor.name+" took too long")
	}
}

// succeed takes up a departed master's invitation. However late it comes it
// does no harm, since the master of that term has left for good.
func (n *Node) succeed(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term == n.term && n.master == nil && n.election == nil {
		n.campaign(now, true)
	}
}

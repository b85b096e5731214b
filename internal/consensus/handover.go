package consensus

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A master that leaves office tells every follower so, and asks one of them to
// campaign at once. If it was serving, it also says that it has given up its lease,
// and passes on its caller's note. Whoever wins the very next term then need not wait (L1).
//
// None of this goes through the log, so a master whose entries are slow to commit can still do it.

var (
	// ErrNotMaster is returned for a request that only a serving master can take.
	ErrNotMaster = errors.New("this replica is not the serving master: ask the one that is")
	// ErrBusy is returned when the same request may succeed in a moment.
	ErrBusy = errors.New("the master is busy with an earlier change: try again shortly")
)

// sickFor is how long a replica that has resigned as sick is the last choice of successor.
// It is long enough for the mastership to pass through a whole minority of sick ones.
const sickFor = 10 * time.Second

// A departure is why a term's master is gone.
type departure struct {
	reason   string // for operators
	sick     bool   // it resigned for a fault of its own
	released bool   // it had outwaited all earlier leases, and has given up its own
	note     []byte // only if released
}

// A handover is a master's wait, with its lease given up, for its successor to have the whole log.
type handover struct {
	departure
	successor *follower
	deadline  clock.Instant
}

// HandOver passes the mastership to the replica named, or to the best placed
// if to is empty. If it succeeds this replica is no longer Serving, and no lease
// returned by an earlier call of Mastership may be used again. What it has
// already proposed still commits. The next master finds note in its Mastership.
func (n *Node) HandOver(now clock.Instant, to string, note []byte) error {
	successor, err := n.chooseSuccessor(now, to)
	if err != nil {
		return err
	}
	n.master.handover = &handover{
		departure: departure{reason: "it was asked to hand over", released: true, note: note},
		successor: successor, deadline: now.Add(n.cfg.ElectionTimeout + n.exchangeTime()),
	}
	n.finishHandover(now)
	return nil
}

// Resign is HandOver for a master that is unfit to go on. It waits for nothing, so
// its last proposals may be lost. It fails if no other replica is fit to take over,
// and then does not call makeNote, so it is cheap to try again.
func (n *Node) Resign(now clock.Instant, reason string, makeNote func() []byte) error {
	successor, err := n.chooseSuccessor(now, "")
	if err != nil {
		return err
	}
	n.leaveOffice(now, successor, departure{reason: reason, sick: true, released: true, note: makeNote()})
	return nil
}

func (n *Node) chooseSuccessor(now clock.Instant, name string) (*follower, error) {
	if !n.serving(now) {
		return nil, ErrNotMaster
	}
	if n.position.Index < n.master.changed {
		return nil, ErrBusy // the change may remove the successor, and a sole voter cannot leave office
	}
	successor := n.successor(now, name)
	switch {
	case successor == nil && name == "":
		return nil, errors.New("no other replica is fit to be master: start one, and let it catch up")
	case successor == nil:
		return nil, fmt.Errorf("%q is not a proven voter that is following this master: choose another, or let it catch up", name)
	}
	return successor, nil
}

// successor returns the best placed of the fit followers, among those called name if that is not empty.
func (n *Node) successor(now clock.Instant, name string) *follower {
	var best *follower
	for _, f := range n.followers() {
		fit := n.position.members.isVoter(f.name) && n.keepsUp(now, f) && !f.backlogged
		if fit && (name == "" || name == f.name) && (best == nil || f.isBetterPlacedThan(best)) {
			best = f
		}
	}
	return best
}

// isBetterPlacedThan prefers a follower that has not lately resigned as sick, or two such
// could pass the mastership back and forth. Then it prefers one that finds the master slow,
// since that has a quicker way to a majority, and then the one with the longer log.
func (f *follower) isBetterPlacedThan(other *follower) bool {
	if f.wasSick != other.wasSick {
		return other.wasSick
	}
	if f.complains != other.complains {
		return f.complains
	}
	return f.match > other.match
}

// keepsUp reports whether f is proven, and within one window of what we have applied.
func (n *Node) keepsUp(now clock.Instant, f *follower) bool {
	return n.counts(f) && n.answers(now, f) && !n.isFarBehind(f)
}

func (n *Node) isFarBehind(f *follower) bool {
	return f.match < n.tail.base || n.tail.bytesAfter(f.match)-n.tail.bytesAfter(n.position.Index) > maxInflightBytes
}

func (n *Node) finishHandover(now clock.Instant) {
	h := n.master.handover
	switch {
	case h == nil:
	case h.successor.match == n.master.last:
		n.leaveOffice(now, h.successor, h.departure)
	case now >= h.deadline:
		n.leaveOffice(now, n.successor(now, ""), h.departure)
	}
}

// leaveOffice makes the master a follower in the same term, and asks successor,
// if there is one, to campaign.
func (n *Node) leaveOffice(now clock.Instant, successor *follower, d departure) {
	n.notice("leaving office: %s", d.reason)
	n.drain(now)
	for _, f := range n.followers() {
		msg := n.message(pb.PeerMessage_RESIGN, f.peer(), n.term)
		if f == successor {
			msg.Kind = pb.PeerMessage_SUCCEED
		}
		msg.Reason, msg.Sick, msg.Released, msg.Note = d.reason, d.sick, d.released, d.note
		n.send(msg)
	}
	// Raft has no call for this, so we give it a second voter who never answers.
	// Its first check of the quorum forgets who has been active, and the second fails.
	n.changeRaft(raftpb.ConfChangeAddNode, nobody)
	defer n.changeRaft(raftpb.ConfChangeRemoveNode, nobody)
	for range 2 {
		n.step(now, &raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	n.following.resigned, n.following.departure = true, d
	if d.sick {
		n.sickUntil = now.Add(sickFor)
	}
}

// hearResignation takes a master's word that it has left office. However late
// that comes it does no harm, since the master of that term has left for good.
func (n *Node) hearResignation(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term != n.term || n.master != nil || len(msg.Reason) > maxReasonBytes {
		return
	}
	n.hearMaster(now, msg)
	n.following.resigned = true
	n.following.departure = departure{reason: msg.Reason, sick: msg.Sick, released: msg.Released, note: msg.Note}
	switch {
	case n.election != nil:
	case msg.Kind == pb.PeerMessage_SUCCEED:
		n.campaign(now, true)
	default:
		n.campaignInTurn(now, n.detector.timeout(now)/2+n.exchangeTime())
	}
}

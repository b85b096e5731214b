package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A master that steps down tells every follower so, and asks one of them to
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

// HandoverReason is the Succession.Reason of a master whose predecessor was asked to hand over.
const HandoverReason = "it was asked to hand over"

// sickFor is how long a replica that has resigned as sick is the last choice of successor.
// It is long enough for the mastership to pass through a whole minority of sick ones.
const sickFor = 10 * time.Second

// A departure is why a term's master is gone.
type departure struct {
	reason   string // for operators
	sick     bool   // it resigned for a fault of its own
	released bool   // it had outwaited all earlier leases, and has given up its own
	served   bool   // it was released, though perhaps not to us; set only by departureBefore
	note     []byte // only if released
}

// A handover is a master's wait, with its lease given up, for its successor to have the whole log.
type handover struct {
	departure
	successor *progress
	deadline  clock.Instant
}

// HandOver passes the mastership to the replica named, or to the best placed
// if to is empty. If it succeeds this replica is no longer Serving, and no lease
// returned by an earlier call of Mastership may be used again. What it has
// already proposed still commits. The next master finds note in its Mastership.
func (n *Node) HandOver(now clock.Instant, to string, note []byte) error {
	successor, err := n.leader.chooseSuccessor(now, to)
	if err != nil {
		return err
	}
	n.leader.handover = &handover{
		departure: departure{reason: HandoverReason, released: true, note: note},
		successor: successor, deadline: now.Add(n.cfg.ElectionTimeout + n.peers.exchangeTime()),
	}
	n.finishHandover(now)
	return nil
}

// IsUnconfirmedSuccessor reports whether HandOver would accept the replica named, though it
// has not been heard from since a given time, or has said that it could not serve.
func (n *Node) IsUnconfirmedSuccessor(now clock.Instant, name string, since clock.Instant) bool {
	successor, err := n.leader.chooseSuccessor(now, name)
	return err == nil && (successor.heard <= since || successor.inDoubt)
}

// LacksFitSuccessor reports whether HandOver would refuse only because the voter named, or every other voter
// if name is empty, is not fit at this moment. A voter that is well may be so after a stall, or under a new master.
func (n *Node) LacksFitSuccessor(now clock.Instant, name string) bool {
	if !n.leader.serving(now) || n.leader.tracker.successor(now, name) != nil {
		return false
	}
	return slices.ContainsFunc(n.leader.tracker.sorted(), func(f *progress) bool {
		return (name == "" || name == f.name) && n.leader.log.position.members.isVoter(f.name)
	})
}

// Resign is HandOver for a master that is unfit to go on. It waits for nothing, so
// its last proposals may be lost. It fails if no other replica is fit to take over,
// and then does not call makeNote, so it is cheap to try again.
func (n *Node) Resign(now clock.Instant, reason string, makeNote func() []byte) error {
	successor, err := n.leader.chooseSuccessor(now, "")
	if err != nil {
		return err
	}
	n.stepDown(now, successor, departure{reason: reason, sick: true, released: true, note: makeNote()})
	return nil
}

// chooseSuccessor returns the follower to hand over to. A nil leader has none.
func (ld *leader) chooseSuccessor(now clock.Instant, name string) (*progress, error) {
	if !ld.serving(now) {
		return nil, ErrNotMaster
	}
	if ld.isChangingMembers() {
		return nil, ErrBusy // the change may remove the successor, and a sole voter cannot step down
	}
	successor := ld.tracker.successor(now, name)
	switch {
	case successor == nil && name == "":
		return nil, errors.New("no other replica is fit to be master: start one, and let it catch up")
	case successor == nil:
		return nil, fmt.Errorf("%q is not a proven voter that is following this master: choose another, or let it catch up", name)
	}
	return successor, nil
}

func (n *Node) finishHandover(now clock.Instant) {
	h := n.leader.handover
	switch {
	case h == nil:
	case h.successor.match == n.leader.last:
		n.stepDown(now, h.successor, h.departure)
	case now >= h.deadline:
		n.stepDown(now, n.leader.tracker.successor(now, ""), h.departure)
	}
}

// stepDown makes the master a follower in the same term, and asks successor,
// if there is one, to campaign.
func (n *Node) stepDown(now clock.Instant, successor *progress, d departure) {
	n.out.notice("stepping down: %s", d.reason)
	if d.reason == stallReason || d.reason == probeReason {
		n.follower.stalledUntil = now.Add(sickFor) // before raft steps down, which sets the election timer
	}
	n.drain(now)
	n.leader.endHolds()
	n.leader.sendDue(now)
	for _, f := range n.leader.tracker.sorted() {
		msg := n.self.message(pb.PeerMessage_RESIGN, f.peer(), n.self.term)
		if f == successor {
			msg.Kind = pb.PeerMessage_TIMEOUT_NOW
		}
		msg.Reason, msg.Sick, msg.Released, msg.Note = d.reason, d.sick, d.released, d.note
		n.out.send(msg)
	}
	// Raft has no call for this, so we give it a second voter who never answers.
	// Its first check of the quorum forgets who has been active, and the second fails.
	n.raft.changeConf(raftpb.ConfChangeAddNode, nobody)
	defer n.raft.changeConf(raftpb.ConfChangeRemoveNode, nobody)
	for range 2 {
		n.step(now, &raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	n.follower.master.resigned, n.follower.master.departure = true, d
	if d.sick {
		n.follower.sickUntil = now.Add(sickFor)
	}
}

// handleResignation takes a master's word that it has stepped down. However late
// that comes it does no harm, since the master of that term is gone for good.
func (n *Node) handleResignation(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term != n.self.term || n.leader != nil || len(msg.Reason) > maxReasonBytes {
		return
	}
	if m := n.follower.master; m.term == msg.Term && m.resigned {
		return // the other connection has brought it already
	}
	n.follower.heardFromMaster(now, msg)
	n.follower.master.resigned = true
	if msg.Sick {
		n.peers.noteSickMaster(now)
	}
	n.follower.master.departure = departure{reason: msg.Reason, sick: msg.Sick, released: msg.Released, note: msg.Note}
	switch {
	case n.election != nil:
	case msg.Kind == pb.PeerMessage_TIMEOUT_NOW:
		n.campaign(now, true)
	case n.probes.isCutOff(now):
		// It may share the master's bad link, and so have the longest log. It must still win if nobody else can.
		n.follower.campaignInTurn(now, 2*n.cfg.ElectionTimeout+3*n.peers.exchangeTime())
	default:
		n.follower.campaignInTurn(now, n.follower.timer.detector.timeout(now)/2+n.peers.exchangeTime())
	}
}

package consensus

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxCounter is above any honest term or index, and far from overflowing.
const maxCounter = 1 << 62

// raftTypes gives raft's type for each kind of message that raft handles.
// Proposals, reads and leadership transfers are not among them, so no peer can
// make raft do those.
var raftTypes = [...]raftpb.MessageType{
	pb.PeerMessage_APPEND:          raftpb.MsgApp,
	pb.PeerMessage_APPEND_REPLY:    raftpb.MsgAppResp,
	pb.PeerMessage_HEARTBEAT:       raftpb.MsgHeartbeat,
	pb.PeerMessage_HEARTBEAT_REPLY: raftpb.MsgHeartbeatResp,
	pb.PeerMessage_PRE_VOTE:        raftpb.MsgPreVote,
	pb.PeerMessage_PRE_VOTE_REPLY:  raftpb.MsgPreVoteResp,
	pb.PeerMessage_VOTE:            raftpb.MsgVote,
	pb.PeerMessage_VOTE_REPLY:      raftpb.MsgVoteResp,
}

// checkAppend returns an error unless a master of this release could have sent m's entries.
func checkAppend(m *raftpb.Message) error {
	if len(m.Entries) == 0 {
		return nil
	}
	// Entry 1 is the founding, which travels only in snapshots.
	if m.GetIndex() == 0 || m.Entries[len(m.Entries)-1].GetTerm() > m.GetTerm() {
		return errors.New("log entries are out of range")
	}
	return cmp.Or(verify(m.Entries...), checkEntries(m.GetIndex(), m.GetLogTerm(), m.Entries)) // mutant:V4-checkAppend
}

func toRaft(msg *pb.PeerMessage) *raftpb.Message {
	m := &raftpb.Message{
		Type:       raftTypes[msg.Kind].Enum(),
		From:       new(idOf(msg.From)),
		Term:       &msg.Term,
		Index:      &msg.Index,
		LogTerm:    &msg.LogTerm,
		Commit:     &msg.Commit,
		Reject:     &msg.Reject,
		RejectHint: &msg.RejectHint,
		Entries:    make([]*raftpb.Entry, len(msg.Entries)),
	}
	for i, e := range msg.Entries {
		m.Entries[i] = &raftpb.Entry{Index: new(msg.Index + 1 + uint64(i)), Term: new(e.GetTerm()), Data: e.GetData()}
		if e.GetMembership() {
			m.Entries[i].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return m
}

func fromMaster(msg *pb.PeerMessage) bool {
	return msg.Kind == pb.PeerMessage_APPEND || msg.Kind == pb.PeerMessage_HEARTBEAT
}

// fromRaft wraps a message of raft's, or returns nil if it is for nobody or must not be sent.
func (n *Node) fromRaft(m *raftpb.Message) *pb.PeerMessage {
	to := n.raft.addressee(m)
	if to.name == "" {
		return nil
	}
	msg := n.self.message(pb.PeerMessage_Kind(slices.Index(raftTypes[:], m.GetType())), to, m.GetTerm())
	msg.Index, msg.LogTerm, msg.Commit = m.GetIndex(), m.GetLogTerm(), m.GetCommit()
	msg.Reject, msg.RejectHint = m.GetReject(), m.GetRejectHint()
	for _, e := range m.Entries {
		msg.Entries = append(msg.Entries, &pb.PeerEntry{Term: e.GetTerm(), Membership: changesMembers(e), Data: e.Data})
	}

	switch {
	case n.leader != nil && msg.Term == n.leader.term:
		n.leader.tracker.address(msg)
		msg.Stalled = msg.Kind == pb.PeerMessage_HEARTBEAT && n.leader.isHeldUp(n.ticks.last)
	case msg.Kind == pb.PeerMessage_PRE_VOTE_REPLY:
		msg.Commit, msg.CommitTerm = n.log.position.Index, n.log.position.Term
		msg.Index, msg.LogTerm = n.log.electorate.changeIndex, n.log.electorate.changeTerm
		if reason := n.follower.waitReason; msg.Reject && (AdvisesVouch(reason) || blamesSuspension(reason)) {
			msg.Reason = reason
		}
	case msg.Term == n.follower.master.term:
		msg.Round = n.follower.master.round
	}
	if msg.Kind == pb.PeerMessage_HEARTBEAT_REPLY || msg.Kind == pb.PeerMessage_APPEND_REPLY {
		msg.Applying = n.log.isApplying()
		msg.Refilling = n.log.isRefilling()
	}
	if msg.Kind == pb.PeerMessage_HEARTBEAT || msg.Kind == pb.PeerMessage_HEARTBEAT_REPLY {
		msg.Silences = n.peers.silences(n.ticks.last)
	}
	if msg.Kind == pb.PeerMessage_HEARTBEAT_REPLY {
		n.reportHealth(n.ticks.last, msg)
		msg.MembersFlushed = n.log.membersFlushed()
		n.log.reportPace(msg)
	}
	return msg
}

// reportHealth adds to the reply to a heartbeat what the master needs to judge itself, and to choose a successor.
func (n *Node) reportHealth(now clock.Instant, msg *pb.PeerMessage) {
	msg.Complaint, msg.ProbesFail, msg.Reaches = n.peers.complains(), n.probes.complains(now), n.probes.reaches(now)
	msg.Suspects = n.peers.suspects(now) && now.Sub(n.ticks.pausedAt) >= pingEvery // or it is no better off
	msg.MajorityTrip = int64(n.peers.tripWithoutMaster)
	msg.Backlogged, msg.HasRoom, msg.Sick = n.log.backlogged() || n.self.diskFull, n.log.hasAmpleRoom(), now < n.follower.sickUntil
	msg.Idle = n.log.writes.hasNoneBefore(now.Add(-n.cfg.normalDelay()))
	msg.InDoubt = n.self.inDoubt
	msg.Narrow = n.probes.allNarrow && n.cfg.ElectionTimeout >= DefaultElectionTimeout // a shorter one needs every repeat
	msg.Receiving = now < n.follower.master.receivingUntil
}

// A peer is the other end of a message. Its run is zero if any will do.
type peer struct {
	name    string
	id, run uint64
}

func senderOf(msg *pb.PeerMessage) peer { return peer{msg.From, msg.FromId, msg.FromRun} }

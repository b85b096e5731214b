package consensus

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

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

func (n *Node) wellFormed(msg *pb.PeerMessage) bool {
	return msg.GetTo() == n.cfg.Name && msg.From != "" && idOf(msg.From) != n.id && msg.FromRun != 0 &&
		(msg.Term != 0 || msg.Kind == pb.PeerMessage_REFUSAL) && max(msg.Term, msg.Index, msg.Commit, msg.RejectHint) <= maxCounter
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
	return checkEntries(m.GetIndex(), m.GetLogTerm(), m.Entries)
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

// fromRaft wraps a message of raft's, or returns nil if it is for nobody.
func (n *Node) fromRaft(m *raftpb.Message) *pb.PeerMessage {
	to := n.addressee(m)
	if to.name == "" {
		return nil
	}
	msg := n.message(pb.PeerMessage_Kind(slices.Index(raftTypes[:], m.GetType())), to, m.GetTerm())
	msg.Index, msg.LogTerm, msg.Commit = m.GetIndex(), m.GetLogTerm(), m.GetCommit()
	msg.Reject, msg.RejectHint = m.GetReject(), m.GetRejectHint()
	for _, e := range m.Entries {
		msg.Entries = append(msg.Entries, &pb.PeerEntry{Term: e.GetTerm(), Membership: changesMembers(e), Data: e.Data})
	}

	switch {
	case n.master != nil && msg.Term == n.master.term:
		n.master.address(msg)
	case msg.Kind == pb.PeerMessage_PRE_VOTE_REPLY:
		msg.Commit, msg.CommitTerm = n.position.Index, n.position.Term
	case msg.Term == n.following.term:
		msg.Round = n.following.round
	}
	if msg.Kind == pb.PeerMessage_HEARTBEAT_REPLY {
		msg.Complaint, msg.Backlogged, msg.Sick = n.complains(), n.backlogged(), n.ticked < n.sickUntil
		msg.Idle = len(n.writes.pending) == 0
	}
	return msg
}

// A peer is the other end of a message. Its run is zero if any will do.
type peer struct {
	name    string
	id, run uint64
}

func senderOf(msg *pb.PeerMessage) peer { return peer{msg.From, msg.FromId, msg.FromRun} }

// addressee returns whom a message of raft's is for, or the zero peer.
func (n *Node) addressee(m *raftpb.Message) peer {
	switch {
	case m.GetTo() == n.id:
		return peer{n.cfg.Name, n.identity.member, n.run}
	case raft.IsResponseMsg(m.GetType()) && m.GetTo() == idOf(n.asker.name):
		return n.asker
	}
	return n.memberNumbered(m.GetTo()).peer()
}

// memberNumbered returns the member that raft knows by a number, or the zero Member.
func (n *Node) memberNumbered(id uint64) Member {
	for _, m := range n.position.members {
		if idOf(m.Name) == id {
			return m
		}
	}
	return Member{}
}

func (n *Node) message(kind pb.PeerMessage_Kind, to peer, term uint64) *pb.PeerMessage {
	return &pb.PeerMessage{
		Kind: kind, Term: term, Cell: n.identity.cell,
		From: n.cfg.Name, FromId: n.identity.member, FromRun: n.run,
		To: to.name, ToId: to.id, ToRun: to.run,
		Standing: n.standing, ProofIndex: n.proof.index, ProofTerm: n.proof.term, Listed: n.listed,
	}
}

// reply begins the answer to a request. A replica that does not know who it is
// answers as the member that it was asked as; all that it can say is that it is lost.
func (n *Node) reply(kind pb.PeerMessage_Kind, request *pb.PeerMessage, term uint64) *pb.PeerMessage {
	msg := n.message(kind, senderOf(request), term)
	msg.Cell, msg.FromId = cmp.Or(msg.Cell, request.Cell), cmp.Or(msg.FromId, request.ToId)
	return msg
}

func (n *Node) send(msg *pb.PeerMessage) {
	n.out.Messages = append(n.out.Messages, msg)
}

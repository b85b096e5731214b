package node

// A follower answers each heartbeat and poll with a reading of its clock,
// by which the master can tell if its own has stopped: see master/lease/timekeepers.go.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// A lastHeartbeat is what the replies that raft makes are to echo.
type lastHeartbeat struct {
	term    uint64
	askedAt int64
}

// addReading takes a message that consensus is sending.
func (n *Node) addReading(now clock.Instant, m *pb.PeerMessage) {
	switch {
	case m.Kind == pb.PeerMessage_HEARTBEAT:
		m.AskedAt = int64(now)
	case m.Kind == pb.PeerMessage_HEARTBEAT_REPLY && m.Term == n.heartbeat.term:
		m.AskedAt = n.heartbeat.askedAt
		m.AnsweredAt = int64(now)
	}
}

// takeReading takes any message from another replica.
func (n *Node) takeReading(now clock.Instant, m *pb.PeerMessage) {
	switch m.Kind {
	case pb.PeerMessage_HEARTBEAT:
		if m.Term >= n.heartbeat.term && n.consensus.FromMember(m) {
			n.heartbeat = lastHeartbeat{m.Term, m.AskedAt}
		}
	case pb.PeerMessage_HEARTBEAT_REPLY, pb.PeerMessage_POLL_REPLY:
		if n.master != nil && n.masterOf(m.Term) && n.consensus.FromVoter(m) { // mutant:verified-takeReading
			n.master.HearFollower(now, master.Reading{From: m.FromRun, AskedAt: clock.Instant(m.AskedAt), AnsweredAt: clock.Instant(m.AnsweredAt)})
		}
	default:
	}
}

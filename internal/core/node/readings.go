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

// A heardReading waits for the coordinator.
type heardReading struct {
	master.Reading
	heardAt clock.Instant
}

// addReading takes a message that consensus is sending.
func (c *ConsensusStage) addReading(now clock.Instant, m *pb.PeerMessage) {
	switch {
	case m.Kind == pb.PeerMessage_HEARTBEAT:
		m.AskedAt = int64(now)
	case m.Kind == pb.PeerMessage_HEARTBEAT_REPLY && m.Term == c.heartbeat.term:
		m.AskedAt = c.heartbeat.askedAt
		m.AnsweredAt = int64(now)
	}
}

// takeReading takes any message from another replica.
func (c *ConsensusStage) takeReading(now clock.Instant, m *pb.PeerMessage) {
	switch m.Kind {
	case pb.PeerMessage_HEARTBEAT:
		if m.Term >= c.heartbeat.term && c.consensus.FromMember(m) {
			c.heartbeat = lastHeartbeat{m.Term, m.AskedAt}
		}
	case pb.PeerMessage_HEARTBEAT_REPLY, pb.PeerMessage_POLL_REPLY:
		if m.Term == c.office.term && c.consensus.FromVoter(m) { // mutant:verified-takeReading
			r := master.Reading{From: m.FromRun, AskedAt: clock.Instant(m.AskedAt), AnsweredAt: clock.Instant(m.AnsweredAt)}
			c.unseen.readings = append(c.unseen.readings, heardReading{r, now})
		}
	default:
	}
}

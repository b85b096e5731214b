package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// At this pace the audits go round 2 GB in half a million files in ten minutes.
const (
	auditEvery    = 200 * time.Millisecond
	auditSessions = 64
	auditLanes    = 2048 // a session that has once been far behind has a thousand
)

// audit has the replicas compare the next part of their states.
func (m *Master) audit() {
	if m.now >= m.auditAt {
		a := m.nextAudit()
		m.filling(a.SizeVT() + itemOverhead).batch.Audit = a
	}
}

// ProposeAudit stands in for Tick and Propose while the master's own state is in doubt.
// It offers the log nothing but audits, which are what can end the doubt (V4).
func (m *Master) ProposeAudit(now clock.Instant, appendToLog func(data []byte) bool) {
	m.now = now
	if now >= m.auditAt && len(m.proposed) < maxProposed {
		m.offer(&proposal{batch: pb.Batch{Epoch: m.epoch, Audit: m.nextAudit()}}, appendToLog)
	}
}

// AuditsOfSessions returns about how many audits it takes to go round a state's sessions.
func AuditsOfSessions(s *state.State) int { return len(s.Slots())/auditSessions + 1 }

func (m *Master) nextAudit() *pb.Audit {
	m.auditAt = m.now.Add(auditEvery)
	a, slots := &pb.Audit{}, m.state.Slots()
	for left, lanes := min(auditSessions, len(slots)), 0; left > 0 && lanes < auditLanes; left-- {
		if m.auditSlot = (m.auditSlot + 1) % len(slots); slots[m.auditSlot] != nil {
			a.Sessions = append(a.Sessions, slots[m.auditSlot].Token)
			lanes += slots[m.auditSlot].Lanes()
		}
	}
	return a
}

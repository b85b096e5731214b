package master

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// At this pace the audits go round 2 GB in half a million files in ten minutes.
const (
	auditEvery    = 200 * time.Millisecond
	auditSessions = 64
	auditWork     = 2048 // see state.Session.AuditWork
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

func (m *Master) nextAudit() *pb.Audit {
	m.auditAt = m.now.Add(auditEvery)
	tokens := m.nextSessionsToAudit()
	if len(tokens) == 0 {
		m.auditedSession = math.MaxUint64
		tokens = m.nextSessionsToAudit()
	}
	return &pb.Audit{Sessions: tokens}
}

// nextSessionsToAudit goes by ID, an order that all replicas share, so that a successor can carry
// on. It goes from new to old, so that a stream of new sessions cannot keep it from the rest.
func (m *Master) nextSessionsToAudit() (tokens []uint64) {
	work := 0
	for sess := range m.state.SessionsBefore(m.auditedSession) {
		tokens = append(tokens, sess.Token)
		work += sess.AuditWork()
		m.auditedSession = sess.ID
		if len(tokens) == auditSessions || work >= auditWork {
			break
		}
	}
	return tokens
}

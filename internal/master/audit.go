package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// At this pace the audits go round 2 GB in half a million files in ten minutes.
const (
	auditEvery    = 200 * time.Millisecond
	auditSessions = 64
)

// audit has the replicas compare the next part of their states.
func (m *Master) audit() {
	if m.now < m.auditAt {
		return
	}
	m.auditAt = m.now.Add(auditEvery)
	a, slots := &pb.Audit{}, m.state.Slots()
	for range min(auditSessions, len(slots)) {
		if m.auditSlot = (m.auditSlot + 1) % len(slots); slots[m.auditSlot] != nil {
			a.Sessions = append(a.Sessions, slots[m.auditSlot].Token)
		}
	}
	m.filling(a.SizeVT() + itemOverhead).batch.Audit = a
}

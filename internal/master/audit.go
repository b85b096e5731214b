package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// At this pace the audits go round 2 GB in half a million files in ten minutes.
const (
	auditEvery    = 200 * time.Millisecond
	auditSessions = 64
	auditLanes    = 2048 // a session that has once been far behind has a thousand
)

// audit has the replicas compare the next part of their states.
func (m *Master) audit() {
	if m.now < m.auditAt {
		return
	}
	m.auditAt = m.now.Add(auditEvery)
	a, slots := &pb.Audit{}, m.state.Slots()
	for left, lanes := min(auditSessions, len(slots)), 0; left > 0 && lanes < auditLanes; left-- {
		if m.auditSlot = (m.auditSlot + 1) % len(slots); slots[m.auditSlot] != nil {
			a.Sessions = append(a.Sessions, slots[m.auditSlot].Token)
			lanes += slots[m.auditSlot].Lanes()
		}
	}
	m.filling(a.SizeVT() + itemOverhead).batch.Audit = a
}

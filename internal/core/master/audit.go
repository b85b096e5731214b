package master

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// AuditEvery is the usual time between two audits of one master.
const AuditEvery = 200 * time.Millisecond

// At that pace the audits go round 2 GB in half a million files in ten minutes.
const (
	auditSessions = 64
	auditWork     = 2048 // see state.Session.AuditWork
)

// The auditor chooses when the replicas compare their states, and which sessions they compare.
type auditor struct {
	state       *state.State
	nextAt      clock.Instant
	lastSession uint64 // the ID of the last that was audited
}

// SetInventoryNews says what the next audit's entry is to carry, or nil. Call it after each audit, from state.InventoryVersion.
func (m *Master) SetInventoryNews(news *pb.Inventory) { m.batcher.inventoryNews = news }

func (a *auditor) isDue(now clock.Instant) bool { return now >= a.nextAt }

// next returns the audit that is due.
func (a *auditor) next(now clock.Instant) *pb.Audit {
	a.nextAt = now.Add(AuditEvery)
	tokens := a.nextSessions()
	if len(tokens) == 0 {
		a.lastSession = math.MaxUint64
		tokens = a.nextSessions()
	}
	return &pb.Audit{Sessions: tokens}
}

// nextSessions goes by ID, an order that all replicas share, so that a successor can carry
// on. It goes from new to old, so that a stream of new sessions cannot keep it from the rest.
func (a *auditor) nextSessions() (tokens []uint64) {
	work := 0
	for sess := range a.state.Sessions.Before(a.lastSession) {
		tokens = append(tokens, sess.Token)
		work += sess.AuditWork()
		a.lastSession = sess.ID
		if len(tokens) == auditSessions || work >= auditWork {
			break
		}
	}
	return tokens
}

// HurryAudit has the next Tick begin an audit, however recent the last was.
func (m *Master) HurryAudit() { m.auditor.nextAt = 0 }

// ProposeAudit stands in for Tick and Propose while the master's own state is in doubt.
// It offers the log nothing but audits, which are what can end the doubt (V4).
func (m *Master) ProposeAudit(now clock.Instant, appendToLog func(data []byte) bool) {
	m.now = now
	if m.auditor.isDue(now) && m.batcher.mayPropose() {
		m.batcher.proposeAudit(now, m.auditor.next(now), appendToLog)
	}
}

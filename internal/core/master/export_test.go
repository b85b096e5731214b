package master

import "github.com/tallowmere/bastion/internal/core/state"

// FitsByDefault reports whether a principal that is alone in a cell, and weighs so much, may still cache more under a cap.
func FitsByDefault(weight state.Weight, limit state.Footprint) bool {
	p := newSessionMemory(defaultSessionMemory)
	p.fit(limit)
	return p.refuse("", state.Memory{Cell: weight, Principal: weight}, toCache) == nil
}

// AdmittedChanges returns how many of clients' changes are admitted and not yet finished.
func (m *Master) AdmittedChanges() int { return m.admission.changes.Len() }

// IsExpiring reports whether the master has begun to expire a session.
func (m *Master) IsExpiring(token uint64) bool { return m.sessions.Of(m.state.Session(token)).Expiring }

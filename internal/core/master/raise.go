package master

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// RaiseVersion has later entries carry a higher cell version. The caller has seen that every member supports it (V1).
//
// A rise that closes ZooKeeper's nodes to ordinary clients is a revocation (A5). So it goes with a change
// that has no effect of its own, which waits for the cachers and keeps those nodes out of caches until it is applied.
func (m *Master) RaiseVersion(to uint32) {
	mayHaveOpenNodes := m.batcher.version >= state.ZKVersion && m.batcher.version < state.ZKReadersVersion
	switch {
	case !mayHaveOpenNodes || to < state.ZKReadersVersion:
		m.batcher.raiseVersion(to)
	case !m.isRaising:
		m.isRaising = true
		noEffect := &pb.Command{Promote: state.ZKReadersRevocation} // no lock has that path
		ch := &change{command: noEffect, accepted: m.now, raisesTo: to}
		m.invalidate(ch, []string{state.ZKReadersRevocation})
	}
}

// riseBlocker is blocker for that revocation.
func (iv *invalidator) riseBlocker(sess *state.Session, of string) *pendingWrite {
	if iv.state.Version() >= state.ZKReadersVersion || sess.Admin() {
		return nil
	}
	if w := iv.pending.Get(state.ZKReadersRevocation); w != nil && iv.state.Lookup(of).IsZK() {
		return w
	}
	return nil
}

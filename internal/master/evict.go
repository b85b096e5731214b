package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Evict starts to be rid of a session, and reports whether that is now certain:
// the log has marked it, or it has ended. Until then, ask again.
//
// An eviction takes away nothing that the session holds. It ends the renewals
// (keepAlive) and the granting of further locks, so the session expires as one
// that had fallen silent would: after every lease that it may hold, an earlier
// master's too (F2), and with its lock-delay. That is why it can break no
// promise. The mark is replicated so that a successor does not renew the session again.
func (m *Master) Evict(now clock.Instant, id uint64) (certain bool) {
	m.now = now
	sess := m.state.SessionByID(id)
	if sess == nil || sess.Evicted {
		return true
	}
	m.accept(&change{command: &pb.Command{Evict: id}})
	return false
}

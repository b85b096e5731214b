package master

import "github.com/tallowmere/bastion/internal/pb"

// flushCaches is Chubby's failover. We do not know who caches what, so every
// session is told to distrust all that it has, and no name may change until
// each has acknowledged or outlived the cache lease that it may hold.
//
// It is kinder than Chubby's. Reads are answered meanwhile, and may be cached;
// clients revalidate by version; and what touches no name, such as a grant or
// a new session, goes ahead.
func (m *Master) flushCaches() {
	m.lastRound++
	r := &round{invalidation: &pb.Invalidation{Epoch: m.epoch, Round: m.lastRound, All: true}, began: m.now}
	for _, sess := range m.state.Slots() {
		if sess != nil {
			st := m.standing(sess)
			st.debts = append(st.debts, debt{r, len(r.cachers)})
			r.cachers = append(r.cachers, cacher{sess, m.leases.inheritedCache})
		}
	}
	m.flush, m.rounds = r, append(m.rounds, r) // each link is sent it as it comes up
}

// flushed lets the changes go on. They have contested no name so far, which
// would have kept it out of the caches that were filling again.
func (m *Master) flushed() {
	waiting := m.unflushed
	m.unflushed = nil
	for _, ch := range waiting {
		m.prepare(ch, m.state.Touches(ch.command))
	}
}

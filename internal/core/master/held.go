package master

// A batch that may put caches in use waits until the log has a roster that allows its proxy (F6). All of this needs the shards stopped.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Past maxHeldUplinks KeepAlives that wait for a roster are dropped. The proxies' windows bound the rest.
	maxHeldUplinks = 4096
	// After maxRosterWait they are answered without it, at the cost of their sessions' caches.
	maxRosterWait = 250 * time.Millisecond
)

// admitOrHold reports whether a batch may be served now. If not, it is received again later.
func (m *Master) admitOrHold(a arrival) bool {
	admitted, roster := m.invalidator.wide.Admit(max(m.now, a.at), a.Uplink)
	m.batcher.addRoster(roster)
	if !admitted && a.IsBulk() {
		m.dropHeldCallsOfClosedLinks()
	}
	if !admitted && (a.IsBulk() || len(m.held) < maxHeldUplinks) {
		m.held = append(m.held, a)
	}
	return admitted
}

// dropHeldCallsOfClosedLinks frees batches that would never be served, and that no proxy's window counts any more (P11).
// It keeps the oldest batch of calls, which dates the wait (L5).
func (m *Master) dropHeldCallsOfClosedLinks() {
	after := 1 + slices.IndexFunc(m.held, arrival.IsBulk)
	later := slices.DeleteFunc(m.held[after:], func(h arrival) bool { return h.IsBulk() && h.link.Closed })
	m.held = m.held[:after+len(later)]
}

// hearHeldKeepAlives takes those that wait for a roster on a link that is about to close. No renewal
// will leave by it, so the roster does not matter. But their sessions are now behind a proxy that is out of reach (P6).
func (m *Master) hearHeldKeepAlives(closing LinkID) {
	l := m.links.Find(closing)
	for _, h := range m.held {
		if h.link == l {
			m.serveLeases(h, false)
		}
	}
}

// serveLeases serves the acknowledgements and KeepAlives of a batch that was held, as if they had just come.
func (m *Master) serveLeases(a arrival, voidsCaches bool) {
	a.at = max(m.now, a.at)
	a.Screened = Screened{Uplink: a.Uplink, leasesOnly: true}
	a.voidsCaches = voidsCaches
	m.serve(a)
}

// noteHeldContacts comes before a handover, whose note must know of the proxies whose KeepAlives wait for a roster (P6).
func (m *Master) noteHeldContacts() {
	for _, h := range m.held {
		if h.link.Closed {
			continue
		}
		for _, token := range h.KeepAlives.GetSessions() {
			if sess := m.state.Session(token); sess != nil && (!h.link.Standalone || !sess.Admin()) {
				m.sessions.Hear(m.now, sess, h.link)
			}
		}
	}
}

// keepAlivesHeldSince returns when the oldest that wait for a roster came, or else the present. They came in time for their sessions (L5).
func (m *Master) keepAlivesHeldSince() clock.Instant {
	since := m.now
	for _, h := range m.held {
		if !h.IsBulk() {
			since = min(since, h.at)
		}
	}
	return since
}

// keepRoster declares the roster when that is due, in a cell that is large enough to gain by one.
func (m *Master) keepRoster() {
	if len(m.held) > 0 {
		m.Lagged(m.now, m.now.Sub(m.held[0].at))
		m.renewWithoutRoster()
	}
	isLarge := m.state.Sessions.Len() >= cmp.Or(m.invalidator.alwaysWideFrom, wideFromAfterFailover)
	if isLarge {
		m.batcher.addRoster(m.invalidator.wide.DueRoster(m.now))
	}
}

// renewWithoutRoster answers the KeepAlives that have waited too long, as when the log is stalled. Each
// renewal voids its session's cache, and the proxy's reads still wait. So no cache is in use through it (F6).
func (m *Master) renewWithoutRoster() {
	m.held = slices.DeleteFunc(m.held, func(h arrival) bool {
		if h.IsBulk() || m.now.Sub(h.at) < maxRosterWait {
			return false
		}
		if !h.link.Closed {
			m.serveLeases(h, true) // mutant:F6-voidsCaches
		}
		return true
	})
	m.runShardsIfLight()
}

// rosterCommitted takes that of an entry which has been applied, or nil.
func (m *Master) rosterCommitted(roster *pb.ProxyRoster) {
	if roster == nil {
		return
	}
	m.StopShards()
	m.invalidator.wide.Committed(roster)
	held := m.held
	m.held = nil
	for _, h := range held {
		h.at = max(m.now, h.at)
		m.receive(h)
		m.runShardsIfLight()
	}
}

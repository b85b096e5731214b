package master

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxy answers each of the master's heartbeats, by whatever link it has. An
// answer shows that the two can reach each other both ways. expiry.go uses that
// to tell a silent client from a silent proxy.

// These bound how long a proxy may go without answering before its contact is broken.
const (
	minContactTimeout = 3 * pb.Heartbeat
	maxContactTimeout = 1500 * time.Millisecond
)

// A proxyKey says which proxy a link is from. A proxy of an earlier release gives
// no id, so its link stands for it. The zero key is that of no link.
type proxyKey struct {
	id   uint64
	link *link // nil unless id is zero
}

// A contact is one unbroken stretch of time in which a proxy has been answering.
// Once broken it never changes: if the proxy comes back, it begins another.
type contact struct {
	proxy       proxyKey
	heardAt     clock.Instant // its last answer
	leasesUntil clock.Instant // the end of the last session lease that was granted through it
}

// contacts is a master's contacts with the proxies.
type contacts struct {
	timeout time.Duration
	current []*contact // some may be broken, but no two that are not have the same proxy

	// inherited is those that the last master handed over. A session that this
	// master has not renewed was last renewed through one of them.
	inherited []*contact
}

// newContacts leaves a session of the shortest lease half of it in which to be renewed after a lesser break.
func newContacts(shortestLease time.Duration) contacts {
	return contacts{timeout: min(max(shortestLease/2, minContactTimeout), maxContactTimeout)}
}

func (cs *contacts) isBroken(now, heardAt clock.Instant) bool { return now.Sub(heardAt) > cs.timeout }

// brokenBefore returns a contact with no proxy, which was broken by the time given.
func brokenBefore(at clock.Instant) *contact {
	return &contact{heardAt: at.Add(-2 * maxContactTimeout)}
}

// unbroken returns the unbroken contact with a proxy, or nil.
func (cs *contacts) unbroken(now clock.Instant, proxy proxyKey) *contact {
	for _, c := range cs.current {
		if c.proxy == proxy && !cs.isBroken(now, c.heardAt) {
			return c
		}
	}
	return nil
}

// with returns the contact through which a lease is granted now. If the proxy is
// not answering that is a broken one, for the client may never hear of the lease.
func (cs *contacts) with(now clock.Instant, proxy proxyKey) *contact {
	if c := cs.unbroken(now, proxy); c != nil {
		return c
	}
	return brokenBefore(now)
}

// hear takes a proxy's answer, which is all that can begin a contact.
func (cs *contacts) hear(now clock.Instant, proxy proxyKey) {
	if c := cs.unbroken(now, proxy); c != nil {
		c.heardAt = now
		return
	}
	cs.current = slices.DeleteFunc(cs.current, func(c *contact) bool { return cs.isBroken(now, c.heardAt) })
	cs.current = append(cs.current, &contact{proxy: proxy, heardAt: now})
}

// receive takes any batch from a link, and returns the contact with its proxy.
// A proxy of an earlier release answers no heartbeats, so whatever it sends must do.
func (cs *contacts) receive(now clock.Instant, l *link, up *pb.Uplink) *contact {
	if up.ProxyId != 0 {
		l.proxyID = up.ProxyId
	}
	if up.Echo || l.proxyID == 0 {
		cs.hear(now, l.proxy())
	}
	return cs.with(now, l.proxy())
}

// inheritedHeardAt returns the time by which every inherited contact had last been heard.
func (cs *contacts) inheritedHeardAt() clock.Instant {
	at := clock.Never
	for _, c := range cs.inherited {
		at = min(at, c.heardAt)
	}
	return at
}

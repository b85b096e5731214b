package lease

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxy answers each of the master's heartbeats, by whatever link it has. An
// answer shows that the two can reach each other both ways. expiry.go uses that
// to tell a silent client from a silent proxy.

// These bound how long a proxy may go without answering before its streak is broken.
const (
	minStreakTimeout = 3 * pb.Heartbeat
	maxStreakTimeout = pb.MaxEchoGap
)

// A Streak is one unbroken stretch of time in which a proxy has been answering.
// Once broken it never changes: if the proxy comes back, it begins another.
type Streak struct {
	proxy      uint64
	heardAt    clock.Instant // its last answer
	answeredAt clock.Instant // its last answer, on its own clock; zero in an inherited streak until the first

	// Every shard searches the streaks for each batch, so what it writes is in another line of the processor's cache.
	_           [64]byte
	leasesUntil atomic.Int64 // the end of the last session lease that was granted through it
	_           [32]byte
}

// noteLease takes the end of a session lease that was granted through the streak. Shards call it side by side.
func (c *Streak) noteLease(until clock.Instant) {
	for old := c.leasesUntil.Load(); old < int64(until) && !c.leasesUntil.CompareAndSwap(old, int64(until)); {
		old = c.leasesUntil.Load()
	}
}

func (c *Streak) lastLeaseEnd() clock.Instant { return clock.Instant(c.leasesUntil.Load()) }

// A streakTable holds the Streaks of a master's proxies.
type streakTable struct {
	timeout time.Duration
	current []*Streak // some may be broken, but no two that are not have the same proxy

	// inherited is those that the last master handed over. A session that this
	// master has not renewed was last renewed through one of them.
	inherited []*Streak
}

// newStreakTable leaves a session of the shortest lease half of it in which to be renewed after a lesser break.
func newStreakTable(shortestLease time.Duration) streakTable {
	return streakTable{timeout: min(max(shortestLease/2, minStreakTimeout), maxStreakTimeout)}
}

func (t *streakTable) isBroken(now, heardAt clock.Instant) bool { return now.Sub(heardAt) > t.timeout }

// brokenBefore returns a streak with no proxy, which was broken by the time given.
func brokenBefore(at clock.Instant) *Streak {
	return &Streak{heardAt: at.Add(-2 * maxStreakTimeout)}
}

// unbroken returns the proxy's unbroken streak, or nil.
func (t *streakTable) unbroken(now clock.Instant, proxy uint64) *Streak {
	for _, c := range t.current {
		if c.proxy == proxy && !t.isBroken(now, c.heardAt) { // mutant:contact-unbroken
			return c
		}
	}
	return nil
}

// with returns the streak through which a lease is granted now. If the proxy is
// not answering that is a broken one, for the client may never hear of the lease.
func (t *streakTable) with(now clock.Instant, proxy uint64) *Streak {
	if c := t.unbroken(now, proxy); c != nil {
		return c
	}
	return brokenBefore(now) // mutant:contact-with
}

// hear takes a proxy's answer, which is all that can begin a streak, and returns its streak.
func (t *streakTable) hear(now clock.Instant, proxy uint64) *Streak {
	if c := t.unbroken(now, proxy); c != nil {
		c.heardAt = now
		return c
	}
	t.current = append(t.current, &Streak{proxy: proxy, heardAt: now})
	return t.current[len(t.current)-1]
}

// forgetBroken drops those that breakAll can no longer have to cut short.
func (t *streakTable) forgetBroken(now, verifiedUntil clock.Instant) {
	t.current = slices.DeleteFunc(t.current, func(c *Streak) bool { return t.isBroken(now, c.heardAt) && c.heardAt <= verifiedUntil })
}

// breakAll breaks every streak, no later than at the time given.
func (t *streakTable) breakAll(now, at clock.Instant) {
	for _, c := range t.current {
		t.breakAt(now, c, at)
	}
}

func (t *streakTable) breakAt(now clock.Instant, c *Streak, at clock.Instant) {
	c.heardAt = min(c.heardAt, at, now.Add(-t.timeout-1))
}

// hearEcho takes an answer with its readings. A gap on the proxy's clock breaks its streak too.
func (t *Table) hearEcho(now clock.Instant, proxy uint64, up *pb.Uplink) {
	streaks, answeredAt := &t.expiry.streaks, clock.Instant(up.EchoedAt)
	switch c := streaks.unbroken(now, proxy); {
	case c == nil:
	case c.answeredAt != 0:
		if streaks.isBroken(answeredAt, c.answeredAt) { // mutant:contact-hearEcho
			streaks.breakAt(now, c, now)
		}
	case up.LastEchoedAt != 0: // to our predecessor
		if t.noteHandoverGap(now, answeredAt.Sub(clock.Instant(up.LastEchoedAt))) {
			streaks.breakAt(now, c, now)
		}
	}
	streaks.hear(now, proxy).answeredAt = answeredAt
	if answeredAt != 0 {
		t.clocks.proxies = t.clocks.hear(now, t.clocks.proxies, Reading{From: proxy, AskedAt: clock.Instant(up.ReportSentAt), AnsweredAt: answeredAt})
	}
}

// Receive takes any batch from a link, and returns its proxy's streak if the batch has KeepAlives.
func (t *Table) Receive(now clock.Instant, l *link.Link, up *pb.Uplink) *Streak {
	t.noteUnread(now, up.Unread)
	streaks := &t.expiry.streaks
	if l.ProxyID == 0 && up.ProxyId != 0 {
		l.ProxyID = up.ProxyId // mutant:contact-proxy
	}
	if up.Echo {
		t.hearEcho(now, l.ProxyID, up)
	}
	if len(up.KeepAlives.GetSessions()) == 0 {
		return nil
	}
	if !l.Renews { // to write it each time would take the link out of its shard's cache
		l.Renews = true
	}
	return streaks.with(now, l.ProxyID)
}

// Unbroken returns what Receive would for a batch that has only KeepAlives and calls, if it would
// change nothing and the proxy is answering. Otherwise it returns nil. Shards may call it.
func (t *Table) Unbroken(now clock.Instant, l *link.Link) *Streak {
	if !l.Renews {
		return nil
	}
	return t.expiry.streaks.unbroken(now, l.ProxyID)
}

// inheritedHeardAt returns the time by which every inherited streak had last been heard.
func (t *streakTable) inheritedHeardAt() clock.Instant {
	at := clock.Never
	for _, c := range t.inherited {
		at = min(at, c.heardAt) // mutant:handover-inheritedHeardAt
	}
	return at
}

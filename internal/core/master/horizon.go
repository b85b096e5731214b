package master

// A new master does not know what a client missed under its predecessor. But a change goes ahead without a client only
// once that client's cache lease has ended. So a client that knows when its lease ended by its master's clock, its
// horizon, can keep a lapsed cache if that master made its last change before then (C6).
//
// That clock is the term clock. Every entry bears it, and the state remembers the last change (state/epochs.go).
// Every renewal bears it too, with what the state said of earlier epochs. The client compares them (session/lease.go).
//
// A wide invalidation is waited out on a proxy's clock, which runs on if the master's has stopped. So the proxy reckons
// the term clock, and its acknowledgement moves that forward if it is behind (relay/reckoning.go). That shortens no wait.
// A term clock that is too far ahead costs only revalidations, so a proxy need not be trusted with it.
// model/cache.pml and model/wide.pml check the rule, and journal/horizon.md has the alternatives.

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A proxy dates a batch by its last look at its own clock, and so its reckoning may be a little ahead. Were the lead
	// to follow that, it would grow with every acknowledgement. So entries bear a time that is later by this much instead.
	reckoningError = 20 * time.Millisecond
	// From maxLead on, which only a hostile proxy can bring about, every entry is past every horizon.
	maxLead = math.MaxInt64 / 4
)

// A termClock is a master's own clock, counted from when it took office, plus a lead that only grows. Every reading is above zero.
// Shards read it side by side.
type termClock struct {
	began clock.Instant

	mu     share.Mutex
	latest clock.Instant // the highest time at which it has been read
	lead   time.Duration
}

// at returns the reading for a time that may have passed.
func (c *termClock) at(t clock.Instant) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.atLocked(t)
}

func (c *termClock) atLocked(t clock.Instant) int64 {
	c.latest = max(c.latest, t)
	return int64(max(t.Sub(c.began), 0) + c.lead + 1)
}

// read returns a reading that is no less than any before.
func (c *termClock) read(now clock.Instant) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.atLocked(max(now, c.latest))
}

// forEntry returns what an entry that is proposed now must bear. That is no less than any reckoning that has been heard.
func (c *termClock) forEntry(now clock.Instant) int64 {
	if c.lead >= maxLead {
		return math.MaxInt64
	}
	return c.read(now) + int64(reckoningError)
}

// hearReckoning takes that of a proxy's acknowledgements, before they are acted on. It is zero from a proxy that keeps none.
// To move on by the longest cache lease ends every horizon so far.
func (c *termClock) hearReckoning(now clock.Instant, reckoning int64, cacheLease time.Duration) {
	behind := cacheLease // mutant:C6-oldAckTrusted
	if reckoning > 0 {
		behind = time.Duration(reckoning - c.forEntry(now))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lead = min(c.lead+min(max(behind, 0), cacheLease), maxLead)
}

// horizonAt returns what is said with the cache leases that the master counts from some time or later.
func (m *Master) horizonAt(t clock.Instant) *pb.Horizon {
	h := &pb.Horizon{GrantedAt: m.batcher.termClock.at(t), EarlierEpochs: m.earlier.Epochs, ChangedAt: m.earlier.ChangedAt}
	h.Checksum = h.ComputeChecksum(m.epoch)
	return h
}

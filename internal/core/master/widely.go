package master

// An invalidation either lists its cachers, and then the master follows each of them, or is wide and
// leaves that to the proxies (package wide). Either is always safe. This file chooses, and joins that package to the rest.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// If it would be prompt, an invalidation is wide from so many cachers. Just after a failover
	// it is from fewer, since every proxy is then sent the whole list.
	wideFrom              = 256
	wideFromAfterFailover = 32

	// Prompt or not, it is wide once a turn has listed maxTurnCachers cachers, which takes some milliseconds. Small ones have as
	// much room again, so that they seldom suffer for the large. For alwaysListed or fewer a wide one would cost no less.
	maxTurnCachers = 1 << 15
	alwaysListed   = 8

	// With more open than this, an untracked session's renewal carries a summary.
	maxWideChecked = 256

	// A list of more than shard.FreeListedInterests may take a tenth of the master's time, and put it so far into debt.
	timePerInterest = 4 * time.Microsecond
	maxListingDebt  = 50 * time.Millisecond
)

// shouldList reports whether an invalidation of up to so many cachers should list them, and if so counts them against the turn.
func (iv *invalidator) shouldList(now clock.Instant, cachers int) bool {
	if iv.alwaysWideFrom > 0 {
		return cachers < iv.alwaysWideFrom
	}
	from, room := wideFrom, maxTurnCachers
	if now < iv.sessions.InheritedCacheUntil() {
		from = wideFromAfterFailover
	}
	if cachers < wideFrom {
		room += maxTurnCachers
	}
	isOverBudget := cachers > alwaysListed && iv.listed+cachers > room
	if isOverBudget || cachers >= from && iv.isWidePrompt(now) {
		return false
	}
	iv.listed += cachers
	return true
}

func (iv *invalidator) isWidePrompt(now clock.Instant) bool {
	iv.mu.Lock()
	defer iv.mu.Unlock()
	return iv.wide.IsPrompt(now)
}

// allows is wide.Table.Allows for a shard.
func (iv *invalidator) allows(now clock.Instant, proxy uint64) bool {
	iv.mu.Lock()
	defer iv.mu.Unlock()
	return iv.wide.Allows(now, proxy)
}

// startWide is start for up to so many cachers, who are left to the proxies.
func (iv *invalidator) startWide(now clock.Instant, name string, expiredBy clock.Instant, cachers int) *invalidation {
	message, scope := iv.ledger.NewMessage(name), iv.state.Interests.WideScope(name)
	iv.mu.Lock() // a KeepAlive either prolongs the wait for its proxy, or finds the invalidation queued
	started := iv.wide.Start(now, message, scope, expiredBy)
	iv.mu.Unlock()
	iv.shards.askToFlush() // mutant:C10-askToFlush
	if !started.IsOpen() {
		return nil
	}
	inv := iv.newInvalidation(now, started.Message(), nil)
	inv.wide = started
	iv.stats.CachersInvalidated += uint64(cachers)
	iv.stats.CachersLeftToProxies += uint64(cachers)
	iv.budget.spend(now, cachers, iv.proxies())
	return inv // mutant:C2-startWide
}

// acknowledgeWide takes a proxy's word, if a batch has any, that wide invalidations wait for none of its clients.
func (m *Master) acknowledgeWide(up *pb.Uplink) {
	if len(up.WideAcks) == 0 {
		return
	}
	m.batcher.termClock.hearReckoning(m.now, up.Reckoning, m.sessions.LongestCacheLease()) // mutant:C6-hearReckoning
	m.proceed(m.invalidator.acknowledgeWide(m.now, up))
}

func (iv *invalidator) acknowledgeWide(now clock.Instant, up *pb.Uplink) *ready {
	iv.ready.reset()
	iv.mu.Lock()
	ended := iv.wide.Acknowledge(up)
	iv.mu.Unlock()
	for _, inv := range ended {
		iv.advanceWide(now, iv.findActive(inv.Message().Id))
	}
	return &iv.ready
}

// advanceWide makes a wide invalidation's changes ready, if it has just ended.
func (iv *invalidator) advanceWide(now clock.Instant, inv *invalidation) {
	if inv.wide == nil || inv.wide.IsOpen() {
		return
	}
	iv.countEnd(now, inv, iv.state.Session(inv.wide.Silent), inv.wide.Lapsed)
	inv.wide = nil
	iv.unblock(inv)
}

// openWide returns up to one more than maxWideChecked of the wide invalidations that are open, and whether any other has ended.
func (iv *invalidator) openWide() (open []*pb.Invalidation, anyEnded bool) {
	iv.mu.Lock()
	defer iv.mu.Unlock()
	for _, inv := range iv.wide.Open() {
		if inv.IsOpen() && len(open) <= maxWideChecked {
			open = append(open, inv.Message())
		}
	}
	return open, iv.wide.AnyEnded()
}

// withOpenWide adds to what an untracked session owes the wide invalidations that no proxy will tell it of (C5).
func (iv *invalidator) withOpenWide(sess *state.Session, owed, open []*pb.Invalidation) []*pb.Invalidation {
	if len(open) > maxWideChecked {
		return iv.ledger.Summary()
	}
	for _, message := range open {
		if iv.state.Interests.IsCacher(sess, message.Name) {
			owed = append(owed, message) // mutant:C5-withOpenWide
		}
	}
	return owed
}

// listInterests returns a session's interests for a proxy that is to track it, or nil if there is no time for that now.
func (iv *invalidator) listInterests(now clock.Instant, sess *state.Session, proxy uint64) *pb.InterestKeys {
	n := sess.InterestCount()
	if n > shard.FreeListedInterests && !iv.admitListing(now, n) {
		return nil
	}
	list := &pb.InterestKeys{Keys: make([]uint64, 0, n)}
	for name := range iv.state.Interests.Names(sess) {
		if iv.state.Interests.IsCacher(sess, name) {
			list.Keys = append(list.Keys, pb.InterestKey(proxy, name))
		}
	}
	return list
}

func (iv *invalidator) admitListing(now clock.Instant, interests int) bool {
	iv.mu.Lock()
	defer iv.mu.Unlock()
	if iv.listingBudget.Debt(now) > maxListingDebt {
		return false
	}
	iv.listingBudget.Charge(now, time.Duration(interests)*timePerInterest)
	return true
}

// completeUntracked adds to a renewal what is needed if the proxy does not know what the session may cache.
func (iv *invalidator) completeUntracked(now clock.Instant, sess *state.Session, tracker uint64, r shard.Renewal) shard.Renewal {
	open, anyEnded := iv.openWide()
	if sess.InterestCount() > 0 {
		r.Owed = iv.withOpenWide(sess, r.Owed, open)
		iv.noteMoved(now)
	}
	if anyEnded { // mutant:C6-completeUntracked
		r.Epoch = 0
	}
	if tracker != 0 {
		r.Interests = iv.listInterests(now, sess, tracker)
	}
	return r
}

// noteMoved notes that a session with a cache has left a connection, whose lease its proxy would wait out.
func (iv *invalidator) noteMoved(now clock.Instant) {
	iv.mu.Lock()
	defer iv.mu.Unlock()
	iv.wide.NoteMoved(now)
}

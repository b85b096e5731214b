package master

// To register a million cachers with an invalidation takes about as long as an election.
// So such an invalidation begins with only a set of their slots, and registers some of
// them at each Tick. It comes to the same as if all had been registered at the start:
//
//   - No session joins the cachers meanwhile, for the name has a pending write (C3).
//   - Only a renewal moves a cache lease, and a session is registered early, before
//     it is renewed. So the invalidation waits for the lease that was held at
//     its start (C2, F5), and that renewal carries it (C5).
//   - The invalidation cannot end until all are registered (C2).

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
)

// defaultScanStep takes some milliseconds.
const defaultScanStep = 1 << 15

// cacherScans bounds how many cachers are registered in one step.
type cacherScans struct {
	step    int
	running []*invalidation // that have a scan, oldest first

	registered int // in this turn, by invalidations as they began
}

// takeAtOnce reports whether an invalidation may register so many cachers as it begins, and if so counts them.
// Many names can change together, so the step is for all the invalidations of a turn.
// Small ones have some room beyond it, so that they seldom wait for the large.
func (s *cacherScans) takeAtOnce(cachers int) bool {
	room := s.step
	if cachers <= min(minShare, s.step) {
		room += defaultScanStep
	}
	if s.registered+cachers > room {
		return false
	}
	s.registered += cachers
	return true
}

// remove keeps the next session in this one's slot from being taken for it.
func (s *cacherScans) remove(ended *state.Session) {
	for _, inv := range s.running {
		inv.scan.left.Take(ended)
	}
}

// A cacherScan is the cachers that an invalidation has yet to register.
type cacherScan struct {
	left      *state.CacherScan
	expiredBy clock.Instant
	most      int // a bound on the invalidation's cachers
}

// startScan is start for up to so many cachers, who are too many to take at once.
func (iv *invalidator) startScan(now clock.Instant, name string, expiredBy clock.Instant, most int) *invalidation {
	inv := iv.newInvalidation(now, iv.newMessage(name), nil)
	inv.scan = &cacherScan{iv.state.Interests.ScanCachers(name), expiredBy, most} // mutant:F5-startScan
	iv.scans.running = append(iv.scans.running, inv)
	allowance := max(iv.scans.step-iv.scans.registered, 0)
	iv.scans.registered += allowance
	iv.registerSome(now, inv, &allowance)
	return inv
}

func (iv *invalidator) registerSome(now clock.Instant, inv *invalidation, allowance *int) {
	if *allowance > 0 { // not before, or many invalidations that began together would all allocate at once
		inv.cachers = slices.Grow(inv.cachers, max(inv.scan.most-len(inv.cachers), 0))
	}
	for sess := range inv.scan.left.Next(allowance) {
		iv.register(now, inv, sess)
	}
}

func (iv *invalidator) register(now clock.Instant, inv *invalidation, sess *state.Session) {
	c, ok := iv.waitFor(now, inv.message, sess, inv.scan.expiredBy)
	if !ok {
		return
	}
	lease := iv.sessions.of(sess)
	i := len(lease.pendingAcks)
	if i > 0 && lease.pendingAcks[i-1].compare(inv.message.Id) > 0 { // later invalidations have got there first
		i, _ = slices.BinarySearchFunc(lease.pendingAcks, inv.message.Id, pendingAck.compare)
	}
	lease.pendingAcks = slices.Insert(lease.pendingAcks, i, pendingAck{inv, len(inv.cachers)})
	inv.cachers = append(inv.cachers, c)
	iv.stats.CachersInvalidated++
}

// registerEarly gives a session all its pendingAcks, ahead of the scans. It must come before a renewal (C5).
func (iv *invalidator) registerEarly(now clock.Instant, sess *state.Session) {
	for _, inv := range iv.scans.running {
		if inv.scan.left.Take(sess) {
			iv.register(now, inv, sess)
		}
	}
}

// continueScans registers one step's cachers, among all invalidations.
func (iv *invalidator) continueScans(now clock.Instant) {
	allowance := iv.scans.step
	for _, inv := range iv.scans.running {
		iv.registerSome(now, inv, &allowance)
		if !inv.scan.left.Done() { // mutant:C2-continueScans
			continue
		}
		inv.scan = nil
		if inv.open() {
			iv.startFanout(now, inv)
		} else {
			iv.unblock(inv)
		}
	}
	iv.scans.running = slices.DeleteFunc(iv.scans.running, func(inv *invalidation) bool { return inv.scan == nil })
}

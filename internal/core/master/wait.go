package master

// A new master assumes that every cache lease has just been renewed (F1). So a
// change that had waited nearly a lease for a silent cacher would wait another.
//
// But once an invalidation has begun, no renewal prolongs a copy of its name (C5), and no new copy is made until
// a change to the name is applied (C3). So a master says in the log which invalidations are keeping changes waiting,
// and the state keeps each with the cell's age at which every copy will have gone, until a change to the name follows.
// Every later master keeps that true, by giving the name a pending write before it answers anything, and waits only
// for what is left (F5). If the change does not come again, it withdraws the wait before it lets the name into caches.
// Below state.HorizonVersion the state keeps no waits, and each master begins them again.
// journal/lapse.md has the argument in full.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// An invalidation is declared once it has lasted this part of the cache lease.
const declareAfter = 32

// A longWait is what is declared of an invalidation.
type longWait struct {
	name string
	left time.Duration // until all copies will have expired; zero for a whole cache lease; or pb.WaitWithdrawn
}

// A WaitHistory is what a replica has learned from the log that shortens a new master's waits, and is
// no part of the replicated state. The zero WaitHistory knows nothing, which is always safe.
type WaitHistory struct {
	index, epoch uint64 // of the last entry

	// The last roster of that epoch, and of the one before it in the log, or nil (F6).
	roster, previousRoster *pb.ProxyRoster

	// restoredBy is when it first applied an entry of a restored cell that was still waiting (R1), or zero.
	restoredBy clock.Instant
}

// Observe takes each entry, once it is applied to the state. The batch is nil if it has none.
func (w *WaitHistory) Observe(now clock.Instant, index, term uint64, b *pb.Batch, st *state.State) {
	if index != w.index+1 {
		*w = WaitHistory{} // a snapshot may have had a later roster
	}
	if epoch := st.Epoch(term); epoch != w.epoch {
		w.epoch = epoch
		w.previousRoster = w.roster
		w.roster = nil // mutant:F6-Observe
	}
	if b.GetRoster() != nil && b.Epoch == w.epoch {
		w.roster = b.Roster
	}
	if w.restoredBy == 0 && st.LocksBlocked() { // mutant:R1-Observe
		w.restoredBy = now // mutant:R1-Observe-2
	}
	w.index = index
}

// takeRoster returns the last master's roster, which only one successor may use.
func (w *WaitHistory) takeRoster() *pb.ProxyRoster {
	roster := w.previousRoster
	w.previousRoster = nil
	return roster
}

// inherit takes over the waits of earlier masters.
// Each name stays out of caches until its change has come again, or it is found to be quiet.
func (iv *invalidator) inherit(now clock.Instant, waits []state.Wait) {
	for _, wait := range waits {
		w := iv.pendingWrite(wait.Name)
		w.inherited = true
		w.history.changedAt = now
		if state.IsRevocation(wait.Name) {
			iv.inheritedRevocations++
		}
		until := max(wait.Until, now)
		w.invalidation = iv.start(now, wait.Name, until)
		if w.invalidation != nil {
			w.invalidation.inheritedUntil = until
			w.invalidation.inheritedFor = iv.lengthSoFar(now, wait)
			w.invalidation.declared = true
		}
		iv.keepHistory(now, w)
	}
}

// lengthSoFar works out how long a wait has lasted from its end, which is a cache lease after it was first declared.
func (iv *invalidator) lengthSoFar(now clock.Instant, wait state.Wait) time.Duration {
	lease := time.Duration(iv.state.Leases().GetCache())
	return max(lease+lease/declareAfter-wait.Until.Sub(now), 0)
}

// restOf returns what is left of a wait, as it is declared: zero would mean a whole cache lease.
func restOf(now, until clock.Instant) time.Duration { return max(until.Sub(now), 1) }

// withdrawWait has the log told that an inherited name, whose change has not come again, is about to be let into caches.
func (iv *invalidator) withdrawWait(w *pendingWrite) {
	if !w.inherited || w.isWithdrawn {
		return
	}
	w.isWithdrawn = true
	if w.invalidation != nil {
		w.invalidation.declared = false // the change may yet come
	}
	iv.ready.longWaits = append(iv.ready.longWaits, longWait{w.name, pb.WaitWithdrawn})
}

// declareWait has the log told of an invalidation that has grown old or was inherited, if only the log can end its pending write.
func (iv *invalidator) declareWait(now clock.Instant, inv *invalidation) {
	if inv.declared || len(inv.blocked) == 0 { // mutant:F5-declareWait-2
		return
	}
	wait := longWait{name: inv.Message.Name}
	if inv.inheritedUntil != 0 {
		wait.left = restOf(now, inv.inheritedUntil) // mutant:F5-declareWait
	} else if now < iv.declaredFrom(inv) {
		return
	}
	inv.declared = true
	iv.ready.longWaits = append(iv.ready.longWaits, wait)
}

// declaredFrom returns when an invalidation of this master's will have grown old.
func (iv *invalidator) declaredFrom(inv *invalidation) clock.Instant {
	return inv.began.Add(time.Duration(iv.sessions.Lengths().Cache) / declareAfter)
}

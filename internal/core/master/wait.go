package master

// A new master assumes that every cache lease has just been renewed (F1). So a
// change that had waited nearly a lease for a silent cacher would wait another.
//
// But once an invalidation has begun, no renewal prolongs a copy of its name (C5), and no
// new copy is made until a change to the name is applied (C3). So a master says in
// the log which invalidations are keeping changes waiting, and each replica notes when it
// heard. Unless a change to the name follows in the log, every copy is gone a
// cache lease after that. The next master keeps it so, by giving the name a pending write
// before it answers anything, and waits only for the rest of that lease (F5).
// It declares that rest in its first entry, so that the wait goes on through any number of masters, however brief.
// If the change does not come again, it withdraws the wait in the log before it lets the name into caches.
// journal/lapse.md has the argument in full.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// An invalidation is declared once it has lasted this part of the cache lease.
	declareAfter = 32

	maxWaits = 4096 // past it, a change may wait twice
)

// withdrawn, in place of what is left of a wait, says that the name may be cached again.
const withdrawn time.Duration = -1

// A redeclaration is what the log says, in this epoch, of a wait that was inherited.
type redeclaration int

const (
	notInLog redeclaration = iota
	inLog                  // or on its way there
	beingWithdrawn
)

// A longWait is what is declared of an invalidation.
type longWait struct {
	name string
	left time.Duration // until all copies will have expired; zero for a whole cache lease; or withdrawn
}

// A WaitHistory is what a replica has learned from the log of changes that wait for
// cachers, and of a restore's waits. It has times in it, and so is no part of
// the replicated state. The zero WaitHistory knows of none, which is always safe.
type WaitHistory struct {
	index, epoch uint64 // of the last entry

	// By name, when all copies will have gone: as declared in that epoch, and in the one before it in the log.
	current, previous map[string]clock.Instant

	// Likewise the last roster of each, or nil (F6).
	roster, previousRoster *pb.ProxyRoster

	// restoredBy is when it first applied an entry of a restored cell that was still waiting (R1), or zero.
	restoredBy clock.Instant
}

// Observe takes each entry, once it is applied to the state. The batch is nil if it has none.
func (w *WaitHistory) Observe(now clock.Instant, index, term uint64, b *pb.Batch, st *state.State) {
	if index != w.index+1 { // mutant:F5-Observe-4
		*w = WaitHistory{} // a snapshot may have had the changes
	}
	if epoch := st.Epoch(term); epoch != w.epoch {
		w.epoch, w.previous, w.current = epoch, w.current, map[string]clock.Instant{} // mutant:F5-Observe-5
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
	for i, name := range b.GetWaiting() {
		switch left := cmp.Or(leftOfWait(b, i), time.Duration(st.Leases().GetCache())); {
		case left == withdrawn: // mutant:F5-Observe-2
			delete(w.current, name)
		case b.Epoch == w.epoch && len(w.current) < maxWaits:
			w.current[name] = now.Add(left) // mutant:F5-Observe
		}
	}
	for _, c := range b.GetCommands() {
		for _, name := range c.Invalidated { // mutant:F5-Observe-3
			delete(w.current, name)
		}
	}
}

// leftOfWait returns longWait.left for one of the waits in a batch.
func leftOfWait(b *pb.Batch, i int) time.Duration {
	if i >= len(b.WaitingLeft) {
		return 0
	}
	return max(time.Duration(b.WaitingLeft[i]), withdrawn)
}

// takePrevious returns the waits that the last master declared, which only one successor may use.
func (w *WaitHistory) takePrevious() map[string]clock.Instant {
	waits := w.previous
	w.previous = nil
	return waits
}

// takeRoster does the same for its roster.
func (w *WaitHistory) takeRoster() *pb.ProxyRoster {
	roster := w.previousRoster
	w.previousRoster = nil
	return roster
}

// inherit takes over the last master's waits: by name, when all copies will have expired.
// Each name stays out of caches until its change has come again, or it is found to be quiet.
// The caller must log the waits that it returns before any change.
func (iv *invalidator) inherit(now clock.Instant, waits map[string]clock.Instant) (declare []longWait) {
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		w := iv.pendingWrite(name)
		w.inherited, w.history.changedAt = true, now
		if state.IsRevocation(name) {
			iv.inheritedRevocations++
		}
		w.invalidation = iv.start(now, name, waits[name])
		w.redeclared = inLog
		declare = append(declare, longWait{name, restOf(now, waits[name])}) // mutant:F5-inherit
		if w.invalidation != nil {
			w.invalidation.inheritedUntil = waits[name]
			w.invalidation.declared = true
		}
		iv.keepHistory(now, w)
	}
	return declare
}

// restOf returns what is left of a wait, as it is declared: zero would mean a whole cache lease.
func restOf(now, until clock.Instant) time.Duration { return max(until.Sub(now), 1) } // mutant:F5-restOf

// withdrawWait has the log told that an inherited name, whose change has not come again, is about to be let into caches.
func (iv *invalidator) withdrawWait(w *pendingWrite) {
	if w.redeclared != inLog {
		return
	}
	w.redeclared = beingWithdrawn
	if w.invalidation != nil {
		w.invalidation.declared = false // the change may yet come
	}
	iv.ready.longWaits = append(iv.ready.longWaits, longWait{w.name, withdrawn})
}

// noteWithdrawals takes each of this master's batches once it is applied.
func (iv *invalidator) noteWithdrawals(b *pb.Batch) {
	for i, name := range b.Waiting {
		if leftOfWait(b, i) == withdrawn {
			iv.pending.Get(name).redeclared = notInLog
		}
	}
}

// declareWait has the log told of an invalidation that has grown old or was inherited, if only the log can end its pending write.
func (iv *invalidator) declareWait(now clock.Instant, inv *invalidation) {
	if inv.declared || len(inv.blocked) == 0 { // mutant:F5-declareWait-2
		return
	}
	wait := longWait{name: inv.Message.Name}
	if inv.inheritedUntil != 0 {
		wait.left = restOf(now, inv.inheritedUntil) // mutant:F5-declareWait
	} else if now.Sub(inv.began) < time.Duration(iv.sessions.Lengths().Cache)/declareAfter {
		return
	}
	inv.declared = true
	iv.ready.longWaits = append(iv.ready.longWaits, wait)
}

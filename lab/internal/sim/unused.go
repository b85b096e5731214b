package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// An Open that is sent twice leaves a session that no client knows of. The master must keep it as long as any
// other (P6), and with the shipped leases that can be longer than recoveryLimit. Such a session has a limit
// of its own. Everything else is held to recoveryLimit.

// unusedSessions has, by token, the time by which each of those must have expired.
type unusedSessions map[uint64]time.Duration

// findUnused is called as the calm begins. It allows a grace period only after a change of master (F2).
// Only a sick master hands over in these seeds, and its successor may have to count that as an election.
func (w *world) findUnused() unusedSessions {
	if !w.settings.liveness {
		return nil
	}
	l, t, unused := w.ledger, w.settings.timing, unusedSessions{}
	o := l.offices[len(l.offices)-1]
	for token, id := range l.model.sessions {
		kept := cmp.Or(l.ownLeases[token], t.session)
		if id <= o.inherited || o.handedOver {
			kept += t.grace
		}
		if l.owners[token] == nil && kept > recoveryLimit {
			unused[token] = w.now + clock.PlusDrift(kept)
		}
	}
	return unused
}

// open counts those that have yet to expire.
func (u unusedSessions) open(l *ledger) (n int) {
	for token := range u {
		if l.model.isOpen(token) {
			n++
		}
	}
	return n
}

// awaitUnused waits until they have all expired.
func (w *world) awaitUnused() {
	for ; w.unused.open(w.ledger) > 0; w.pass(recoveryPoll) {
		for _, token := range slices.Sorted(maps.Keys(w.unused)) {
			if w.ledger.model.isOpen(token) && w.now > w.unused[token] {
				w.fail("recovery", "session %d, which nobody uses, has outlasted its lease and any grace period", w.ledger.model.sessions[token])
			}
		}
	}
}

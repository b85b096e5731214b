package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// An Open that is sent twice leaves a session that no client knows of. The master must keep it as long as any
// other (P6), and with the shipped leases that can reach past the end of recoveryLimit. Only then does the
// session have a limit of its own. Everything else is held to recoveryLimit.

// expiryMargin is how long a master may take to find that a session is due, and to commit its end.
const expiryMargin = time.Second

// unusedSessions has, by token, the time by which each of those must have expired.
type unusedSessions map[uint64]time.Duration

// proxySilence is the longest that a master with the shipped leases lets a proxy go without answering a heartbeat.
const proxySilence = 1500 * ms

// An openHistory knows through which proxies each session was asked for, and when the master could not reach them.
type openHistory struct {
	senders map[uint64][]uint64      // the ids of the proxies that have sent an Open, by its nonce
	openers map[uint64][]uint64      // those that had when a session was opened, by its token
	proxies map[uint64]*proxyHistory // by id
}

type proxyHistory struct {
	epoch    uint64             // of the master that it last answered
	heardAt  time.Duration      // and when
	silences [][2]time.Duration // the start and end of each that was too long, or that ended with its first answer to a master
}

// observe takes a batch that the master has been given.
func (h *openHistory) observe(at time.Duration, proxy uint64, up *pb.Uplink) {
	p := cmp.Or(h.proxies[proxy], &proxyHistory{})
	h.proxies[proxy] = p
	for _, call := range up.Calls {
		if open := call.Request.GetOpen(); open != nil {
			h.senders[open.Nonce] = append(h.senders[open.Nonce], proxy)
		}
	}
	if !up.Echo {
		return
	}
	if p.epoch != up.Epoch || at-p.heardAt > clock.LessDrift(proxySilence) {
		p.silences = append(p.silences, [2]time.Duration{p.heardAt, at})
	}
	p.epoch, p.heardAt = up.Epoch, at
}

// opened notes a new session. A proxy that sends the same Open later opens another, and has no part in this one.
func (h *openHistory) opened(token, nonce uint64) { h.openers[token] = slices.Clone(h.senders[nonce]) }

// lostProxy reports whether a proxy that sent the session's Open was out of reach at some time from its opening to the end of its lease.
func (h *openHistory) lostProxy(token uint64, openedAt, leaseEnd, now time.Duration) bool {
	overlaps := func(silence [2]time.Duration) bool { return silence[0] < leaseEnd && silence[1] > openedAt }
	return slices.ContainsFunc(h.openers[token], func(id uint64) bool {
		p := h.proxies[id]
		return slices.ContainsFunc(p.silences, overlaps) || now-p.heardAt > clock.LessDrift(proxySilence) && p.heardAt < leaseEnd
	})
}

// findUnused is called as the calm begins. It counts from a session's opening, or from when the master took over.
// It allows a grace period only after a change of master (F2), or if, before the
// lease had ended, the master lost touch with the proxy through which the session was opened (P6).
// Only a sick master hands over in these seeds, and its successor may have to count that as an election.
func (rc *recoveryCheck) findUnused() unusedSessions {
	if !rc.world.settings.liveness || len(rc.world.zkClients) > 0 {
		return nil
	}
	l, t, unused := rc.world.ledger, rc.world.settings.timing, unusedSessions{}
	o := l.masterTerms[len(l.masterTerms)-1]
	for token, id := range l.model.sessions {
		kept := cmp.Or(l.ownLeases[token], t.session)
		leaseEnd := l.openedAt[token] + clock.PlusDrift(kept)
		if id <= o.inherited || o.handedOver || l.opens.lostProxy(token, l.openedAt[token], leaseEnd, rc.now) {
			kept += t.grace
		}
		due := max(l.openedAt[token], o.from) + clock.PlusDrift(kept) + expiryMargin
		if l.owners[token] == nil && due > rc.now+recoveryLimit {
			unused[token] = due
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
func (rc *recoveryCheck) awaitUnused() {
	for ; rc.unused.open(rc.world.ledger) > 0; rc.pass(recoveryPoll) {
		for _, token := range slices.Sorted(maps.Keys(rc.unused)) {
			if rc.world.ledger.model.isOpen(token) && rc.now > rc.unused[token] {
				rc.fail("recovery", "session %d, which nobody uses, has outlasted its lease and any grace period", rc.world.ledger.model.sessions[token])
			}
		}
	}
}

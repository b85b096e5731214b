package master

// Overload is met in three steps, each of which keeps the next one's queue
// short. A session has only so much in the log at once (here). Proxies get no
// more credit while entries wait for the log (link.go). And a proxy whose own
// queue then stands still sheds what it could not pass on in time (relay).

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// Clients' changes are refused while this much is accepted and not applied.
	maxChanges     = 1 << 16
	maxChangeBytes = 64 << 20
	// changeOverhead charges each change its share of the bound, however small it is.
	changeOverhead = maxChangeBytes / maxChanges
	// The last of that room is for sessions that have none of it.
	reservedBytes = maxChangeBytes / 4

	// shareBytes is how much of one session's the others can find ahead of them
	// in the log, at most one change over.
	shareBytes = 64 << 10
	// A session that fills its share then rests, for this many times as long as
	// the log took, if others who did not fill theirs have lately had changes.
	restFactor = 4
	maxRest    = 50 * time.Millisecond
	lately     = 100 * time.Millisecond
)

// shares are the sessions' parts of the changes that are on their way.
type shares struct {
	bySession   map[uint64]*share
	resting     []*share
	modestUntil clock.Instant
}

type share struct {
	session   uint64
	accepted  int           // bytes
	logged    int           // of those, in proposals
	waiting   []*change     // ready for the log, but for that
	filledAt  clock.Instant // if logged has reached shareBytes; no more is added until it is 0
	restUntil clock.Instant // zero unless it is resting
}

// charge takes room for a client's change, if there is any.
func (m *Master) charge(ch *change) bool {
	size, token := max(ch.command.SizeVT(), changeOverhead), ch.command.Session
	sh, room := m.shares.bySession[token], maxChangeBytes-m.changeBytes
	if sh != nil {
		room -= reservedBytes
	}
	if size > room {
		return false
	}
	if ch.charge, m.changeBytes = size, m.changeBytes+size; token == 0 {
		return true // it opens a session
	}
	if sh == nil {
		sh = &share{session: token}
		m.shares.bySession[token] = sh
	}
	ch.share, sh.accepted = sh, sh.accepted+size
	return true
}

func (m *Master) refund(ch *change) {
	if m.changeBytes -= ch.charge; ch.share == nil {
		return
	}
	ch.share.accepted -= ch.charge
	m.pruneShare(ch.share)
}

func (m *Master) pruneShare(sh *share) {
	if sh.accepted == 0 && sh.restUntil == 0 {
		delete(m.shares.bySession, sh.session)
	}
}

// enqueue takes a change that waits for no cacher.
func (m *Master) enqueue(ch *change) {
	ch.enqueued = m.now
	m.log.blocked--
	if ch.share == nil {
		m.include(ch)
		return
	}
	ch.share.waiting = append(ch.share.waiting, ch)
	m.admit(ch.share)
}

// dequeue notes that a change has been through the log.
func (m *Master) dequeue(ch *change) {
	sh := ch.share
	if sh == nil {
		return
	}
	if sh.logged -= ch.charge; sh.filledAt == 0 {
		m.shares.modestUntil = m.now.Add(lately)
	} else if sh.logged == 0 {
		if m.now < m.shares.modestUntil {
			sh.restUntil = m.now.Add(min(restFactor*m.now.Sub(sh.filledAt), maxRest))
			m.shares.resting = append(m.shares.resting, sh)
		}
		sh.filledAt = 0
		m.admit(sh)
	}
}

func (m *Master) admit(sh *share) {
	for len(sh.waiting) > 0 && sh.filledAt == 0 && sh.restUntil == 0 {
		ch := sh.waiting[0]
		sh.waiting[0], sh.waiting = nil, sh.waiting[1:]
		if sh.logged += ch.charge; sh.logged >= shareBytes {
			sh.filledAt = m.now
		}
		m.include(ch)
	}
}

func (m *Master) endRests() {
	m.shares.resting = slices.DeleteFunc(m.shares.resting, func(sh *share) bool {
		if m.now < sh.restUntil {
			return false
		}
		sh.restUntil = 0
		m.admit(sh)
		m.pruneShare(sh)
		return true
	})
}

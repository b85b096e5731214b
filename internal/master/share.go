package master

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A session has only so much in the log at once, so that one client's flood
// does not stand in front of all the others. The rest of its changes wait here,
// after their invalidations: one that a silent cacher holds up takes none of the share.

const (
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
	bySession   map[uint64]*sessionShare
	resting     []*sessionShare
	modestUntil clock.Instant
}

type sessionShare struct {
	session   uint64
	accepted  int           // bytes
	logged    int           // of those, in proposals
	waiting   []*change     // ready for the log, but for that
	filledAt  clock.Instant // if logged has reached shareBytes; no more is added until it is 0
	restUntil clock.Instant // zero unless it is resting
}

func (s *shares) charge(session uint64, size int) *sessionShare {
	sh := s.bySession[session]
	if sh == nil {
		sh = &sessionShare{session: session}
		s.bySession[session] = sh
	}
	sh.accepted += size
	return sh
}

func (s *shares) refund(sh *sessionShare, size int) {
	sh.accepted -= size
	s.prune(sh)
}

func (s *shares) prune(sh *sessionShare) {
	if sh.accepted == 0 && sh.restUntil == 0 {
		delete(s.bySession, sh.session)
	}
}

// next returns the oldest waiting change if it may enter the log now, or else nil.
func (sh *sessionShare) next(now clock.Instant) *change {
	if len(sh.waiting) == 0 || sh.filledAt != 0 || sh.restUntil != 0 {
		return nil
	}
	ch := sh.waiting[0]
	sh.waiting[0], sh.waiting = nil, sh.waiting[1:]
	if sh.logged += ch.size; sh.logged >= shareBytes {
		sh.filledAt = now
	}
	return ch
}

// applied notes that so much of a share has been through the log.
func (s *shares) applied(now clock.Instant, sh *sessionShare, size int) {
	sh.logged -= size
	switch {
	case sh.filledAt == 0:
		s.modestUntil = now.Add(lately)
	case sh.logged == 0:
		if now < s.modestUntil {
			sh.restUntil = now.Add(min(restFactor*now.Sub(sh.filledAt), maxRest))
			s.resting = append(s.resting, sh)
		}
		sh.filledAt = 0
	}
}

// endRests returns the shares whose rest is over.
func (s *shares) endRests(now clock.Instant) (rested []*sessionShare) {
	s.resting = slices.DeleteFunc(s.resting, func(sh *sessionShare) bool {
		if now < sh.restUntil {
			return false
		}
		sh.restUntil, rested = 0, append(rested, sh)
		s.prune(sh)
		return true
	})
	return rested
}

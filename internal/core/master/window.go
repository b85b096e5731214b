package master

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A session has only so much in the log at once, so that one client's flood
// does not stand in front of all the others. The rest of its changes wait here,
// after their invalidations: one that a silent cacher holds up takes none of the window.

const (
	// windowBytes is how much of one session's the others can find ahead of them
	// in the log, at most one change over.
	windowBytes = 64 << 10
	// A session that fills its window then pauses, for this many times as long as
	// the log took, if others who did not fill theirs have had changes within unfilledFor.
	windowPauseFactor = 4
	maxWindowPause    = 50 * time.Millisecond
	unfilledFor       = 100 * time.Millisecond
)

// sessionWindows has a window for each session with changes on their way.
type sessionWindows struct {
	bySession     map[uint64]*sessionWindow
	paused        []*sessionWindow
	unfilledUntil clock.Instant // until then, a session that did not fill its window counts as having changes
}

// A sessionWindow bounds how much one session has in the log.
type sessionWindow struct {
	session    uint64
	accepted   int           // bytes
	logged     int           // of those, in proposals
	waiting    []*change     // ready for the log, but for that
	filledAt   clock.Instant // if logged has reached windowBytes; no more is added until it is 0
	pauseUntil clock.Instant // zero unless it is paused
}

func (s *sessionWindows) charge(session uint64, size int) *sessionWindow {
	w := s.bySession[session]
	if w == nil {
		w = &sessionWindow{session: session}
		s.bySession[session] = w
	}
	w.accepted += size
	return w
}

func (s *sessionWindows) refund(w *sessionWindow, size int) {
	w.accepted -= size
	s.prune(w)
}

func (s *sessionWindows) prune(w *sessionWindow) {
	if w.accepted == 0 && w.pauseUntil == 0 {
		delete(s.bySession, w.session)
	}
}

// next returns the oldest waiting change if it may enter the log now, or else nil.
func (w *sessionWindow) next(now clock.Instant) *change {
	if len(w.waiting) == 0 || w.filledAt != 0 || w.pauseUntil != 0 {
		return nil
	}
	ch := w.waiting[0]
	w.waiting[0], w.waiting = nil, w.waiting[1:]
	w.logged += ch.size
	if w.logged >= windowBytes {
		w.filledAt = now
	}
	return ch
}

// applied notes that so much of a window has been through the log.
func (s *sessionWindows) applied(now clock.Instant, w *sessionWindow, size int) {
	w.logged -= size
	switch {
	case w.filledAt == 0:
		s.unfilledUntil = now.Add(unfilledFor)
	case w.logged == 0:
		if now < s.unfilledUntil {
			w.pauseUntil = now.Add(min(windowPauseFactor*now.Sub(w.filledAt), maxWindowPause))
			s.paused = append(s.paused, w)
		}
		w.filledAt = 0
	}
}

// endPauses returns the windows whose pause is over.
func (s *sessionWindows) endPauses(now clock.Instant) (resumed []*sessionWindow) {
	s.paused = slices.DeleteFunc(s.paused, func(w *sessionWindow) bool {
		if now < w.pauseUntil {
			return false
		}
		w.pauseUntil, resumed = 0, append(resumed, w)
		s.prune(w)
		return true
	})
	return resumed
}

package master

import "github.com/tallowmere/bastion/internal/clock"

// The scheduler decides when a change that waits for no cacher may enter the log, so that
// no flood stands in front of everybody else. A change passes its session's window
// (window.go), and then its principal's queue in the throttle (throttle.go).
//
// Each method returns the changes that may enter the log now, in order. That
// slice is good until the next call.
type scheduler struct {
	windows  sessionWindows
	throttle throttle
	ready    []*change
}

func newScheduler() *scheduler {
	return &scheduler{
		windows:  sessionWindows{bySession: map[uint64]*sessionWindow{}},
		throttle: throttle{byName: map[string]*principalQueue{}},
	}
}

// track notes a session's change as soon as it is admitted. Call untrack when it is finished.
func (s *scheduler) track(ch *change) { ch.window = s.windows.charge(ch.command.Session, ch.size) }

// untrack takes any change, tracked or not.
func (s *scheduler) untrack(ch *change) {
	if ch.window != nil {
		s.windows.refund(ch.window, ch.size)
	}
}

// hasChanges reports whether a session has changes on their way, or is pausing after some.
func (s *scheduler) hasChanges(session uint64) bool { return s.windows.bySession[session] != nil }

// add takes a change that is ready for the log. The master's own never wait.
func (s *scheduler) add(now clock.Instant, ch *change) []*change {
	s.reset()
	switch {
	case ch.window != nil:
		ch.window.waiting = append(ch.window.waiting, ch)
		s.drain(now, ch.window)
	case ch.command.Open == nil || s.throttle.add(now, ch):
		s.ready = append(s.ready, ch)
	}
	return s.ready
}

// release ends the pauses that are over.
func (s *scheduler) release(now clock.Instant) []*change {
	s.reset()
	for _, w := range s.windows.endPauses(now) {
		s.drain(now, w)
	}
	s.ready = s.throttle.release(now, s.ready)
	return s.ready
}

// applied notes that a change has been through the log.
func (s *scheduler) applied(now clock.Instant, ch *change) []*change {
	s.reset()
	s.throttle.applied(now, ch)
	if ch.window != nil {
		s.windows.applied(now, ch.window, ch.size)
		s.drain(now, ch.window)
	}
	return s.ready
}

// drain passes to the throttle the changes for which a window has room.
func (s *scheduler) drain(now clock.Instant, w *sessionWindow) {
	for ch := w.next(now); ch != nil; ch = w.next(now) {
		if s.throttle.add(now, ch) {
			s.ready = append(s.ready, ch)
		}
	}
}

func (s *scheduler) reset() {
	clear(s.ready)
	s.ready = s.ready[:0]
}

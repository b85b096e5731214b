package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The master's clock stops for longer than the lease, and the only proxy that could show that has long been silent.
func TestKnownIssueStopOfTheClockThatNobodyHasShownEarnsNoGracePeriod(t *testing.T) {
	s, p := newSweeper(), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	p.answer(s)
	s.run(2900 * time.Millisecond)
	p.ahead += 4 * time.Second
	s.run(600 * time.Millisecond)
	p.answer(s)
	knownbug.Expect(t, func() error {
		if s.expired[sess.Token] {
			return errors.New("the session ended within its grace period")
		}
		return nil
	})
}

// With a shortest lease of 0.6 s, a proxy's answers may be only 0.3 s apart, whatever lease the session has.
func TestKnownIssueHandoverThatOutlastsHalfTheShortestLeaseEarnsAGracePeriod(t *testing.T) {
	s, p := newSweeper(), &remoteProxy{id: 1, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	p.answer(s)
	note := s.HandOver(s.now)
	s.pause(310 * time.Millisecond)
	s.Table = NewTable(s.now, s.state, s.configured, Bounds{Min: 600 * time.Millisecond}, note)
	p.answer(s)
	s.run(4 * time.Second)
	knownbug.Expect(t, func() error {
		if !s.expired[sess.Token] {
			return errors.New("a dead client's session has a grace period")
		}
		return nil
	})
}

// The lease stands still for the pause, and the session is then kept for as long again, in case its KeepAlive is in a queue.
func TestKnownIssuePauseIsCountedTwiceForADeadSessionWithNoGrace(t *testing.T) {
	s := newSweeper()
	sess := s.open(6*time.Second, NoGrace)
	s.pause(6 * time.Second)
	s.run(8 * time.Second)
	knownbug.Expect(t, func() error {
		if !s.expired[sess.Token] {
			return errors.New("a lease of 6 s has outlasted 8 s of listening")
		}
		return nil
	})
}

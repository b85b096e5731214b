package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The master's clock stops for longer than the lease, and the proxy that could show that has yet to answer.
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

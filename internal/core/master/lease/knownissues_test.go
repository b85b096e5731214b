package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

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

package session

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A release that arrived has spared the next holder the lock-delay, so its caller must not be told that it had no effect (P8).
func TestReleaseThatEndsWithItsSessionIsInDoubtIfItWasSent(t *testing.T) {
	for sends, inDoubt := range []bool{false, true} {
		var table callTable
		var result error
		release := &Call{request: &pb.Request{Change: &pb.Change{Release: 1}}, done: func(_ *pb.Reply, err error) { result = err }}
		release.sends, release.phase = sends, inFlight
		table.cancel(release, ErrExpired)
		if !errors.Is(result, ErrExpired) || errors.Is(result, ErrUnknownOutcome) != inDoubt {
			t.Errorf("after %d sends: %v", sends, result)
		}
	}
}

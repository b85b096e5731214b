package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Links that flap make clients ping, so their proxy says that it is busy. They also make renewals slow. The client allows for both.
func TestKnownIssueIdleClientIsSlowToLeaveAProxyThatFlappedAndThenVanished(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	var keepAlive int64
	for keepAlive == 0 {
		now = s.Deadline()
		s.Tick(now)
		s.Flush(func(f *pb.ClientFrame, _ bool) { keepAlive = f.KeepAlive })
	}
	now = now.Add(800 * time.Millisecond)
	s.Tick(now)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Busy: true, Renewal: &pb.Renewal{KeepAlive: keepAlive, Leases: leases}})
	knownbug.Expect(t, func() error {
		if searched, left := silence(s, now); left > 5*time.Second && (searched == 0 || searched > 5*time.Second) {
			return fmt.Errorf("it searched after %v, and left after %v", searched, left)
		}
		return nil
	})
}

// Each frame that gets through starts the wait for a busy proxy again, though the call is still unanswered.
func TestKnownIssueCallerStaysWithAProxyWhoseLinkFlaps(t *testing.T) {
	const flapEvery = 1900 * time.Millisecond
	s, began := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.Receive(began, &pb.ServerFrame{Busy: true})
	s.Read(began, "/f", false, func(*Answer, error) {})
	knownbug.Expect(t, func() error {
		for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 10 * time.Millisecond {
			now := began.Add(elapsed)
			if s.Tick(now) || s.TakeSearch() != NoSearch {
				return nil
			}
			s.Flush(func(*pb.ClientFrame, bool) {})
			if elapsed > 0 && elapsed%flapEvery == 0 {
				s.Receive(now, &pb.ServerFrame{Pong: true, Busy: true})
			}
		}
		return errors.New("its call has waited for 5 s, and it has looked for no other server")
	})
}

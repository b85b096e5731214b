package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A replyAssembler limits the bytes of replies that are on their way on one connection, and puts together
// the frames that the limit cuts into fragments. See fragment.go.
//
// Renewals and invalidations are not limited, so they keep their order. They can overtake a
// reply, as they always could in the proxy's queue, and C4 keeps such a reply out of the cache.
type replyAssembler struct {
	fragmentSizer
	frame     []byte        // so far
	allowedAt clock.Instant // when the last allowance was sent; zero if there has been none
	usedUp    bool          // the proxy waits for the next
}

// allowanceIfDue returns the allowance to send now, or zero.
func (a *replyAssembler) allowanceIfDue(now clock.Instant, wanted bool) uint32 {
	first := wanted && a.allowedAt == 0
	if !first && !a.usedUp {
		return 0
	}
	a.allowedAt, a.usedUp = now, false
	return uint32(a.size)
}

// add takes a fragment. After the last it returns the frame, and until then nil.
func (a *replyAssembler) add(now clock.Instant, f *pb.ServerFrame, lease time.Duration) (*pb.ServerFrame, error) {
	if len(a.frame)+len(f.Fragment) > pb.MaxClientFrame {
		return nil, pb.Errorf(pb.Code_INVALID, "the fragments of a frame are over the limit")
	}
	continues := len(a.frame) > 0
	a.frame = append(a.frame, f.Fragment...)
	if f.LastFragment {
		whole, encoded := &pb.ServerFrame{}, a.frame
		a.frame = nil
		return whole, whole.UnmarshalVT(encoded)
	}
	a.usedUp = true
	switch took := now.Sub(a.allowedAt); {
	case continues:
		a.adjust(took, lease, true)
	case took < lease/fragmentDivisor/2: // a longer time shows nothing, since the proxy may have had nothing to send
		a.grow()
	}
	return nil, nil
}

// receiveFragment is Receive for a piece of a frame.
func (s *Session) receiveFragment(f *pb.ServerFrame) {
	whole, err := s.replies.add(s.lease.now, f, s.Granted())
	if err == nil && whole != nil && len(whole.Fragment) == 0 {
		s.Receive(s.lease.now, whole)
		return
	}
	s.monitor.received(s.lease.now, f, s.demand())
	if err != nil || whole != nil {
		s.monitor.garbled = true
	}
}

// sendAllowance comes before any request, lest the replies have no limit.
func (s *Session) sendAllowance() {
	if bytes := s.replies.allowanceIfDue(s.lease.now, s.wantsFragments()); bytes > 0 {
		s.frame().ReplyAllowance = bytes
	}
}

package session

// Whatever has been given to TCP holds up every KeepAlive behind it. On a slow link a large request can do
// so for longer than the lease, and sending it again would end in the same way (L5, P10). So a session can
// send its requests in fragments, one at a time, each of a size that the link carries in a small part of the lease.
// Replies hold up renewals in the same way, so it then also allows the proxy only so many bytes of them at a time.
//
// That costs a round trip for each fragment. So a session does it only if its lease is too short
// to learn by a failure, or once it has had to leave a connection that a frame was blocking.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	minFragment = 8 << 10 // requests that together are no larger go whole
	maxFragment = 1 << 20
	// fragmentDivisor gives the part of the lease by which a fragment may be slower than the quickest.
	fragmentDivisor = 12
)

// A fragmentSizer finds how many bytes one direction of a connection carries in a small part of the lease.
type fragmentSizer struct {
	size     int           // of the next fragment; zero if the server knows of none
	quickest time.Duration // that any has taken: about a round trip
}

// adjust sizes the next fragment by how long the last took. Only one of the full size shows that this may grow.
func (f *fragmentSizer) adjust(took, lease time.Duration, full bool) {
	if f.quickest == 0 || took < f.quickest {
		f.quickest = max(took, 1)
	}
	switch delay, allowed := took-f.quickest, lease/fragmentDivisor; {
	case delay > allowed:
		f.size = max(f.size/2, minFragment)
	case delay < allowed/2 && full:
		f.grow()
	}
}

func (f *fragmentSizer) grow() { f.size = min(2*f.size, maxFragment) }

// A fragmenter sends one frame at a time in fragments, on one connection.
type fragmenter struct {
	fragmentSizer
	rest   []byte        // of the frame
	sentAt clock.Instant // the fragment that has yet to be taken; zero if there is none
	full   bool          // it was of the full size
}

func (f *fragmenter) busy() bool { return f.sentAt != 0 || len(f.rest) > 0 }

// next returns the fragment to send now, or nil.
func (f *fragmenter) next(now clock.Instant) *pb.ClientFrame {
	if f.sentAt != 0 || len(f.rest) == 0 {
		return nil
	}
	n := min(f.size, len(f.rest))
	frame := &pb.ClientFrame{Fragment: f.rest[:n], LastFragment: n == len(f.rest)}
	f.rest, f.sentAt, f.full = f.rest[n:], now, n == f.size
	if frame.LastFragment {
		f.rest = nil
	}
	return frame
}

// taken notes that the server has the last fragment, and sizes the next by how long that took.
func (f *fragmenter) taken(now clock.Instant, lease time.Duration) {
	if f.sentAt == 0 {
		return
	}
	f.adjust(now.Sub(f.sentAt), lease, f.full)
	f.sentAt = 0
}

// AllowFragments says that the server of the present connection takes them, and sends them.
func (s *Session) AllowFragments() { s.fragments.size, s.replies.size = minFragment, minFragment }

func (s *Session) wantsFragments() bool {
	return s.monitor.leftBlocked || s.secret != 0 && s.Granted() < shortLease
}

// needsFragments reports whether the unsent calls must go through the fragmenter.
func (s *Session) needsFragments() bool {
	return s.fragments.busy() || s.fragments.size > 0 && s.wantsFragments() && s.calls.unsentBytes() > minFragment
}

// flushFragments is callTable.flush, but leaves unsent all the calls that must wait for the link.
func (s *Session) flushFragments(send func(f *pb.ClientFrame, urgent bool)) (replyDue bool) {
	if s.out != nil {
		send(s.out, true)
	}
	t := &s.calls
	t.unsent = slices.DeleteFunc(t.unsent, func(c *Call) bool { return c.phase != inFlight })
	if !s.fragments.busy() {
		replyDue = t.flushOneFrame(func(f *pb.ClientFrame, _ bool) { s.fragments.rest = pb.Encode(f) })
	}
	if f := s.fragments.next(s.lease.now); f != nil {
		send(f, false)
	}
	return replyDue
}

func (t *callTable) unsentBytes() (bytes int) {
	for _, c := range t.unsent {
		bytes += c.size
	}
	return bytes
}

// flushOneFrame is flush for as many of the unsent calls as share one frame.
func (t *callTable) flushOneFrame(send func(f *pb.ClientFrame, urgent bool)) (replyDue bool) {
	n := 0
	for size := 0; n < min(len(t.unsent), pb.MaxFrameRequests); n++ {
		size += t.unsent[n].size
		if n > 0 && size > frameBytes {
			break
		}
	}
	later := t.unsent[n:]
	t.unsent = t.unsent[:n]
	replyDue = t.flush(nil, send)
	t.unsent = later
	return replyDue
}

package session

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Each move starts the call again, so if every proxy's link is too narrow it would never end.
func TestACallLeavesACongestedProxyOnlyTwice(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	for range 2 {
		call := s.Read(now, "/f", false, func(*Answer, error) {})
		for _, want := range []Search{SearchMaster, SearchMaster, NoSearch} {
			s.Flush(func(*pb.ClientFrame, bool) {})
			s.Receive(now, &pb.ServerFrame{Pong: true, Congested: true})
			if got := s.TakeSearch(); got != want {
				t.Fatalf("after %d moves it asked for the search %d, want %d", call.moves, got, want)
			}
			s.Connected(now)
		}
		s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: call.request.Id, Answer: &pb.Answer{Version: 1}}}})
	}
}

// The proxy's own link to its clients is narrow, so it has no congestion to report. Large replies trickle in ahead of a small one.
func TestKnownIssueClientStaysWithAProxyWhoseRepliesTrickle(t *testing.T) {
	s, began := opened(30*time.Second, pb.DefaultCacheLease)
	s.Read(began, "/small", false, func(*Answer, error) {})
	knownbug.Expect(t, func() error {
		for now := began; now.Sub(began) < 5*time.Second; now = now.Add(50 * time.Millisecond) {
			if now >= s.Deadline() && s.Tick(now) || s.TakeSearch() != NoSearch {
				return nil
			}
			s.Flush(func(*pb.ClientFrame, bool) {})
			s.Receive(now, &pb.ServerFrame{Receiving: true})
		}
		return errors.New("a read has waited for 5 s, and the client has looked for no other server")
	})
}

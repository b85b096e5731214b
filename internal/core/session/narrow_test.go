package session

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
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

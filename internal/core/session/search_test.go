package session

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// searchesInAnOutage runs a session whose every proxy says that the cell is down. It returns when each kind of search began.
func searchesInAnOutage(s *Session, from clock.Instant, length time.Duration) map[Search][]time.Duration {
	began := map[Search][]time.Duration{}
	for now := from; now.Sub(from) < length; now = s.Deadline() {
		if s.Tick(now) {
			s.Connected(now)
		}
		pinged := false
		s.Flush(func(f *pb.ClientFrame, _ bool) { pinged = pinged || f.Ping })
		if pinged {
			s.Receive(now, &pb.ServerFrame{Pong: true, NoMaster: true, Outage: true, CutOff: true})
		}
		search := s.TakeSearch()
		began[search] = append(began[search], now.Sub(from))
	}
	return began
}

func TestAnIdleSessionSearchesLessInALongOutage(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	began := searchesInAnOutage(s, now, 50*time.Second)
	full, few := began[SearchReplicas], began[SearchFewReplicas]
	if len(full) == 0 || full[len(full)-1] > longOutage || len(few) < 7 {
		t.Fatalf("it tried all the replicas at %v, and a few at %v", full, few)
	}
	for i := 1; i < len(few); i++ {
		if gap := few[i] - few[i-1]; gap < 3*time.Second || gap >= 5*time.Second {
			t.Errorf("it searched at %v", few)
		}
	}
}

func TestASessionWithACallWaitingSearchesEverywhereInALongOutage(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.calls.submit(&Call{request: &pb.Request{Change: &pb.Change{Close: true}}, window: &s.calls.changes, done: func(*pb.Reply, error) {}})
	began := searchesInAnOutage(s, now, 50*time.Second)
	if len(began[SearchReplicas]) < 20 || len(began[SearchFewReplicas]) > 0 {
		t.Errorf("it tried all the replicas at %v, and a few at %v", began[SearchReplicas], began[SearchFewReplicas])
	}
}

func TestACallSearchesInTimeThoughItsProxyHasBeenBusy(t *testing.T) {
	s, began := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.Receive(began, &pb.ServerFrame{Pong: true, Busy: true})
	s.calls.submit(&Call{request: &pb.Request{Change: &pb.Change{Close: true}}, window: &s.calls.changes, done: func(*pb.Reply, error) {}})
	for now := began; now.Sub(began) <= 4200*time.Millisecond; now = s.Deadline() {
		s.Tick(now)
		s.Flush(func(*pb.ClientFrame, bool) {})
		if s.TakeSearch() == SearchAnyServer {
			return
		}
	}
	t.Error("it had not searched after 4.2 s")
}

package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAQueuedClientWaitsQuietlyUnlessItsProxyFails(t *testing.T) {
	queued := &pb.ServerFrame{Pong: true, Stay: true}
	for _, c := range []struct {
		pong        *pb.ServerFrame // nil if the proxy hangs
		least, most time.Duration   // that it stays
	}{
		{queued, time.Minute, 2 * time.Minute},
		{nil, pingStaying, 5 * time.Second},
		{&pb.ServerFrame{Pong: true, CutOff: true}, pingStaying, pingStaying},
		{&pb.ServerFrame{Pong: true, NoMaster: true}, pingStaying + maxRenewalTimeout/2, pingStaying + maxRenewalTimeout},
	} {
		const began = clock.Instant(time.Second)
		s := New(began, Config{Rand: rand.New(rand.NewPCG(1, 1))})
		s.Connected(began)
		s.Flush(func(*pb.ClientFrame, bool) {})
		s.Receive(began, queued)
		now, pings := s.Deadline(), 0
		for ; now.Sub(began) < time.Minute && !s.Tick(now) && s.TakeSearch() == NoSearch; now = s.Deadline() {
			hasPinged := false
			s.Flush(func(f *pb.ClientFrame, _ bool) { hasPinged = f.Ping })
			if hasPinged && c.pong != nil {
				pings++
				s.Receive(now, c.pong)
			}
		}
		if stayed := now.Sub(began); stayed < c.least || stayed > c.most || pings > 18 {
			t.Errorf("with the pong %v it stayed for %v, and pinged %d times", c.pong, stayed, pings)
		}
	}
}

func TestASessionThatIsToldToStaySitsOutAnOutage(t *testing.T) {
	now := clock.Instant(time.Second)
	s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}})
	s.Connected(now)
	s.Flush(func(*pb.ClientFrame, bool) {})
	leases := &pb.Leases{Cache: int64(2 * time.Second), Session: int64(12 * time.Second), Grace: int64(45 * time.Second)}
	if s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}}); s.Err(now) != nil {
		t.Fatal("it did not open")
	}
	for end := now.Add(30 * time.Second); now < end; {
		now = s.Deadline()
		if s.Tick(now) || s.TakeSearch() != NoSearch {
			t.Fatalf("it looked elsewhere with %v to go", end.Sub(now))
		}
		hasPinged := false
		if s.Flush(func(f *pb.ClientFrame, _ bool) { hasPinged = f.Ping }); hasPinged {
			s.Receive(now, &pb.ServerFrame{Pong: true, NoMaster: true, Outage: true, Stay: true})
		}
	}
}

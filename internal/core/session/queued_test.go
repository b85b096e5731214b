package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAQueuedClientWaitsQuietlyUnlessItsProxyFails(t *testing.T) {
	queued := &pb.ServerFrame{Pong: true, Queued: true}
	for _, c := range []struct {
		pong        *pb.ServerFrame // nil if the proxy hangs
		least, most time.Duration   // that it stays
	}{
		{queued, time.Minute, 2 * time.Minute},
		{nil, pingInQueue, 5 * time.Second},
		{&pb.ServerFrame{Pong: true, CutOff: true}, pingInQueue, pingInQueue},
		{&pb.ServerFrame{Pong: true, NoMaster: true}, pingInQueue + maxRenewalTimeout/2, pingInQueue + maxRenewalTimeout},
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
		if stayed := now.Sub(began); stayed < c.least || stayed > c.most || pings > 15 {
			t.Errorf("with the pong %v it stayed for %v, and pinged %d times", c.pong, stayed, pings)
		}
	}
}

package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// timeToLeaveANarrowLink has a real session make a call that crawls along its proxy's link, with all else
// stuck behind it. It returns how long the session takes to look for another proxy.
func timeToLeaveANarrowLink(proxy Registration) time.Duration {
	w := newWorld()
	w.relay.Register(proxy)
	s := session.New(w.now, session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}})
	s.Connected(w.now)
	s.Flush(func(*pb.ClientFrame, bool) {})
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(w.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 100, Leases: leases}}}})

	w.narrow = true
	write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, pb.MaxFile)}
	s.Change(w.now, &pb.Txn{Ops: []*pb.Op{write}}, func(*pb.Reply, error) {})
	return w.until(func() bool {
		left := w.now >= s.Deadline() && s.Tick(w.now)
		s.Flush(func(f *pb.ClientFrame, _ bool) { w.relay.FromClient(w.now, 1, f) })
		for _, f := range w.frames {
			s.Receive(w.now, f)
		}
		w.frames = nil
		return left || s.TakeSearch() > session.StopSearch
	})
}

func TestKnownIssueClientsAreSlowToLeaveAStandaloneProxyOnANarrowLink(t *testing.T) {
	const promised = 5 * time.Second // P10
	if took := timeToLeaveANarrowLink(Registration{}); took > promised {
		t.Fatalf("it took %v to leave even a replica's own proxy", took)
	}
	knownbug.Expect(t, func() error {
		if took := timeToLeaveANarrowLink(Registration{Addr: "proxy:1"}); took > promised {
			return fmt.Errorf("the client looked for another proxy only after %v", took)
		}
		return nil
	})
}

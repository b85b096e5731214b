package relay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// startCrawlingCall has a real session make a call that crawls along its proxy's link, with all else stuck behind it.
func (w *world) startCrawlingCall(size int) *session.Session {
	s := session.New(w.now, session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}})
	s.Connected(w.now)
	s.Flush(func(*pb.ClientFrame, bool) {})
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(w.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 100, Leases: leases}}}})

	w.narrow = true
	write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, size)}
	s.Change(w.now, &pb.Txn{Ops: []*pb.Op{write}}, func(*pb.Reply, error) {})
	return s
}

// drive exchanges a session's frames with the relay, and reports whether the session has left its connection.
func (w *world) drive(s *session.Session, id ClientID) bool {
	left := w.now >= s.Deadline() && s.Tick(w.now)
	s.Flush(func(f *pb.ClientFrame, _ bool) { w.relay.FromClient(w.now, id, f) })
	for _, f := range w.frames {
		s.Receive(w.now, f)
	}
	w.frames = nil
	return left
}

// timeToLeaveANarrowLink returns how long a session with a crawling call takes to look for another proxy.
func timeToLeaveANarrowLink(proxy Registration) time.Duration {
	w := newWorld()
	w.relay.Register(proxy)
	s := w.startCrawlingCall(pb.MaxFile)
	return w.until(func() bool { return w.drive(s, 1) || s.TakeSearch() > session.StopSearch })
}

func TestKnownIssueSlowCallIsSentAgainBehindItself(t *testing.T) {
	knownbug.Expect(t, func() error { return checkSlowCallIsSentOnce(100 << 10) })
}

// Its copy waits at the proxy, though the call ends no sooner for that.
func TestLargestCallIsNotSentAgainBehindItself(t *testing.T) {
	if err := checkSlowCallIsSentOnce(pb.MaxFile); err != nil {
		t.Error(err)
	}
}

// For 14 s the network holds back all that follows a call, so fragments do not help. There is no other proxy, so a search finds nothing.
func checkSlowCallIsSentOnce(size int) error {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	s, id, began := w.startCrawlingCall(size), ClientID(1), w.now
	for w.now.Sub(began) < 14*time.Second {
		w.run(time.Millisecond)
		if w.drive(s, id) {
			w.relay.Disconnect(id)
			id++
			w.relay.Connect(id, nil, 100)
			s.Connected(w.now)
		}
		if w.relay.uplink.priority.out.calls > 1 {
			return fmt.Errorf("after %v the call was on the link twice", w.now.Sub(began))
		}
	}
	return nil
}

func TestClientsLeaveAProxyOnANarrowLink(t *testing.T) {
	const promised = 5 * time.Second // P10
	for _, proxy := range []Registration{{}, {Addr: "proxy:1"}} {
		if took := timeToLeaveANarrowLink(proxy); took > promised {
			t.Errorf("listed as %q, it was left only after %v", proxy.Addr, took)
		}
	}
}

func TestAProxyIsCongestedOnlyWhileCallsWaitForItsLink(t *testing.T) {
	for _, request := range []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}, {Id: 1, Read: &pb.Read{Name: "/"}}} {
		for _, narrow := range []bool{false, true} {
			w := newWorld()
			w.relay.Register(Registration{Addr: "proxy:1"})
			w.narrow = narrow // or else the master is busy
			w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{request}})
			w.run(1900 * time.Millisecond)
			if w.relay.pong().Congested {
				t.Errorf("%v: one slow batch was enough", request)
			}
			w.run(200 * time.Millisecond)
			if w.relay.pong().Congested != narrow || w.relay.NoMaster() != narrow || w.hasSentClientsAway() {
				t.Errorf("%v, with narrow %v: it says %v, and has sent %v", request, narrow, w.relay.pong(), w.frames)
			}
			w.Receive(w.now, w.route("r1").active.id, &pb.Downlink{Epoch: 1, Taken: 1, Bulk: request.Read != nil})
			if w.relay.pong().Congested {
				t.Errorf("%v: it has not recovered", request)
			}
		}
	}
}

func TestARenewalTellsAWaitingWatcherOfCongestion(t *testing.T) {
	for _, c := range []struct{ narrow, waits bool }{{true, true}, {true, false}, {false, true}} {
		w := newWorld()
		w.relay.Register(Registration{Addr: "proxy:1"})
		w.narrow = c.narrow
		w.relay.Connect(2, nil, 200)
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Read: &pb.Read{Name: "/large"}}}})
		f := &pb.ClientFrame{KeepAlive: 1}
		if c.waits {
			f.Requests = []*pb.Request{{Id: 1, Read: &pb.Read{Name: "/f", Wait: true}}}
		}
		w.relay.FromClient(w.now, 2, f)
		w.run(2100 * time.Millisecond)
		w.frames = nil
		w.Receive(w.now, w.route("r1").active.id, &pb.Downlink{Epoch: 1, Renewed: &pb.KeepAlives{Sessions: []uint64{pb.Token(200, nil)}, Stamps: []int64{1}}})
		if len(w.frames) != 1 || w.frames[0].Congested != (c.narrow && c.waits) {
			t.Errorf("%+v: it was sent %v", c, w.frames)
		}
	}
}

// A report needs a packet, and at 100 kbit/s that takes more than two rounds.
func TestAProxyIsCongestedThoughItsPacketsAreRare(t *testing.T) {
	for packetTime, congested := range map[time.Duration]bool{
		100 * time.Millisecond: true, 120 * time.Millisecond: true, 200 * time.Millisecond: true, 350 * time.Millisecond: true,
		700 * time.Millisecond: false, // such reports come from stalls too
	} {
		w := newWorld()
		w.relay.Register(Registration{Addr: "proxy:1"})
		w.narrow, w.packetTime, w.dialsFail = true, packetTime, true // no tunnel wins a race on such a link
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
		w.run(2100 * time.Millisecond)
		if pong := w.relay.pong(); pong.Congested != congested {
			t.Errorf("with a packet in %v, it says %v", packetTime, pong)
		}
	}
}

// The link carries a batch in 0.4 s, so none is stuck on it. The queue is at the proxy.
func TestAProxyIsCongestedIfCallsQueueForItsLink(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.narrow = true
	for id := range ClientID(40) {
		w.relay.Connect(2+id, nil, 200+uint64(id))
		write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, pb.MaxFile)}
		w.relay.FromClient(w.now, 2+id, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{write}}}}}})
	}
	for range 5 {
		w.run(400 * time.Millisecond)
		w.Receive(w.now, w.route("r1").active.id, &pb.Downlink{Epoch: 1, Taken: 1})
	}
	w.run(50 * time.Millisecond)
	if !w.relay.pong().Congested {
		t.Error("its calls have waited for 2 s, and it does not say so")
	}
}

// Other clients' uploads fill the queue into the proxy, so the master's small batches come whole, but seconds late.
// That is all that the proxy sees, and it is what a busy master shows too.
func TestKnownIssueProxyWhoseMastersAnswersAreOnlyLateKeepsItsClients(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
	w.run(5 * time.Second)
	knownbug.Expect(t, func() error {
		if pong := w.relay.pong(); !pong.Congested && !pong.CutOff {
			return fmt.Errorf("a call has waited 5 s, and its client is told %v", pong)
		}
		return nil
	})
}

// A caller of the HTTP port hears no pongs. Its request is failed, so that it can go elsewhere, only if CutOffFor says so.
func TestKnownIssueCongestedServerKeepsItsHTTPCallers(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.narrow, w.dialsFail = true, true // no tunnel wins a race on such a link
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
	w.run(5 * time.Second)
	if pong := w.relay.pong(); !pong.Congested {
		t.Fatalf("it is not congested, and says %v", pong)
	}
	knownbug.Expect(t, func() error {
		if w.relay.Stats().CutOffFor == 0 {
			return errors.New("a call has waited 5 s for the link, and nothing will end an HTTP request")
		}
		return nil
	})
}

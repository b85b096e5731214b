package session

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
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

// A trickler plays the servers of a session with a lease of 30 s, whose renewals come promptly.
type trickler struct {
	*Session
	now       clock.Instant
	canMove   bool
	searching time.Duration // in all
	searches  int
}

func newTrickler() *trickler {
	s, now := opened(30*time.Second, pb.DefaultCacheLease)
	return &trickler{Session: s, now: now, canMove: true}
}

// run passes so much time, in which a frame comes every 50 ms. It stops early, and reports so, if a search moves the session.
func (w *trickler) run(t *testing.T, d time.Duration, slow bool) (moved bool) {
	t.Helper()
	const step = 50 * time.Millisecond
	leases := &pb.Leases{Session: int64(30 * time.Second), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	for end := w.now.Add(d); w.now < end; {
		f := &pb.ServerFrame{Receiving: slow}
		w.Flush(func(sent *pb.ClientFrame, _ bool) {
			if sent.KeepAlive != 0 {
				f.Renewal = &pb.Renewal{KeepAlive: sent.KeepAlive, Leases: leases}
			}
		})
		w.now = w.now.Add(step)
		if w.Deadline() <= w.now && w.Tick(max(w.Deadline(), w.lease.now)) {
			t.Fatal("it left with nowhere to go")
		}
		w.Receive(w.now, f)
		if w.monitor.search.active != NoSearch {
			w.searching += step
		}
		if w.TakeSearch() <= StopSearch {
			continue
		}
		w.searches++
		if w.canMove {
			w.Connected(w.now)
			return true
		}
	}
	return false
}

// read makes a call whose reply needs so long to trickle in, at every server or only at the first. It returns how long that took.
func (w *trickler) read(t *testing.T, needs time.Duration, everywhere bool) time.Duration {
	t.Helper()
	began, call := w.now, w.Read(w.now, "/f", false, func(*Answer, error) {})
	for w.run(t, needs, true) && everywhere {
		if w.now.Sub(began) > time.Hour {
			t.Fatal("the read never ends")
		}
	}
	w.Receive(w.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: call.request.Id, Answer: &pb.Answer{Version: 1}}}})
	return w.now.Sub(began)
}

// The proxy's own link to its clients is narrow, so it has no congestion to report. Large replies trickle in ahead of a small one.
func TestClientLeavesAProxyWhoseRepliesTrickle(t *testing.T) {
	s, began := opened(30*time.Second, pb.DefaultCacheLease)
	s.Read(began, "/small", false, func(*Answer, error) {})
	for now := began; now.Sub(began) < 5*time.Second; now = now.Add(50 * time.Millisecond) {
		if now >= s.Deadline() && s.Tick(now) || s.TakeSearch() != NoSearch {
			return
		}
		s.Flush(func(*pb.ClientFrame, bool) {})
		s.Receive(now, &pb.ServerFrame{Receiving: true})
	}
	t.Error("a read has waited for 5 s, and the client has looked for no other server")
}

func TestClientLeavesOneNarrowProxyAfterAnother(t *testing.T) {
	w := newTrickler()
	for fault := range 5 {
		if took := w.read(t, time.Minute, false); took > 3*time.Second {
			t.Fatalf("in fault %d a read waited for %v", fault, took)
		}
		w.run(t, 10*time.Second, false)
	}
}

func TestClientWhoseOwnLinkIsNarrowMovesOnlyTwice(t *testing.T) {
	const needs = 20 * time.Second
	w := newTrickler()
	for i, most := range []time.Duration{needs + 5*time.Second, needs, needs, needs, needs} {
		if took := w.read(t, needs, true); took > most || w.searches != 2 {
			t.Fatalf("read %d took %v, with %d searches so far", i, took, w.searches)
		}
		w.run(t, 5*time.Minute, false)
	}
	w.run(t, 5*time.Minute, false)
	if took := w.read(t, needs, false); took > 3*time.Second {
		t.Errorf("long after its own link was narrow, it stayed with a narrow proxy for %v", took)
	}
}

// Each search has the time for a handshake, and no more.
func TestSearchesBesideATrickleAreFewAndShort(t *testing.T) {
	w := newTrickler()
	w.canMove = false
	w.read(t, time.Minute, true)
	if w.searches != 2 || w.searching != 2*trickleSearchFor {
		t.Errorf("it made %d searches, which lasted %v", w.searches, w.searching)
	}
}

func TestSlowFramesMoveNoClientUnlessACallWaitsLongBehindThem(t *testing.T) {
	w := newTrickler()
	w.run(t, time.Minute, true) // it is idle
	for range 20 {
		w.read(t, 1500*time.Millisecond, true)
	}
	w.run(t, 2*time.Second, false)
	w.Read(w.now, "/f", false, func(*Answer, error) {})
	w.run(t, 5*time.Second, false) // the master is slow
	w.run(t, 1500*time.Millisecond, true)
	if w.searches != 0 {
		t.Errorf("it made %d searches", w.searches)
	}
}

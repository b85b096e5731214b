package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// sendsKeepAlive flushes the session, and reports whether that sent one.
func sendsKeepAlive(s *Session) (sent bool) {
	s.Flush(func(f *pb.ClientFrame, _ bool) { sent = sent || f.KeepAlive != 0 })
	return sent
}

// In a starved process a timer can wait for many seconds while calls and frames get their turn.
func TestAKeepAliveThatIsDueDoesNotWaitForTheTimer(t *testing.T) {
	for name, step := range map[string]func(*Session, clock.Instant){
		"a call":  func(s *Session, now clock.Instant) { s.Read(now, "/f", false, func(*Answer, error) {}) },
		"a frame": func(s *Session, now clock.Instant) { s.Receive(now, &pb.ServerFrame{}) },
	} {
		s, _ := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
		due := s.lease.renewAt
		for _, c := range []struct {
			at   clock.Instant
			want bool
		}{{due - 1, false}, {due.Add(time.Second), true}, {due.Add(time.Second + 1), false}} {
			step(s, c.at)
			if sent := sendsKeepAlive(s); sent != c.want {
				t.Errorf("with %s %v after one was due, a KeepAlive was sent: %v", name, c.at.Sub(due), sent)
			}
		}
		if s.monitor.lag != time.Second {
			t.Errorf("after %s, it takes its timers to be %v late", name, s.monitor.lag)
		}
	}
}

// pongUntil runs a session whose timers are prompt, and whose proxy answers only pings.
// It returns when the session leaves, or Never if it has not by the end.
func pongUntil(s *Session, end clock.Instant) clock.Instant {
	for now := s.Deadline(); now < end; now = s.Deadline() {
		if s.Tick(now) {
			return now
		}
		s.Receive(now, &pb.ServerFrame{Pong: true})
	}
	return clock.Never
}

// A move takes several turns on the CPU, which a starved client will not get in what is left of its lease.
func TestAClientThatStalledRenewsWhereItIs(t *testing.T) {
	const minWait = pb.DefaultSessionLease / minWaitDivisor
	s, began := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.Tick(s.Deadline())
	if !sendsKeepAlive(s) {
		t.Fatal("it sent no KeepAlive before it stalled")
	}
	woke := began.Add(pb.DefaultSessionLease - time.Second)
	if s.Tick(woke) || !sendsKeepAlive(s) {
		t.Fatal("on waking, it did not send a KeepAlive by the connection that it has")
	}
	if left := pongUntil(s, woke.Add(time.Minute)); left != woke.Add(minWait) {
		t.Errorf("prompt again and not renewed, it left %v after waking, want %v", left.Sub(woke), minWait)
	}
}

func TestAClientDoesNotLeaveForARenewalThatItHasYetToRead(t *testing.T) {
	s, began := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	unread := true
	s.monitor.unread = func() bool { return unread }
	caughtUp := began.Add(2 * pb.DefaultSessionLease)
	if left := pongUntil(s, caughtUp); left != clock.Never {
		t.Fatalf("it left after %v", left.Sub(began))
	}
	unread = false
	if pongUntil(s, caughtUp.Add(pb.DefaultSessionLease/minWaitDivisor+1)) == clock.Never {
		t.Error("it has read everything and is not renewed, yet it stays")
	}
}

// Its pongs show that it can hear, so its own lateness is no reason to stay (P10).
func TestAClientWhoseEveryTimerIsLateLeavesAProxyThatRenewsNothing(t *testing.T) {
	for _, late := range []time.Duration{maxLag, maxLag * 3 / 2} {
		s, began := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
		for now, left := began, false; !left; {
			now = s.Deadline().Add(late)
			if now.Sub(began) >= pb.DefaultSessionLease {
				t.Fatalf("with timers %v late, it stayed until its lease had run out", late)
			}
			left = s.Tick(now) || s.TakeSearch() == SearchNewConnection
			pinged := false
			s.Flush(func(f *pb.ClientFrame, _ bool) { pinged = pinged || f.Ping })
			if pinged {
				s.Receive(now, &pb.ServerFrame{Pong: true})
			}
		}
	}
}

// A slow renewal shortens the time between KeepAlives, so the next may be due at once. That is no sign of a starved process.
// The connection then falls silent, as when TCP waits to resend what a narrow link has dropped.
func TestASlowRenewalDoesNotDelayTheSearchForAnotherConnection(t *testing.T) {
	const lease = 30 * time.Second
	s, _ := opened(lease, pb.DefaultCacheLease)
	sentAt := s.lease.renewAt
	s.Tick(sentAt)
	sendsKeepAlive(s)
	silentFrom := s.lease.renewAt - 1
	leases := &pb.Leases{Session: int64(lease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(silentFrom, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(sentAt), Leases: leases}})
	s.Read(silentFrom, "/f", false, func(*Answer, error) {})
	if !sendsKeepAlive(s) {
		t.Fatal("it has not hastened its next KeepAlive")
	}
	now := silentFrom
	for s.TakeSearch() != SearchAnyServer {
		now = s.Deadline()
		if s.Tick(now) {
			break
		}
	}
	if waited := now.Sub(silentFrom); waited > 2*time.Second {
		t.Errorf("it waited for %v, and takes its timers to be %v late", waited, s.monitor.lag)
	}
}

func TestASlowOpenIsNotTakenForALateTimer(t *testing.T) {
	now := clock.Instant(1)
	s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}})
	s.Connected(now)
	sendsKeepAlive(s)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now.Add(5*time.Second), &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
	if sent := sendsKeepAlive(s); !sent || s.monitor.lag != 0 {
		t.Errorf("a KeepAlive was sent: %v; it takes its timers to be %v late", sent, s.monitor.lag)
	}
}

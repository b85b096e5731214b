package lease

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const sweepEvery = 100 * time.Millisecond

// A sweeper is a master's table with one proxy, which answers every heartbeat.
type sweeper struct {
	*Table
	now       clock.Instant
	link      *link.Link
	expired   map[uint64]bool // by token
	followers []*follower
}

func newSweeper() *sweeper {
	leases := &pb.Leases{Session: int64(12 * time.Second), Cache: int64(2 * time.Second), Grace: int64(45 * time.Second)}
	st := state.New()
	applyOne(st, &pb.Command{Leases: leases})
	s := &sweeper{Table: NewTable(1, st, leases, Bounds{}, nil), now: 1, link: new(link.Table).Add(1), expired: map[uint64]bool{}}
	s.run(time.Second)
	return s
}

func applyOne(st *state.State, c *pb.Command) state.Outcome {
	return st.Apply(1, &pb.Batch{Epoch: st.Epoch(1), Commands: []*pb.Command{c}})[0]
}

func (s *sweeper) open(lease, grace time.Duration) *state.Session {
	sess := applyOne(s.state, &pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "p"}}}).Opened
	sess.Lease = lease
	sess.Grace = grace
	s.Add(s.now, sess, s.link)
	return sess
}

func (s *sweeper) pause(d time.Duration) { s.now = s.now.Add(d) }

func (s *sweeper) run(d time.Duration) {
	for range d / sweepEvery {
		s.now = s.now.Add(sweepEvery)
		s.hearFollowers()
		s.Receive(s.now, s.link, &pb.Uplink{ProxyId: 1, Echo: true, ReportSentAt: int64(s.now), EchoedAt: int64(s.now)})
		for _, e := range s.Sweep(s.now, 0) {
			s.expired[e.Command.Session] = true
		}
	}
}

// wantEndIn checks, to within half a second, for how much longer a silent session is kept.
func (s *sweeper) wantEndIn(t *testing.T, sess *state.Session, d time.Duration) {
	t.Helper()
	if s.run(d - time.Second/2); s.expired[sess.Token] {
		t.Fatalf("it was not kept for %v", d)
	}
	if s.run(time.Second); !s.expired[sess.Token] {
		t.Fatalf("it was kept for over %v", d)
	}
}

func TestLeaseWithNoGraceStandsStillWhileTheMasterDoes(t *testing.T) {
	s := newSweeper()
	sess := s.open(30*time.Second, NoGrace)
	s.run(10 * time.Second)
	s.pause(28 * time.Second)
	s.wantEndIn(t, sess, clock.PlusDrift(30*time.Second)-10*time.Second)
}

func TestHandoverAfterAPausePassesOnWhatIsLeftOfALease(t *testing.T) {
	s := newSweeper()
	sess := s.open(30*time.Second, NoGrace)
	s.run(10 * time.Second)
	s.pause(28 * time.Second)
	s.Table = NewTable(s.now, s.state, s.configured, Bounds{}, s.HandOver(s.now))
	s.wantEndIn(t, sess, clock.PlusDrift(30*time.Second)-10*time.Second)
}

func TestPausesDoNotKeepADeadSessionForEver(t *testing.T) {
	s := newSweeper()
	sess := s.open(10*time.Second, NoGrace)
	for listened := 1; listened <= 2*maxPauses; listened++ {
		s.pause(2 * time.Second)
		s.run(time.Second)
		if expired := s.expired[sess.Token]; expired && listened < 10 || !expired && listened > 14 {
			t.Fatalf("after %d s of listening, expired is %v", listened, expired)
		}
	}
	if kept := len(s.expiry.pauses); kept >= maxPauses {
		t.Errorf("%d pauses are kept", kept)
	}
}

func TestSessionWithNoGraceIsKeptWhileItsKeepAliveMayBeQueued(t *testing.T) {
	s := newSweeper()
	sess := s.open(10*time.Second, NoGrace)
	for queuedAt := s.now; s.now.Sub(queuedAt) < time.Minute; s.run(sweepEvery) {
		s.Lagged(s.now, s.now.Sub(queuedAt))
	}
	s.wantEndIn(t, sess, 10*time.Second)
}

func TestOnlyTheSessionThatWasLeftUnreadHasAGracePeriod(t *testing.T) {
	s := newSweeper()
	unread, dead := s.open(3*time.Second, 5*time.Second), s.open(3*time.Second, 5*time.Second)
	s.run(time.Second)
	s.Receive(s.now, s.link, &pb.Uplink{Unread: []uint64{unread.Token, 12345}})
	s.wantEndIn(t, dead, 2*time.Second)
	s.Table = NewTable(s.now, s.state, s.configured, Bounds{}, s.HandOver(s.now))
	s.wantEndIn(t, unread, 4500*time.Millisecond)
}

func TestKeepAliveDuringABreakDoesNotEndIt(t *testing.T) {
	s := newSweeper()
	s.pause(2 * pb.MaxEchoGap)
	via := s.Receive(s.now, s.link, &pb.Uplink{ProxyId: 1, KeepAlives: &pb.KeepAlives{Sessions: []uint64{1}, Stamps: []int64{1}}})
	s.run(time.Second)
	if !s.expiry.streaks.isBroken(s.now, via.heardAt) {
		t.Error("a lease that the client may never hear of would earn no grace period")
	}
}

// What was sent during a pause waits in sockets, where nothing times it.
func TestSessionWithNoGraceIsKeptWhileTheBacklogOfAPauseIsRead(t *testing.T) {
	s := newSweeper()
	sess := s.open(6*time.Second, NoGrace)
	s.run(3 * time.Second)
	s.pause(20 * time.Second)
	if s.run(5 * time.Second); s.expired[sess.Token] {
		t.Error("it ended with only 5 s in which to read what was sent in 20 s")
	}
}

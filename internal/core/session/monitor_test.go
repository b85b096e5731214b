package session

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// leaves ticks a session, and reports whether it hangs up or will now take any other connection.
func leaves(s *Session, now clock.Instant) bool {
	return s.Tick(now) || s.TakeSearch() == SearchNewConnection
}

// If every server is starved, a fleet that hung up would need handshakes for which there is no time.
func TestALatePongKeepsAClientThatHasFoundNoOtherConnection(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	for end := now.Add(5 * time.Second); now < end; now = s.Deadline() {
		if s.Tick(now) {
			t.Fatal("it hung up")
		}
	}
	before := s.TakeSearch()
	if s.Receive(now, &pb.ServerFrame{Pong: true}); before != SearchNewConnection || s.TakeSearch() != StopSearch {
		t.Errorf("it had asked for search %d, and did not stop that", before)
	}
}

// After a long stall of every server, handshakes for a whole fleet could take more than is left of its grace period.
func TestASessionKeepsItsConnectionThroughAStallWhileItDialsAnother(t *testing.T) {
	for _, pong := range []*pb.ServerFrame{nil, {Pong: true}, {Pong: true, NoMaster: true, CutOff: true}} {
		// run returns when a session hangs up, and when it first searches for want of a renewal.
		run := func(socketsLast time.Duration) (hungUp, searched time.Duration) {
			s, began := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
			now := began
			s.monitor.hasSocket = func() bool { return now.Sub(began) < socketsLast }
			for ; now.Sub(began) < 50*time.Second; now = s.Deadline() {
				if s.Tick(now) {
					return now.Sub(began), searched
				}
				if pong != nil && s.monitor.pingedAt != 0 {
					s.Receive(now, pong)
				}
				if search := s.TakeSearch(); search == SearchOverdue {
					searched = cmp.Or(searched, now.Sub(began))
				} else if searched != 0 && search != NoSearch {
					t.Fatalf("with pongs %v, search %d took its place", pong, search)
				}
			}
			leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease)}
			s.Receive(now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(s.lease.lastKeepAlive), Leases: leases}})
			if s.Err(now) != nil || s.TakeSearch() != StopSearch {
				t.Errorf("with pongs %v, a late renewal did not end the search and the jeopardy: %v", pong, s.Err(now))
			}
			return 0, searched
		}
		due, _ := run(0)
		if hungUp, searched := run(time.Hour); hungUp != 0 || searched != due {
			t.Errorf("with pongs %v it hung up after %v and searched after %v, want only a search after %v", pong, hungUp, searched, due)
		}
		if hungUp, _ := run(20 * time.Second); hungUp < 20*time.Second || hungUp > 20*time.Second+maxRenewalTimeout {
			t.Errorf("with pongs %v, and no spare socket after 20 s, it hung up after %v", pong, hungUp)
		}
	}
}

func TestKnownIssueSessionWithNoSpareSocketHangsUpOnAStalledServer(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.monitor.hasSocket = func() bool { return false }
	knownbug.Expect(t, func() error {
		for end := now.Add(pb.DefaultGrace); now < end; now = s.Deadline() {
			if s.Tick(now) {
				return errors.New("it hung up, and will need a handshake")
			}
		}
		return nil
	})
}

func TestKnownIssueSessionDialsStarvedServersThoughItsProxyAnswers(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.monitor.hasSocket = func() bool { return true }
	knownbug.Expect(t, func() error {
		for end := now.Add(pb.DefaultGrace); now < end; now = s.Deadline() {
			if s.Tick(now); s.TakeSearch() == SearchOverdue {
				return errors.New("it dials, which takes time that the servers need for renewals")
			}
			s.Receive(now, &pb.ServerFrame{Pong: true, Busy: true})
		}
		return nil
	})
}

// stay opens a session whose master then falls silent, and returns how long
// after its first unanswered KeepAlive it leaves the proxy. Its timers are late
// by lag. The proxy's pong, unless nil, takes delay to be noticed.
func stay(lag, delay time.Duration, pong *pb.ServerFrame) time.Duration {
	now := clock.Instant(1)
	s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}})
	s.Connected(now)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})

	var asked clock.Instant
	for pongAt := clock.Never; ; {
		if now = s.Deadline().Add(lag); pongAt <= now {
			now, pongAt = pongAt, clock.Never
			s.Receive(now, pong)
		} else if leaves(s, now) {
			return now.Sub(asked)
		}
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			if asked == 0 && f.KeepAlive != 0 {
				asked = now
			}
			if f.Ping && pong != nil {
				pongAt = now.Add(delay)
			}
		})
	}
}

func TestWhenAClientLeavesItsProxy(t *testing.T) {
	const ms, s = time.Millisecond, time.Second
	pong, noMaster := &pb.ServerFrame{Pong: true}, &pb.ServerFrame{Pong: true, NoMaster: true}
	for _, c := range []struct {
		name        string
		stayed      time.Duration
		least, most time.Duration
	}{
		{"a hung proxy, well within the cache lease", stay(0, 0, nil), s, 1500 * ms},
		{"one without a master, but not during a failover", stay(0, ms, noMaster), 1500 * ms, 3 * s},
		{"one of a cell without a master, not so soon", stay(0, ms, &pb.ServerFrame{Pong: true, NoMaster: true, Outage: true}), 4500 * ms, 9 * s},
		{"one with a slow master, only just within the session lease", stay(0, ms, pong), 4500 * ms, 9 * s},
		{"not for a pong that its own overload kept it from reading", stay(300*ms, 1500*ms, pong), 4500 * ms, 11 * s},
		{"a hung proxy even so", stay(300*ms, 0, nil), 2 * s, 4 * s},
	} {
		if c.stayed < c.least || c.stayed > c.most {
			t.Errorf("%s: left after %v, want %v to %v", c.name, c.stayed, c.least, c.most)
		}
	}
}

func TestAClientDoesNotLeaveForAPongThatItHasYetToRead(t *testing.T) {
	for _, unread := range []bool{false, true} {
		began := clock.Instant(1)
		s := New(began, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}, Unread: func() bool { return unread }})
		s.Connected(began)
		now := s.Deadline()
		for !leaves(s, now) {
			now = s.Deadline()
		}
		if stayed := now.Sub(began); (stayed > maxRenewalTimeout) != unread || stayed > withMasterFactor*maxRenewalTimeout {
			t.Errorf("with bytes unread %v, it left after %v", unread, stayed)
		}
	}
}

func TestAClientDoesNotPingWhileItHasBytesToRead(t *testing.T) {
	for _, unread := range []bool{false, true} {
		s := New(1, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}, Unread: func() bool { return unread }})
		s.Connected(1)
		pinged := false
		for !s.Tick(s.Deadline()) {
			s.Flush(func(f *pb.ClientFrame, _ bool) { pinged = pinged || f.Ping })
		}
		if pinged == unread {
			t.Errorf("with bytes unread %v, pinged is %v", unread, pinged)
		}
	}
}

// A master that falls behind must not be given more to do, or it never catches up.
func TestASlowMasterIsSentNoMoreKeepAlives(t *testing.T) {
	const long = 20 * time.Second
	now := clock.Instant(1)
	s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}})
	s.Connected(now)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
	s.Read(now, "/unanswered", false, func(*Answer, error) {})

	keepAlives := 0
	for end := now.Add(long); now < end; s.Tick(now) {
		var answers []*pb.ServerFrame
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			if f.Ping {
				answers = append(answers, &pb.ServerFrame{Pong: true})
			}
			if f.KeepAlive != 0 {
				keepAlives++
				answers = append(answers, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}})
			}
		})
		for _, f := range answers {
			s.Receive(now, f)
		}
		now = s.Deadline()
	}
	if want := int(long / (2 * time.Second)); keepAlives < want-1 || keepAlives > want+1 {
		t.Errorf("sent %d KeepAlives in %v, want about %d", keepAlives, long, want)
	}
}

// A lapse would cost the master a revalidation, which is more work than a KeepAlive.
func TestSlowRenewalsKeepTheCacheWithAtMostTwoKeepAlivesInALease(t *testing.T) {
	const long = 60 * time.Second
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
		var asked []int64
		for end, answered := now.Add(long), 0; now < end; now = now.Add(time.Millisecond) {
			if answered < len(asked) && now >= clock.Instant(asked[answered]).Add(roundTrip) {
				if answered > 0 && !s.lease.coversCache(now) { // the first shows how slow they are
					t.Fatalf("with a round trip of %v, the cache lease lapsed before renewal %d", roundTrip, answered)
				}
				s.Receive(now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: asked[answered], Leases: leases}})
				answered++
			}
			s.Tick(now)
			s.Flush(func(f *pb.ClientFrame, _ bool) {
				if f.KeepAlive != 0 {
					asked = append(asked, f.KeepAlive)
				}
			})
		}
		if most := int(2 * long / pb.DefaultCacheLease); len(asked) > most {
			t.Errorf("with a round trip of %v it sent %d KeepAlives, want at most %d", roundTrip, len(asked), most)
		}
	}
}

// Earlier moves have lengthened its timeouts, but to outwait its own lease would lose the session.
func TestAClientTriesAnotherProxyBeforeItsLeaseEnds(t *testing.T) {
	now := clock.Instant(1)
	s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}})
	s.Connected(now)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
	s.monitor.moves = maxDoublings
	stay := func() time.Duration {
		from := now
		for now = s.Deadline(); !s.Tick(now); now = s.Deadline() {
			s.Receive(now, &pb.ServerFrame{Pong: true})
			if s.TakeSearch() == SearchNewConnection {
				break
			}
		}
		return now.Sub(from)
	}
	if first := stay(); s.Err(now.Add(time.Second)) != nil {
		t.Fatalf("it left after %v, with no time to be renewed elsewhere", first)
	}
	now = now.Add(time.Second)
	s.Connected(now)
	if second := stay(); second < pb.DefaultSessionLease {
		t.Errorf("having had its try, it left the next proxy after only %v", second)
	}
}

// It was still dialling when its last chance came, so the new connection is that try.
func TestAClientThatReconnectsAfterItsLastChanceStays(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.monitor.moves = maxDoublings
	s.Disconnected()
	connectedAt := now.Add(pb.DefaultSessionLease - time.Second)
	s.Tick(connectedAt)
	s.Connected(connectedAt)
	for now = s.Deadline(); !s.Tick(now) && s.TakeSearch() != SearchNewConnection; now = s.Deadline() {
		s.Receive(now, &pb.ServerFrame{Pong: true})
	}
	if stayed := now.Sub(connectedAt); stayed < pb.DefaultSessionLease {
		t.Errorf("it left the next proxy after only %v", stayed)
	}
}

// Its machine is so slow that a handshake outlasts its lease, and each renewal takes most of that.
func TestAClientKeepsItsConnectionWhileItTriesANewOne(t *testing.T) {
	const lease, roundTrip = 3 * time.Second, 2200 * time.Millisecond
	leases := &pb.Leases{Session: int64(lease), Cache: int64(lease), Grace: int64(pb.DefaultGrace)}
	s, began := opened(lease, lease)
	s.Receive(began, &pb.ServerFrame{Busy: true})
	var asked []int64
	var searches []Search
	for now := began; now.Sub(began) < 5*lease; now = now.Add(time.Millisecond) {
		if len(asked) > 0 && now >= clock.Instant(asked[0]).Add(roundTrip) {
			s.Receive(now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: asked[0], Leases: leases}})
			asked = asked[1:]
		}
		if s.Tick(now) || s.Err(now) != nil {
			t.Fatalf("after %v it hung up, or had lost its lease: %v", now.Sub(began), s.Err(now))
		}
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			if f.KeepAlive != 0 {
				asked = append(asked, f.KeepAlive)
			}
		})
		if search := s.TakeSearch(); search != NoSearch {
			searches = append(searches, search)
		}
	}
	if len(searches) < 2 || searches[0] != SearchNewConnection || searches[1] != StopSearch {
		t.Errorf("it asked for the searches %v", searches)
	}
}

// idle opens a session whose proxy answers, with frames that say busy or not, until it hangs
// after the given number of them. It returns how long after the last the client leaves.
func idle(cfg Config, busy bool, frames int) time.Duration {
	now := clock.Instant(1)
	cfg.Rand, cfg.Notify = rand.New(rand.NewPCG(1, 1)), func(State) {}
	s := New(now, cfg)
	s.Connected(now)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
	heard := now
	for now = s.Deadline(); !leaves(s, now); now = s.Deadline() {
		answer := &pb.ServerFrame{Busy: busy}
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			answer.Busy = busy || f.Ping && !f.Routine // as it would be with a fleet of these
			if answer.Pong = f.Ping; f.KeepAlive != 0 {
				answer.Renewal = &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}
			}
		})
		if frames--; frames >= 0 {
			s.Receive(now, answer)
			heard = now
		}
	}
	return now.Sub(heard)
}

func TestWhenAnIdleClientLeavesAHungProxy(t *testing.T) {
	const ms = time.Millisecond
	for frames := 2; frames < 6; frames++ {
		if got := idle(Config{}, false, frames); got != 3200*ms {
			t.Errorf("it left after %v", got)
		}
		if got := idle(Config{IdlePing: true}, false, frames); got != 1900*ms {
			t.Errorf("with idle pings, it left after %v", got)
		}
		if got := idle(Config{}, true, frames); got < 5000*ms || got > 8000*ms {
			t.Errorf("it left one that was busy after %v", got)
		}
	}
}

// opened returns a session whose Open has just been answered, at once.
func opened(lease, cache time.Duration) (*Session, clock.Instant) {
	now := clock.Instant(1)
	s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(State) {}})
	s.Connected(now)
	s.Flush(func(*pb.ClientFrame, bool) {})
	leases := &pb.Leases{Session: int64(lease), Cache: int64(cache), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
	return s, now
}

// silence runs a session that hears nothing. It returns how long after from it searches, or 0,
// and how long after it leaves, or begins to make a new connection as if it had.
func silence(s *Session, from clock.Instant) (searched, left time.Duration) {
	for {
		s.Flush(func(*pb.ClientFrame, bool) {})
		now := s.Deadline()
		hungUp, search := s.Tick(now), s.TakeSearch()
		if hungUp || search == SearchNewConnection {
			return searched, now.Sub(from)
		}
		if search == SearchAnyServer {
			searched = now.Sub(from)
		}
	}
}

func TestWhoSearchesForAnotherProxy(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		call, busy  bool
		least, most time.Duration
	}{
		{"an idle client does not", false, false, 0, 0},
		{"one with a call does, soon", true, false, 300 * ms, 300 * ms},
		{"but not if the proxy is busy", true, true, 4000 * ms, 5000 * ms},
	} {
		s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
		s.Receive(now, &pb.ServerFrame{Busy: c.busy})
		if c.call {
			s.Read(now, "/f", false, func(*Answer, error) {})
		}
		if searched, _ := silence(s, now); searched < c.least || searched > c.most {
			t.Errorf("%s: it searched after %v", c.name, searched)
		}
	}
}

func TestAnAnswerStopsASearch(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	for _, step := range []struct {
		frame *pb.ServerFrame
		want  Search
	}{
		{&pb.ServerFrame{Pong: true}, NoSearch},
		{&pb.ServerFrame{CutOff: true}, SearchMaster},
		{&pb.ServerFrame{Pong: true, CutOff: true, NoMaster: true, Outage: true}, SearchReplicas},
		{&pb.ServerFrame{Pong: true}, StopSearch},
	} {
		s.Receive(now, step.frame)
		if got := s.TakeSearch(); got != step.want {
			t.Errorf("after %v it asked for search %d, want %d", step.frame, got, step.want)
		}
	}
}

func TestAnIdleClientLeavesAHungProxyWithinAShortLease(t *testing.T) {
	const lease = 3 * time.Second
	for _, cache := range []time.Duration{lease / 3, lease} {
		for _, busy := range []bool{false, true} {
			s, now := opened(lease, cache)
			s.Receive(now, &pb.ServerFrame{Busy: busy})
			s.lease.renewAt = now.Add(s.lease.renewEvery)
			searched, left := silence(s, now)
			if left > lease-lease/lastChanceDivisor || !busy && (searched == 0 || searched > cache/2+300*time.Millisecond) {
				t.Errorf("with a cache lease of %v, and busy %v, it searched after %v and left after %v", cache, busy, searched, left)
			}
		}
	}
}

// Its pings and KeepAlives are stuck behind the frame, or their answers are.
func TestAClientStaysWhileAFrameIsSlowlyOnItsWay(t *testing.T) {
	s, began := opened(time.Minute, pb.DefaultCacheLease)
	s.Read(began, "/f", false, func(*Answer, error) {})
	for now := began; now.Sub(began) < time.Minute; now = now.Add(10 * time.Millisecond) {
		s.Flush(func(*pb.ClientFrame, bool) {})
		if now.Sub(began)%(250*time.Millisecond) == 0 {
			s.Receive(now, &pb.ServerFrame{Receiving: true})
		}
		hungUp := now >= s.Deadline() && s.Tick(now)
		if hungUp || s.TakeSearch() != NoSearch {
			if stayed := now.Sub(began); stayed != 50*time.Second {
				t.Errorf("it gave up after %v, and not when its lease was about to end", stayed)
			}
			if !hungUp {
				t.Error("it kept the connection, whose frame would hold up the next handshake")
			}
			return
		}
	}
	t.Error("it outwaited its lease")
}

// The search is due at once, and that must not pass for a timer that is late.
func TestACallMadeWhileAPongIsOverdueStartsASearch(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	for s.monitor.pingedAt == 0 {
		now = s.Deadline()
		s.Tick(now)
	}
	now = now.Add(pongTimeout - time.Millisecond)
	s.Read(now, "/f", false, func(*Answer, error) {})
	s.Flush(func(*pb.ClientFrame, bool) {})
	if s.Tick(now) || s.TakeSearch() != SearchAnyServer {
		t.Error("it did not search")
	}
}

// The news shortens the client's timeout to a time that has passed, which is no sign that its timers are late.
func TestAClientLeavesAtOnceIfItLearnsLateThatItsProxyHasNoMaster(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	for learnAt := now.Add(maxRenewalTimeout + time.Second); now < learnAt; {
		now = max(now, min(s.Deadline(), learnAt))
		if s.Tick(now) {
			t.Fatal("it left a proxy that has a master")
		}
		s.Receive(now, &pb.ServerFrame{Pong: true})
	}
	s.Receive(now, &pb.ServerFrame{Pong: true, NoMaster: true})
	if !s.Tick(now) {
		t.Errorf("it stays, and takes its timers to be %v late", s.monitor.lag)
	}
}

// A proxy that counted these would call itself busy whenever the master was slow
// for a moment, and its clients would then be slow to leave it if it hung.
func TestOnlyALatePongIsASignThatTheProxyIsBusy(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.Read(now, "/f", false, func(*Answer, error) {})
	var routine []bool
	for left := false; !left; left = s.Tick(s.Deadline()) {
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			if f.Ping {
				routine = append(routine, f.Routine)
			}
		})
	}
	if len(routine) != 2 || !routine[0] || routine[1] {
		t.Errorf("whether its pings were routine: %v", routine)
	}
}

// Each new call brings on a ping. If each pong began the search again, none would
// finish that took 100 ms, and in an outage a fleet would dial as often as it calls.
func TestPongsDoNotKeepRestartingASearch(t *testing.T) {
	const long = 5 * time.Second
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	searches := 0
	for end := now.Add(long); now < end; now = now.Add(earlyPingAfter) {
		s.Receive(now, &pb.ServerFrame{Pong: true, CutOff: true})
		if s.TakeSearch() == SearchMaster {
			searches++
		}
	}
	if searches != int(long/searchAgain) {
		t.Errorf("it began %d searches in %v", searches, long)
	}
}

// Proxies that are behind with their clients' frames may still greet newcomers at once.
func TestAClientSearchesLessSoonWhileMovingDoesNotHelp(t *testing.T) {
	const ms = time.Millisecond
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.Read(now, "/f", false, func(*Answer, error) {})
	var stays []time.Duration
	for range 4 {
		came := now
		for s.TakeSearch() != SearchAnyServer {
			s.Flush(func(*pb.ClientFrame, bool) {})
			now = s.Deadline()
			s.Tick(now)
		}
		stays = append(stays, now.Sub(came))
		s.Disconnected()
		s.Connected(now)
	}
	if want := []time.Duration{300 * ms, 500 * ms, 900 * ms, 900 * ms}; !slices.Equal(stays, want) {
		t.Errorf("it stayed for %v, want %v", stays, want)
	}
}

// It has no session to keep, and may have several such servers to get past within P10's 5 s.
func TestAClientThatIsOpeningLeavesAServerWithNoMasterAtOnce(t *testing.T) {
	for _, c := range []struct {
		pong   *pb.ServerFrame
		leaves bool
	}{
		{&pb.ServerFrame{Pong: true}, false},
		{&pb.ServerFrame{Pong: true, NoMaster: true}, true},
		{&pb.ServerFrame{Pong: true, CutOff: true}, true},
		{&pb.ServerFrame{Pong: true, NoMaster: true, Outage: true}, false},
		{&pb.ServerFrame{Pong: true, NoMaster: true, Outage: true, CutOff: true}, true},
	} {
		now := clock.Instant(time.Second)
		s := New(now, Config{Rand: rand.New(rand.NewPCG(1, 1))})
		s.Connected(now)
		now = now.Add(pingAfter)
		s.Tick(now)
		s.Receive(now, c.pong)
		if left := s.Deadline() <= now && s.Tick(now); left != c.leaves {
			t.Errorf("after %v, it left: %v", c.pong, left)
		}
	}
}

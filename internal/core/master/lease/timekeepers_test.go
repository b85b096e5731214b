package lease

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/pb"
)

// A remoteProxy answers heartbeats with readings of its own clock.
type remoteProxy struct {
	id       uint64
	link     *link.Link
	ahead    time.Duration // of the master's clock
	echoedAt int64
}

func (p *remoteProxy) echo(s *sweeper) *pb.Uplink {
	up := &pb.Uplink{ProxyId: p.id, Echo: true, ReportSentAt: int64(s.now), EchoedAt: int64(s.now.Add(p.ahead)), LastEchoedAt: p.echoedAt}
	p.echoedAt = up.EchoedAt
	return up
}

func (p *remoteProxy) answer(s *sweeper) { s.Receive(s.now, p.link, p.echo(s)) }

func TestStopOfTheMastersClockEarnsAGracePeriod(t *testing.T) {
	for name, test := range map[string]struct {
		witness uint64 // the session is behind proxy 1
		onWake  func(*sweeper, *remoteProxy)
	}{
		"its own proxy shows it":   {1, func(*sweeper, *remoteProxy) {}},
		"only another shows it":    {2, func(*sweeper, *remoteProxy) {}},
		"the first answer is lost": {1, func(s *sweeper, p *remoteProxy) { p.echo(s) }},
		"it hands over at once": {1, func(s *sweeper, _ *remoteProxy) {
			s.Table = NewTable(s.now, s.state, s.configured, Bounds{}, s.HandOver(s.now))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, p := newSweeper(), &remoteProxy{id: test.witness, link: new(link.Table).Add(2), ahead: time.Hour}
			sess := s.open(3*time.Second, 5*time.Second)
			p.answer(s)
			p.ahead += 4 * time.Second
			test.onWake(s, p)
			p.answer(s)
			s.wantEndIn(t, sess, 8*time.Second)
		})
	}
}

// The stop has taken the half of its lease in which the client would have been renewed. So a handover is allowed no longer a gap.
func TestBriefStopJustBeforeAHandoverEarnsTheShortestLeaseAGracePeriod(t *testing.T) {
	const shortest = 600 * time.Millisecond
	s, p := newSweeper(), &remoteProxy{id: 1, link: new(link.Table).Add(2)}
	sess := s.open(shortest, 5*time.Second)
	p.answer(s)
	p.ahead += 390 * time.Millisecond
	s.Table = NewTable(s.now, s.state, s.configured, Bounds{Min: shortest}, s.HandOver(s.now))
	p.answer(s)
	s.wantEndIn(t, sess, shortest+5*time.Second)
}

func TestLateAnswerOfAnotherProxyIsNotTakenForAStoppedClock(t *testing.T) {
	s, p := newSweeperOf(3), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	late := p.echo(s)
	s.run(4 * time.Second)
	sess := s.open(3*time.Second, 5*time.Second)
	s.Receive(s.now, p.link, late)
	p.answer(s)
	s.wantEndIn(t, sess, 3*time.Second)
}

// answerFor has the master's own proxy and some others answer each heartbeat.
func (s *sweeper) answerFor(d time.Duration, proxies ...*remoteProxy) {
	for range d / sweepEvery {
		s.pause(sweepEvery)
		s.hearFollowers()
		for _, p := range append(proxies, &remoteProxy{id: 1, link: s.link}) {
			p.answer(s)
		}
		for _, e := range s.Sweep(s.now, 0) {
			s.expired[e.Command.Session] = true
		}
	}
}

// The other proxy has to dial again when the master wakes.
func TestLeaseThatEndsBeforeAStopIsShownEarnsAGracePeriod(t *testing.T) {
	s, p := newSweeper(), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	s.answerFor(2500*time.Millisecond, p)
	p.ahead += 4 * time.Second
	s.answerFor(time.Second)
	p.answer(s)
	s.wantEndIn(t, sess, 4500*time.Millisecond)
}

func TestExpiryDoesNotWaitForAProxyThatHasDied(t *testing.T) {
	s, p := newSweeperOf(3), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	s.answerFor(2500*time.Millisecond, p)
	if s.answerFor(600 * time.Millisecond); !s.expired[sess.Token] {
		t.Error("it is still kept")
	}
}

// A sole voter cannot tell a proxy that has died from one that has yet to dial again.
func TestStopOfTheClockThatNobodyHasShownEarnsAGracePeriod(t *testing.T) {
	s, p := newSweeper(), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	p.answer(s)
	s.run(2900 * time.Millisecond)
	p.ahead += 4 * time.Second
	s.run(600 * time.Millisecond)
	p.answer(s)
	s.wantEndIn(t, sess, 4500*time.Millisecond)
}

// A follower answers each heartbeat at once, unless it is silent.
type follower struct {
	run             uint64
	ahead           time.Duration // of the master's clock
	isSilent, isOld bool
}

func (s *sweeper) hearFollowers() {
	for _, f := range s.followers {
		switch {
		case f.isSilent:
		case f.isOld:
			s.HearFollower(s.now, Reading{From: f.run})
		default:
			s.HearFollower(s.now, Reading{From: f.run, AskedAt: s.now, AnsweredAt: s.now.Add(f.ahead)})
		}
	}
}

// newSweeperOf returns the master of so many voters. Its own run is 1.
func newSweeperOf(voters int) *sweeper {
	s := newSweeper()
	for run := 2; run <= voters; run++ {
		s.followers = append(s.followers, &follower{run: uint64(run), ahead: time.Duration(run) * time.Hour})
	}
	s.SetQuorum(voters / 2)
	s.run(time.Second)
	return s
}

// stopClock stops the master's machine, and with it the proxy that answers in run.
func (s *sweeper) stopClock(d time.Duration) {
	for _, f := range s.followers {
		f.ahead += d
	}
}

func (s *sweeper) silenceFollowers(isSilent bool) {
	for _, f := range s.followers {
		f.isSilent = isSilent
	}
}

// handOver passes the mastership to the first follower. It calls meanwhile once the note is written.
func (s *sweeper) handOver(bounds Bounds, meanwhile func()) {
	note := s.HandOver(s.now)
	note.Clocks = append(note.Clocks, &pb.HandoverState_Clock{Run: 1, Reading: int64(s.now)})
	meanwhile()
	successor := *s.followers[0]
	*s.followers[0] = follower{run: 1}
	for _, f := range s.followers {
		f.ahead -= successor.ahead
	}
	s.now = s.now.Add(successor.ahead)
	s.Table = NewTable(s.now, s.state, s.configured, bounds, note)
	s.SetQuorum(len(s.followers) / 2)
	s.InheritClocks(s.now, note.Clocks, successor.run)
}

// The only proxy is the master's own. The session has a lease of 3 s, and a grace period of 5 s.
func TestFollowersShowWhetherTheMastersClockHasStopped(t *testing.T) {
	const stop, lease, withGrace = 4 * time.Second, 3 * time.Second, 8 * time.Second
	for name, test := range map[string]struct {
		happen func(*sweeper)
		endsIn time.Duration
	}{
		"nothing happens":            {func(*sweeper) {}, lease},
		"it stops":                   {func(s *sweeper) { s.stopClock(stop) }, withGrace},
		"it stops only briefly":      {func(s *sweeper) { s.stopClock(time.Second) }, lease},
		"a minority are silent":      {func(s *sweeper) { s.followers[0].isSilent, s.followers[1].isSilent = true, true }, lease},
		"a follower's clock stops":   {func(s *sweeper) { s.followers[0].ahead -= stop }, lease},
		"a follower restarts":        {func(s *sweeper) { *s.followers[0] = follower{run: 9, ahead: 9 * time.Hour} }, lease},
		"it hands over":              {func(s *sweeper) { s.handOver(Bounds{}, func() {}) }, lease},
		"it stops, and hands over":   {func(s *sweeper) { s.stopClock(stop); s.handOver(Bounds{}, func() {}) }, withGrace},
		"its successor stops":        {func(s *sweeper) { s.handOver(Bounds{}, func() { s.pause(stop); s.followers[0].ahead -= stop }) }, withGrace},
		"one follower stops with it": {func(s *sweeper) { s.stopClock(stop); s.followers[0].ahead -= stop }, withGrace},
		"it stops, and all restart": {func(s *sweeper) {
			for _, f := range s.followers {
				*f = follower{run: 10 * f.run}
			}
		}, withGrace},
		"it stops, and hears of it only after the lease": {func(s *sweeper) {
			s.run(lease - sweepEvery)
			early := Reading{From: 2, AskedAt: s.now, AnsweredAt: s.now.Add(s.followers[0].ahead)}
			s.stopClock(stop)
			s.silenceFollowers(true)
			s.run(2 * sweepEvery)
			s.HearFollower(s.now, early)
			early.From, early.AnsweredAt = 3, early.AnsweredAt.Add(time.Hour)
			s.HearFollower(s.now, early)
			s.run(2*time.Second - sweepEvery)
			s.silenceFollowers(false)
		}, withGrace - 5*time.Second},
		"all are silent for a while": {func(s *sweeper) {
			s.silenceFollowers(true)
			s.run(2 * time.Second)
			s.silenceFollowers(false)
		}, lease - 2*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSweeperOf(5)
			sess := s.open(lease, withGrace-lease)
			test.happen(s)
			s.wantEndIn(t, sess, test.endsIn)
		})
	}
}

func TestClocksThatDriftApartEarnNoGracePeriod(t *testing.T) {
	s := newSweeperOf(3)
	for range 200 {
		sess := s.open(3*time.Second, 5*time.Second)
		for range 32 {
			s.stopClock(time.Duration(float64(sweepEvery) * clock.MaxDrift))
			s.run(sweepEvery)
		}
		if !s.expired[sess.Token] {
			t.Fatal("it is still kept")
		}
	}
}

func TestMasterGoesByProxiesBesideOldFollowers(t *testing.T) {
	for stop, endsIn := range map[time.Duration]time.Duration{0: 500 * time.Millisecond, 4 * time.Second: 4500 * time.Millisecond} {
		s, p := newSweeper(), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
		s.followers = []*follower{{run: 2, isOld: true}, {run: 3, isOld: true}}
		s.SetQuorum(1)
		sess := s.open(3*time.Second, 5*time.Second)
		s.answerFor(2500*time.Millisecond, p)
		p.ahead += stop
		if s.answerFor(time.Second); s.expired[sess.Token] {
			t.Fatal("it has ended before the other proxy has answered")
		}
		s.answerFor(endsIn-400*time.Millisecond, p)
		if isExpired := s.expired[sess.Token]; isExpired != (stop == 0) {
			t.Errorf("after a stop of %v, expired is %v", stop, isExpired)
		}
	}
}

// With a shortest lease of 0.6 s, a proxy's answers may otherwise be only 0.3 s apart.
func TestSlowHandoverEarnsAGracePeriodOnlyForLeasesThatItTookHalfOf(t *testing.T) {
	const shortest = 600 * time.Millisecond
	for name, test := range map[string]struct{ chosen, granted, endsIn time.Duration }{
		"a long lease":              {3 * time.Second, 12 * time.Second, 3 * time.Second},
		"a short lease":             {shortest, 12 * time.Second, shortest + 5*time.Second},
		"the cell's lease":          {0, 12 * time.Second, 12 * time.Second},
		"the cell's was once short": {0, shortest, clock.PlusDrift(17 * time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			s, p := newSweeper(), &remoteProxy{id: 1, link: new(link.Table).Add(2)}
			s.shortestLease = test.granted
			sess := s.open(test.chosen, 5*time.Second)
			p.answer(s)
			note := s.HandOver(s.now)
			s.pause(310 * time.Millisecond)
			s.Table = NewTable(s.now, s.state, s.configured, Bounds{Min: shortest}, note)
			p.answer(s)
			s.Table = NewTable(s.now, s.state, s.configured, Bounds{Min: shortest}, s.HandOver(s.now))
			s.wantEndIn(t, sess, test.endsIn)
		})
	}
}

// The followers that make a quorum have stopped with the master.
func TestStopThatOnlyAProxyProvesEarnsAGracePeriod(t *testing.T) {
	s, p := newSweeperOf(3), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	p.answer(s)
	p.ahead += 4 * time.Second
	p.answer(s)
	s.wantEndIn(t, sess, 8*time.Second)
}

// The first answer was held up on its way, so the master's own clock shows two short gaps.
func TestGapOnAProxysClockBreaksItsStreak(t *testing.T) {
	s, p := newSweeperOf(3), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	p.answer(s)
	sess := s.open(3*time.Second, 5*time.Second)
	s.Hear(s.now, sess, p.link)
	held := p.echo(s)
	s.run(time.Second)
	s.Receive(s.now, p.link, held)
	s.run(time.Second)
	if s.answerFor(5*time.Second, p); s.expired[sess.Token] {
		t.Error("it has had no grace period")
	}
}

func TestSessionOpenedSinceTheHandoverIsJudgedByItsGapToo(t *testing.T) {
	const shortest = 600 * time.Millisecond
	s, p := newSweeper(), &remoteProxy{id: 1, link: new(link.Table).Add(2)}
	s.open(3*time.Second, 5*time.Second)
	p.answer(s)
	s.Table = NewTable(s.now, s.state, s.configured, Bounds{Min: shortest}, s.HandOver(s.now))
	sess := s.open(shortest, 5*time.Second)
	p.ahead += 390 * time.Millisecond
	p.answer(s)
	s.wantEndIn(t, sess, shortest+5*time.Second)
}

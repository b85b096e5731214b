package lease

import (
	"testing"
	"time"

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
	s, p := newSweeper(), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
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

func TestExpiryDoesNotWaitLongForAProxyThatHasDied(t *testing.T) {
	s, p := newSweeper(), &remoteProxy{id: 2, link: new(link.Table).Add(2)}
	sess := s.open(3*time.Second, 5*time.Second)
	s.answerFor(2500*time.Millisecond, p)
	if s.answerFor(pb.MaxEchoGap + 300*time.Millisecond); !s.expired[sess.Token] {
		t.Error("it is still kept")
	}
}

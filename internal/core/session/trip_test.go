package session_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A pipe is a session whose changes are made in order, at a cost for each, a round trip away.
type pipe struct {
	*client
	cost, trip time.Duration

	freeAt  clock.Instant
	replies []timed[uint64]
	calls   []timed[*session.Call] // by their deadlines

	made, refused, unknown int
	leastPause             time.Duration
}

type timed[T any] struct {
	at   clock.Instant
	item T
}

func newPipe(cost, trip time.Duration) *pipe {
	return &pipe{client: open(0), cost: cost, trip: trip, leastPause: time.Hour}
}

func (p *pipe) write(timeout time.Duration) {
	txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}
	call := p.ChangeBy(p.now, p.now.Add(timeout), txn, func(_ *pb.Reply, err error) {
		var overload session.Overload
		switch {
		case err == nil:
			p.made++
		case errors.As(err, &overload):
			p.refused++
			p.leastPause = min(p.leastPause, overload.RetryAfter)
		case errors.Is(err, session.ErrUnknownOutcome):
			p.unknown++
		}
	})
	p.calls = append(p.calls, timed[*session.Call]{p.now.Add(timeout), call})
}

// run offers so many writes a second, in bursts that are a gap apart. It counts their outcomes afresh.
func (p *pipe) run(length time.Duration, perSecond int, gap, timeout time.Duration) {
	p.made, p.refused, p.unknown = 0, 0, 0
	for passed := time.Duration(0); passed < length; passed += time.Millisecond {
		if passed%gap == 0 {
			for range time.Duration(perSecond) * gap / time.Second {
				p.write(timeout)
			}
		}
		requests, _ := p.sent()
		for _, r := range requests {
			p.freeAt = max(p.freeAt, p.now).Add(p.cost)
			p.replies = append(p.replies, timed[uint64]{p.freeAt.Add(p.trip), r.Id})
		}
		p.now = p.now.Add(time.Millisecond)
		for ; len(p.replies) > 0 && p.replies[0].at <= p.now; p.replies = p.replies[1:] {
			p.Receive(p.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: p.replies[0].item}}})
		}
		for ; len(p.calls) > 0 && p.calls[0].at <= p.now; p.calls = p.calls[1:] {
			p.Cancel(p.calls[0].item, context.DeadlineExceeded)
		}
	}
}

func TestOnlyTheExcessOfAnOverloadedSessionFails(t *testing.T) {
	for name, c := range map[string]struct {
		cost, trip, gap   time.Duration
		offered, possible int
	}{
		"its lanes are full":       {trip: 200 * time.Millisecond, gap: time.Millisecond, offered: 7000, possible: 5120},
		"they are far from enough": {trip: 200 * time.Millisecond, gap: time.Millisecond, offered: 20_000, possible: 5120},
		"its link is narrow":       {cost: 20 * time.Millisecond, gap: 10 * time.Millisecond, offered: 100, possible: 50},
		"its writes come together": {cost: 20 * time.Millisecond, gap: 300 * time.Millisecond, offered: 70, possible: 50},
	} {
		p := newPipe(c.cost, c.trip)
		p.run(4*time.Second, c.offered, c.gap, time.Second)
		p.run(4*time.Second, c.offered, c.gap, time.Second)
		if p.made < 4*c.possible*4/5 || p.unknown > p.made/50 || p.refused == 0 || p.leastPause < 10*time.Millisecond {
			t.Errorf("%s: %d were made, %d refused and %d of unknown outcome; one was told to wait %v", name, p.made, p.refused, p.unknown, p.leastPause)
		}
	}
}

func TestChangesThatCanBeMadeInTimeAreNotRefused(t *testing.T) {
	slow := newPipe(0, 700*time.Millisecond)
	if slow.run(8*time.Second, 1000, time.Millisecond, time.Second); slow.refused+slow.unknown > 0 {
		t.Errorf("in a slow cell, %d were refused and %d of unknown outcome", slow.refused, slow.unknown)
	}
	burst := newPipe(100*time.Microsecond, time.Millisecond)
	if burst.run(8*time.Second, 8000, 8*time.Second, 8*time.Second); burst.made != 64_000 {
		t.Errorf("of one burst that takes most of its time, %d were made", burst.made)
	}
	outage := newPipe(0, time.Millisecond)
	outage.freeAt = outage.now.Add(4 * time.Second)
	if outage.run(8*time.Second, 1000, time.Millisecond, 5*time.Second); outage.refused+outage.unknown > 0 {
		t.Errorf("across an outage, %d were refused and %d of unknown outcome", outage.refused, outage.unknown)
	}
}

func TestARefusalNeverSaysToTryAgainAtOnce(t *testing.T) {
	p := newPipe(0, 0)
	p.write(time.Nanosecond)
	requests, _ := p.sent()
	p.Receive(p.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: requests[0].Id, Error: shed}}})
	if p.refused != 1 || p.leastPause < 10*time.Millisecond {
		t.Errorf("%d were refused, and told to wait %v", p.refused, p.leastPause)
	}
}

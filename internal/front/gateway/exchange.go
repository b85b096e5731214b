package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// retryInterval is how often a question is repeated until it is answered. The proxy
// ignores a request that it is already waiting on, so this costs the master
// nothing, and it is the retry for one that an overloaded cell has refused.
const retryInterval = 500 * time.Millisecond

var (
	errNoMaster    = fmt.Errorf("%w: this gateway is in touch with no master; try another", bastion.ErrUnavailable)
	errKeptWaiting = pb.Errorf(pb.Code_OVERLOADED, "the cell is back, and has yet to find time for this machine; go on calling")
	errLineDead    = errors.New("the kept connection is dead")
	errNoSession   = pb.Errorf(pb.Code_INVALID, "give the secret of a session, from Open")
)

// An exchange is one question put to the proxy in the name of a caller's session.
type exchange struct {
	session uint64 // the secret; 0 to open one
	request uint64 // its number; 0 for a KeepAlive
	// ask makes the question, each time that it is to be sent.
	ask func() *pb.ClientFrame
	// answers is shown each frame that comes back, until it returns true.
	answers func(*pb.ServerFrame) bool
}

// dial connects to the proxy as the caller, whatever the hello says of who that is.
func (s service) dial(ctx context.Context, hello *pb.Hello) (net.Conn, *pb.Welcome, error) {
	hello.Principal = callerOf(ctx)
	hello.Seen = max(hello.Seen, seenBy(ctx))
	nc, welcome, err := s.Connect(ctx, hello)
	if refusal := refusePast(ctx, welcome); refusal != nil {
		return nil, welcome, refusal
	}
	if refusal := new(pb.Error); err != nil && !errors.As(err, &refusal) {
		err = fmt.Errorf("%w: %w", bastion.ErrUnavailable, err)
	}
	return nc, welcome, err
}

// run returns nil once the question is answered. It gives up when ctx ends, when the proxy
// is cut off, or when it has been without a master for the gateway's timeout. It leaves
// invalidations unacknowledged: whether a cache has obeyed is not for it to say (L4).
func (s service) run(ctx context.Context, x exchange) error {
	return caller.UntilCutOff(ctx, s.CutOffFor, func(ctx context.Context) error { return s.converse(ctx, x) })
}

// converse tries a kept line first. If that has died meanwhile it asks again on a new one, which is safe for every question (P8).
func (s service) converse(ctx context.Context, x exchange) error {
	if kept := s.takeLine(ctx, x); kept != nil {
		err := s.converseOn(ctx, kept, x, true)
		if !errors.Is(err, errLineDead) {
			return err
		}
		s.Lines.distrust(x.session)
	}
	l, began := s.Lines.newLine(x.session), time.Now()
	nc, _, err := s.dial(ctx, &pb.Hello{Session: x.session})
	if err != nil {
		s.Lines.discard(l)
		return err
	}
	l.seen = seenBy(ctx)
	l.Conn = wire.NewConn(nc, wire.ClientLimits)
	l.patience = max(leastLinePatience, 3*time.Since(began))
	return s.converseOn(ctx, l, x, false)
}

// converseOn keeps or discards the line.
func (s service) converseOn(ctx context.Context, l *line, x exchange, wasKept bool) error {
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	asked := make(chan int, 1)
	go func() { asked <- repeat(asking, l.Conn, x.ask) }()
	spare := context.AfterFunc(ctx, l.Hangup)
	err := s.awaitAnswer(ctx, l, x, wasKept)
	stopAsking()
	if isOpen := spare(); err != nil || !isOpen {
		s.Lines.discard(l)
		return err
	}
	if <-asked > 1 {
		l.repeatedThrough = max(l.repeatedThrough, x.request)
	}
	s.Lines.keep(l)
	return nil
}

func (s service) awaitAnswer(ctx context.Context, l *line, x exchange, wasKept bool) error {
	awaitsVouch := false
	endDoubt := func() bool { return false }
	if wasKept {
		endDoubt = s.Lines.doubt(ctx)
	}
	for inTouch := time.Now(); time.Since(inTouch) < s.Timeout+retryInterval; {
		f := &pb.ServerFrame{}
		err := receive(ctx, l, f, wasKept)
		endDoubt()
		if err != nil {
			return err
		}
		s.Seen.Note(f.Revision)
		if x.answers(f) {
			s.tellSeen(ctx)
			return nil
		}
		if f.Pong && !f.NoMaster {
			inTouch = time.Now()
		}
		if f.Pong {
			awaitsVouch = f.AwaitsVouch
		}
	}
	return noMaster(awaitsVouch)
}

// receive fails with errLineDead if a kept line breaks, or brings nothing for longer than a pong should take.
func receive(ctx context.Context, l *line, f *pb.ServerFrame, wasKept bool) error {
	if wasKept {
		defer time.AfterFunc(retryInterval+l.patience, l.Hangup).Stop()
	}
	switch err := l.Receive(f); {
	case err == nil:
		return nil
	case wasKept && ctx.Err() == nil:
		return errLineDead
	default:
		return fmt.Errorf("%w: %w", bastion.ErrUnavailable, errors.Join(ctx.Err(), err))
	}
}

func noMaster(awaitsVouch bool) error {
	if awaitsVouch {
		return fmt.Errorf("%w: %w", bastion.ErrUnavailable, pb.ErrAwaitsVouch)
	}
	return errNoMaster
}

// repeat asks until ctx ends.
func repeat(ctx context.Context, conn *wire.Conn, ask func() *pb.ClientFrame) (times int) {
	for more := true; more; more = clock.Sleep(ctx, retryInterval) {
		f := ask()
		f.Ping = true
		conn.Send(f, false)
		times++
	}
	return times
}

// request returns the reply to a request, or its error.
func (s service) request(ctx context.Context, session uint64, r *pb.Request) (*pb.Reply, error) {
	if err := r.Validate(); err != nil {
		return nil, err
	}
	r.Checksum = r.ComputeChecksum()
	var reply *pb.Reply
	err := s.run(ctx, exchange{
		session: session,
		request: r.Id,
		ask:     func() *pb.ClientFrame { return &pb.ClientFrame{Requests: []*pb.Request{r}} },
		answers: func(f *pb.ServerFrame) bool {
			for _, reply = range f.Replies {
				if reply.Id == r.Id && reply.Error.GetCode() != pb.Code_OVERLOADED {
					return true
				}
			}
			return false
		},
	})
	if err != nil {
		return nil, err
	}
	return reply, reply.Error.Err()
}

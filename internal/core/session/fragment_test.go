package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A slowLink joins a session to a proxy that answers everything at once. Each way, frames arrive in order at a fixed rate.
type slowLink struct {
	t              *testing.T
	s              *Session
	now            clock.Instant
	lease          time.Duration
	up, down       slowPipe
	takesFragments bool

	assembled  []byte
	fragments  int
	reconnects int
	unsafe     bool // the session has been in jeopardy
}

type slowPipe struct {
	bytesPerTick int
	frames       []pb.Message
	passed       int // of the first frame's bytes
}

const linkTick = 50 * time.Millisecond

// tick returns the frames that arrive, and whether another is partly there.
func (p *slowPipe) tick() (arrived []pb.Message, partial bool) {
	p.passed += p.bytesPerTick
	for len(p.frames) > 0 && p.frames[0].SizeVT() <= p.passed {
		p.passed -= p.frames[0].SizeVT()
		arrived, p.frames = append(arrived, p.frames[0]), p.frames[1:]
	}
	if len(p.frames) == 0 {
		p.passed = 0
	}
	return arrived, len(p.frames) > 0
}

func newSlowLink(t *testing.T, lease time.Duration, bytesPerSecond int, takesFragments bool) *slowLink {
	l := &slowLink{t: t, lease: lease, takesFragments: takesFragments}
	l.up.bytesPerTick = bytesPerSecond / int(time.Second/linkTick)
	l.down.bytesPerTick = l.up.bytesPerTick
	l.s, l.now = opened(lease, pb.DefaultCacheLease)
	if takesFragments {
		l.s.AllowFragments()
	}
	return l
}

// run reports whether done came true within two minutes.
func (l *slowLink) run(done func() bool) bool {
	for end := l.now.Add(2 * time.Minute); l.now < end && !done(); l.now = l.now.Add(linkTick) {
		if l.now >= l.s.Deadline() && l.s.Tick(l.now) {
			l.reconnect()
		}
		l.s.Flush(func(f *pb.ClientFrame, _ bool) { l.up.frames = append(l.up.frames, f) })
		sent, partial := l.up.tick()
		for _, f := range sent {
			l.serve(f.(*pb.ClientFrame))
		}
		if partial {
			l.down.frames = append(l.down.frames, &pb.ServerFrame{Receiving: true})
		}
		received, partial := l.down.tick()
		for _, f := range received {
			l.s.Receive(l.now, f.(*pb.ServerFrame))
		}
		if partial {
			l.s.Receive(l.now, &pb.ServerFrame{Receiving: true})
		}
		l.unsafe = l.unsafe || l.s.Err(l.now) != nil
	}
	return done()
}

func (l *slowLink) reconnect() {
	l.up.frames, l.down.frames, l.up.passed, l.down.passed, l.assembled = nil, nil, 0, 0, nil
	l.reconnects++
	l.s.Connected(l.now)
	if l.takesFragments {
		l.s.AllowFragments()
	}
}

func (l *slowLink) serve(f *pb.ClientFrame) {
	answer := &pb.ServerFrame{Pong: f.Ping, FragmentTaken: len(f.Fragment) > 0}
	if answer.FragmentTaken {
		l.assembled = append(l.assembled, f.Fragment...)
		l.fragments++
	}
	if f.LastFragment {
		whole, err := pb.DecodeClientFrame(l.assembled)
		if err != nil {
			l.t.Fatal(err)
		}
		f, l.assembled = whole, nil
	}
	if f.KeepAlive != 0 {
		leases := &pb.Leases{Session: int64(l.lease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
		l.down.frames = append(l.down.frames, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}})
	}
	for _, r := range f.Requests {
		reply := &pb.Reply{Id: r.Id}
		if r.Read != nil {
			reply.Answer = &pb.Answer{Version: 1, Contents: make([]byte, pb.MaxFile)}
		}
		answer.Replies = append(answer.Replies, reply)
	}
	l.down.frames = append(l.down.frames, answer)
}

// commit makes some changes at once, each to so many files of 250 kB, and reports whether all were answered.
func (l *slowLink) commit(changes, files int) bool {
	answered := 0
	for range changes {
		txn := &pb.Txn{}
		for i := range files {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/", i), Contents: make([]byte, 250_000)})
		}
		l.s.Change(l.now, txn, func(_ *pb.Reply, err error) {
			if err != nil {
				l.t.Fatal(err)
			}
			answered++
		})
	}
	return l.run(func() bool { return answered == changes })
}

func TestChangesThatOutlastTheLeaseCrossASlowLink(t *testing.T) {
	for name, c := range map[string]struct {
		lease                          time.Duration
		bytesPerSecond, changes, files int
		reconnects                     int
	}{
		"a short lease, and one change":      {3 * time.Second, 375_000, 1, 4, 0},
		"a short lease, and several changes": {3 * time.Second, 125_000, 8, 1, 0},
		"the usual lease":                    {pb.DefaultSessionLease, 50_000, 2, 4, 1},
	} {
		l := newSlowLink(t, c.lease, c.bytesPerSecond, true)
		if done := l.commit(c.changes, c.files); !done || l.unsafe || l.reconnects != c.reconnects {
			t.Errorf("%s: done is %v after %d reconnections, and jeopardy %v", name, done, l.reconnects, l.unsafe)
		}
	}
}

func TestFragmentsAreSentOnlyWhereTheyAreNeededAndUnderstood(t *testing.T) {
	for name, l := range map[string]*slowLink{
		"the usual lease": newSlowLink(t, pb.DefaultSessionLease, 100<<20, true),
		"an older proxy":  newSlowLink(t, 3*time.Second, 100<<20, false),
	} {
		if done := l.commit(2, 4); !done || l.fragments > 0 {
			t.Errorf("%s: done is %v after %d fragments", name, done, l.fragments)
		}
	}
	l := newSlowLink(t, 3*time.Second, 100<<20, true)
	if done := l.commit(10, 4); !done || l.fragments > 20 {
		t.Errorf("on a wide link, done is %v after %d fragments", done, l.fragments)
	}
}

func TestKnownIssueAnswerThatOutlastsTheLeaseNeverArrives(t *testing.T) {
	knownbug.Expect(t, func() error {
		l, answered := newSlowLink(t, 3*time.Second, 50_000, true), false
		l.s.Read(l.now, "/f", false, func(_ *Answer, err error) { answered = err == nil })
		if !l.run(func() bool { return answered }) {
			return fmt.Errorf("the read was not answered in %d connections", l.reconnects)
		}
		return nil
	})
}

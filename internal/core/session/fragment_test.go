package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A slowLink joins a session to a proxy that answers everything at once. Each way, frames arrive in order at a fixed rate.
type slowLink struct {
	t              *testing.T
	s              *Session
	now            clock.Instant
	lease          time.Duration
	up, down       slowPipe
	takesFragments bool
	fileSize       int

	assembled  []byte
	fragments  int
	replies    heldReplies
	reconnects int
	unsafe     bool // the session has been in jeopardy
}

// heldReplies are those that wait at the proxy for an allowance, as in a wire.Conn.
type heldReplies struct {
	frames           []*pb.ServerFrame
	limited, waiting bool
	allowance, sent  int
	fragments        int
}

func (h *heldReplies) release() (frames []pb.Message) {
	for len(h.frames) > 0 && !h.waiting {
		f := h.frames[0]
		rest := pb.Encode(f)[h.sent:]
		n := len(rest)
		if h.limited {
			n = min(n, max(h.allowance, 1))
		}
		h.waiting = n < len(rest)
		if h.waiting || h.sent > 0 {
			f = &pb.ServerFrame{Fragment: rest[:n], LastFragment: !h.waiting}
			h.fragments++
		}
		frames, h.allowance, h.sent = append(frames, f), h.allowance-n, h.sent+n
		if !h.waiting {
			h.frames, h.sent = h.frames[1:], 0
		}
	}
	return frames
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
	l.replies = heldReplies{}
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
	if f.ReplyAllowance > 0 {
		l.replies.limited, l.replies.waiting, l.replies.allowance = true, false, int(f.ReplyAllowance)
	}
	if f.KeepAlive != 0 {
		leases := &pb.Leases{Session: int64(l.lease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
		l.down.frames = append(l.down.frames, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}})
	}
	for _, r := range f.Requests {
		reply := &pb.Reply{Id: r.Id}
		if r.Read != nil {
			reply.Answer = &pb.Answer{Version: 1, Contents: make([]byte, l.fileSize), Cacheable: true}
		}
		l.replies.frames = append(l.replies.frames, &pb.ServerFrame{Replies: []*pb.Reply{reply}})
	}
	l.down.frames = append(l.down.frames, answer)
	l.down.frames = append(l.down.frames, l.replies.release()...)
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

// read reads so many files of one size at once, and reports whether all were answered.
func (l *slowLink) read(files, size int) bool {
	l.fileSize = size
	answered := 0
	for i := range files {
		l.s.Read(l.now, fmt.Sprint("/", i), false, func(a *Answer, err error) {
			if err == nil && len(a.Node.Data) == size {
				answered++
			}
		})
	}
	return l.run(func() bool { return answered == files })
}

func TestAnswersThatOutlastTheLeaseCrossASlowLink(t *testing.T) {
	for name, c := range map[string]struct {
		lease                       time.Duration
		bytesPerSecond, files, size int
		reconnects                  int
	}{
		"a short lease, and one file":         {3 * time.Second, 50_000, 1, pb.MaxFile, 0},
		"a short lease, and several files":    {3 * time.Second, 125_000, 8, pb.MaxFile, 0},
		"a short lease, and many small files": {3 * time.Second, 50_000, 200, 2000, 0},
		"the usual lease":                     {pb.DefaultSessionLease, 12_000, 2, pb.MaxFile, 1},
	} {
		l := newSlowLink(t, c.lease, c.bytesPerSecond, true)
		if done := l.read(c.files, c.size); !done || l.unsafe || l.reconnects != c.reconnects {
			t.Errorf("%s: done is %v after %d reconnections, and jeopardy %v", name, done, l.reconnects, l.unsafe)
		}
	}
}

func TestRepliesAreLimitedOnlyWhereThatIsNeededAndUnderstood(t *testing.T) {
	for name, l := range map[string]*slowLink{
		"the usual lease": newSlowLink(t, pb.DefaultSessionLease, 100<<20, true),
		"an older proxy":  newSlowLink(t, 3*time.Second, 100<<20, false),
	} {
		if done := l.read(8, pb.MaxFile); !done || l.replies.limited {
			t.Errorf("%s: done is %v, and limited is %v", name, done, l.replies.limited)
		}
	}
	l := newSlowLink(t, 3*time.Second, 100<<20, true)
	if done := l.read(40, pb.MaxFile); !done || l.replies.fragments > 40 {
		t.Errorf("on a wide link, done is %v after %d fragments", done, l.replies.fragments)
	}
}

// C4.
func TestAnAnswerWhoseFragmentsAnInvalidationOvertakesIsNotCached(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		l, answered := newSlowLink(t, 3*time.Second, 50_000, true), false
		l.fileSize, l.s.reader.cache.freeBytes = 50_000, 1<<20
		l.s.Read(l.now, "/f", false, func(_ *Answer, err error) { answered = err == nil })
		l.run(func() bool { return len(l.s.replies.frame) > 0 })
		if overtaken {
			l.down.frames = append(l.down.frames, &pb.ServerFrame{Invalidations: []*pb.Invalidation{{Epoch: 1, Id: 1, Name: "/f"}}})
		}
		l.run(func() bool { return answered })
		if cached := l.s.reader.cached(l.now, "/f", false) != nil; !answered || cached == overtaken {
			t.Errorf("with overtaken %v, answered is %v and cached %v", overtaken, answered, cached)
		}
	}
}

func TestASessionLeavesAConnectionWhoseFragmentsMakeNoFrame(t *testing.T) {
	for name, fragment := range map[string][]byte{"garbage": {0xff}, "too large": make([]byte, pb.MaxClientFrame+1)} {
		l := newSlowLink(t, 3*time.Second, 50_000, true)
		l.s.Receive(l.now, &pb.ServerFrame{Fragment: fragment, LastFragment: true})
		if l.s.Deadline() > l.now || !l.s.Tick(l.now) {
			t.Errorf("%s: it stays", name)
		}
	}
}

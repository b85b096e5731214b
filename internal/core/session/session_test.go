package session_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// The scripts in internal/core/master/testdata run sessions against a master. These
// tests are for what a script cannot see: the exact end of a lease, and what a
// client believes while its message is on the way.

const (
	askedAt                  = clock.Instant(1)
	sessionLease, cacheLease = 12 * time.Second, 4 * time.Second
)

// A client is a session whose master is the test.
type client struct {
	*session.Session
	now clock.Instant
}

// open returns a client that asked for its session at askedAt, and had to wait a second.
func open(cacheBytes int) *client {
	cfg := session.Config{CacheBytes: cacheBytes, Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}}
	c := &client{session.New(askedAt, cfg), askedAt.Add(time.Second)}
	c.Connected(askedAt)
	leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease), Grace: int64(time.Minute)}
	c.answer(&pb.Reply{Opened: &pb.Opened{Epoch: 1, Secret: 1, Leases: leases}})
	return c
}

// sent returns the requests and removals of interest since it was last called.
func (c *client) sent() (requests []*pb.Request, forgets []*pb.Forget) {
	c.Flush(func(f *pb.ClientFrame, _ bool) {
		for _, r := range f.Requests {
			if len(r.Forgets) == 0 {
				requests = append(requests, r)
			}
			forgets = append(forgets, r.Forgets...)
		}
	})
	return requests, forgets
}

// answer replies to the one request that is waiting to be sent.
func (c *client) answer(r *pb.Reply) {
	requests, _ := c.sent()
	r.Id = requests[0].Id
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{r}})
}

// fill reads a name twice, so that the client is never taken to be scanning.
func (c *client) fill(name string) {
	c.Read(c.now, name, false, func(*session.Answer, error) {})
	c.answer(&pb.Reply{Answer: &pb.Answer{Version: 1, Cacheable: true}})
	c.Cached(c.now, name, false)
}

func (c *client) caches(name string) bool { return c.Cached(c.now, name, false) != nil }

// earliestEnd is when a master with the fastest clock may take a lease to be over (L2).
func earliestEnd(lease time.Duration) clock.Instant {
	return askedAt.Add(time.Duration(float64(lease) / (1 + clock.MaxDrift)))
}

func TestLeasesRunFromTheSendLessDrift(t *testing.T) {
	c := open(1 << 20)
	if c.fill("/f"); !c.caches("/f") || c.Err(c.now) != nil {
		t.Fatal("the client has no leases to begin with")
	}
	if c.now = earliestEnd(cacheLease); c.caches("/f") {
		t.Error("the cache answers when its lease may be over")
	}
	if c.Err(earliestEnd(sessionLease)) == nil {
		t.Error("the session is safe when its lease may be over")
	}
}

// L4: the cell may act on each of these messages before the client hears back.
func TestClientLetsGoBeforeItSaysSo(t *testing.T) {
	t.Run("release", func(t *testing.T) {
		c := open(0)
		claim := c.Acquire(c.now, &pb.Acquire{Path: "/l"}, func(*pb.Sequencer, error) {})
		if c.answer(&pb.Reply{Grant: &pb.Sequencer{Path: "/l", Number: 1}}); c.Holding(c.now, claim) != nil {
			t.Fatal("the lock is not held to begin with")
		}
		if c.Release(c.now, claim, func(error) {}); c.Holding(c.now, claim) == nil {
			t.Error("the client still acts as holder")
		}
	})
	t.Run("close", func(t *testing.T) {
		c := open(1 << 20)
		if c.fill("/f"); !c.caches("/f") {
			t.Fatal("the file is not cached to begin with")
		}
		if c.Close(c.now, func() {}); c.caches("/f") {
			t.Error("the cache still answers")
		}
	})
	t.Run("eviction", func(t *testing.T) {
		c := open(1)
		c.fill("/f")
		if _, forgets := c.sent(); len(forgets) != 1 || c.caches("/f") {
			t.Errorf("a cache with no room removes interest in %v, and answers: %v", forgets, c.caches("/f"))
		}
	})
}

func TestReadsOfOneNameShareAnAnswerOnlyIfItIsKept(t *testing.T) {
	for _, cacheable := range []bool{true, false} {
		c := open(1 << 20)
		var versions []uint64
		read := func() *session.Call {
			return c.Read(c.now, "/f", false, func(a *session.Answer, err error) {
				if err == nil {
					versions = append(versions, a.Version)
				}
			})
		}
		read()
		c.Cancel(read(), context.Canceled)
		read()
		asked, _ := c.sent()
		if len(asked) != 1 {
			t.Fatalf("three reads sent %d requests", len(asked))
		}
		c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: asked[0].Id, Answer: &pb.Answer{Version: 1, Cacheable: cacheable}}}})
		want := []uint64{1, 1}
		if !cacheable { // a write may have been acknowledged between that answer and the last read
			c.answer(&pb.Reply{Answer: &pb.Answer{Version: 2}})
			want[1] = 2
		}
		if !slices.Equal(versions, want) {
			t.Errorf("with cacheable %v the reads saw versions %v, not %v", cacheable, versions, want)
		}
	}
}

// P8: a refusal says that nothing happened only if it is of the one sending.
func TestChangeFailsAsOverloadedOnlyIfItCannotHaveBeenTaken(t *testing.T) {
	for name, c := range map[string]struct{ shed, resent, fails bool }{
		"shed": {shed: true, fails: true}, "refused by the master": {}, "shed after a move": {shed: true, resent: true},
	} {
		s := open(0)
		var got error
		s.ChangeBy(s.now, s.now.Add(time.Second), &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) { got = err })
		if c.resent {
			s.sent()
			s.Connected(s.now)
		}
		s.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED, Shed: c.shed}})
		if (got != nil) != c.fails {
			t.Errorf("%s: the caller was told %v", name, got)
		}
	}
}

func TestReadDoesNotWaitForAWatchThatTheMasterHolds(t *testing.T) {
	c := open(1 << 20)
	c.Watch(c.now, "/f", func(*session.Answer, error) {})
	c.answer(&pb.Reply{Answer: &pb.Answer{Version: 1, Cacheable: true}})
	c.Receive(c.now, &pb.ServerFrame{Invalidations: []*pb.Invalidation{{Name: "/f"}}})
	if asked, _ := c.sent(); len(asked) != 1 || !asked[0].Read.Wait {
		t.Fatalf("it asked %v, not only for news", asked)
	}
	var version uint64
	c.Read(c.now, "/f", false, func(a *session.Answer, _ error) { version = a.Version })
	c.answer(&pb.Reply{Answer: &pb.Answer{Version: 1, Unchanged: true}})
	if version != 1 {
		t.Errorf("the read saw version %d, though the change is held up", version)
	}
}

func TestAnswerThatMayNotBeCachedIsKnownButNeverServed(t *testing.T) {
	c := open(1 << 20)
	c.Read(c.now, "/f", false, func(*session.Answer, error) {})
	c.answer(&pb.Reply{Answer: &pb.Answer{Version: 3, Contents: []byte("three")}})
	if c.caches("/f") {
		t.Fatal("an answer was served without leave to cache it")
	}
	var got string
	c.Read(c.now, "/f", false, func(a *session.Answer, _ error) { got = a.Node.Data })
	asked, _ := c.sent()
	if len(asked) != 1 || asked[0].Read.GetKnown() != 3 {
		t.Fatalf("it asked %v, want a read that knows version 3", asked)
	}
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: asked[0].Id, Answer: &pb.Answer{Version: 3, Unchanged: true}}}})
	if got != "three" || c.caches("/f") {
		t.Errorf("the read got %q, and the cache serves it: %v", got, c.caches("/f"))
	}
}

func TestLateAnswerThatMayNotBeCachedDoesNotReplaceOneThatMay(t *testing.T) {
	c := open(1 << 20)
	c.Read(c.now, "/f", false, func(*session.Answer, error) {})
	c.Watch(c.now, "/f", func(*session.Answer, error) {})
	asked, _ := c.sent()
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{
		{Id: asked[1].Id, Answer: &pb.Answer{Version: 2, Cacheable: true}},
		{Id: asked[0].Id, Answer: &pb.Answer{Version: 1}},
	}})
	if a := c.Cached(c.now, "/f", false); a == nil || a.Version != 2 {
		t.Errorf("the cache serves %v", a)
	}
}

func TestNoFrameHasMoreRequestsThanAProxyTakes(t *testing.T) {
	c := open(0)
	for range 2 * pb.MaxFrameRequests {
		c.Acquire(c.now, &pb.Acquire{Path: "/l", Wait: true}, func(*pb.Sequencer, error) {})
		asked, _ := c.sent()
		c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: asked[len(asked)-1].Id}}}) // the claim is queued
	}
	c.Connected(c.now) // it sends every Await again
	all := &pb.ClientFrame{}
	c.Flush(func(f *pb.ClientFrame, _ bool) {
		if _, err := pb.DecodeClientFrame(pb.Encode(f)); err != nil {
			t.Error(err)
		}
		all.Requests = append(all.Requests, f.Requests...)
	})
	if _, err := pb.DecodeClientFrame(pb.Encode(all)); err == nil {
		t.Errorf("a proxy would take all %d in one", len(all.Requests))
	}
}

// With no time passing, the grace period cannot be what ends the session.
func TestCellsWordEndsASessionAtOnce(t *testing.T) {
	for name, tell := range map[string]func(*client){
		"in a frame": func(c *client) { c.sent(); c.Receive(c.now, &pb.ServerFrame{Ended: true}) },
		"in a reply": func(c *client) { c.answer(&pb.Reply{Error: session.ErrExpired}) },
	} {
		var result error
		c := open(0)
		c.Acquire(c.now, &pb.Acquire{Path: "/l"}, func(_ *pb.Sequencer, err error) { result = err })
		if tell(c); !errors.Is(result, session.ErrExpired) || !errors.Is(c.Err(c.now), session.ErrExpired) {
			t.Errorf("told %s, the claim ends with %v, and the session with %v", name, result, c.Err(c.now))
		}
	}
}

// A cell that has been down for longer than a lease and the grace period answers
// an Open whose leases, counted from the request, ran out long ago.
func TestSessionThatOpensLateRenewsRatherThanExpires(t *testing.T) {
	cfg := session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}}
	c := &client{session.New(askedAt, cfg), askedAt.Add(time.Hour)}
	c.Connected(askedAt)
	leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease), Grace: int64(time.Minute)}
	c.answer(&pb.Reply{Opened: &pb.Opened{Secret: 1, Leases: leases}})
	if state, _ := c.Lease(c.now); state != session.Jeopardy {
		t.Fatalf("before any renewal the state is %d, not jeopardy", state)
	}

	c.Tick(c.now)
	renewal := &pb.Renewal{Leases: leases}
	c.Flush(func(f *pb.ClientFrame, _ bool) { renewal.KeepAlive = f.KeepAlive })
	c.Receive(c.now, &pb.ServerFrame{Renewal: renewal})
	if err := c.Err(c.now); err != nil {
		t.Error(err)
	}
}

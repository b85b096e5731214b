package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A scanner is a client whose master answers at once, and keeps its interests as a cell would.
type scanner struct {
	*client
	t         *testing.T
	interests map[string]bool
	logged    int // interests ever added
	scanned   int
}

func newScanner(t *testing.T) *scanner {
	return &scanner{client: open(1 << 30), t: t, interests: map[string]bool{}}
}

// serve answers all that the client sends.
func (s *scanner) serve() {
	for {
		reply := &pb.ServerFrame{}
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			if f.KeepAlive != 0 {
				leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease), Grace: int64(time.Minute)}
				reply.Renewal = &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases, Epoch: 1}
			}
			for _, r := range f.Requests {
				reply.Replies = append(reply.Replies, s.reply(r))
			}
		})
		if reply.Renewal == nil && reply.Replies == nil {
			return
		}
		s.Receive(s.now, reply)
	}
}

func (s *scanner) reply(r *pb.Request) *pb.Reply {
	for _, f := range r.Forgets {
		if s.caches(f.Name) {
			s.t.Errorf("it gave back %s, and still serves it", f.Name)
		}
		delete(s.interests, f.Name)
	}
	if r.Read == nil {
		return &pb.Reply{Id: r.Id}
	}
	if r.Read.Interest != 0 && !s.interests[r.Read.Name] {
		s.interests[r.Read.Name] = true
		s.logged++
	}
	return &pb.Reply{Id: r.Id, Answer: &pb.Answer{Version: 1, Cacheable: r.Read.Interest != 0}}
}

func (s *scanner) wait(d time.Duration) {
	const step = 100 * time.Millisecond
	for range d / step {
		s.now = s.now.Add(step)
		s.Tick(s.now)
		s.serve()
	}
}

// lookUp reads as the library does, and reports whether that was a hit.
func (s *scanner) lookUp(name string, statOnly bool) (hit bool) {
	if s.Cached(s.now, name, statOnly) != nil {
		return true
	}
	answered := false
	s.Read(s.now, name, statOnly, func(a *session.Answer, err error) { answered = err == nil && a.Version == 1 })
	if s.serve(); !answered {
		s.t.Fatalf("a read of %s got no answer", name)
	}
	return false
}

// scan reads names that it never has before.
func (s *scanner) scan(names int) {
	for range names {
		s.scanned++
		s.lookUp(fmt.Sprint("/once", s.scanned), false)
	}
}

// pass reads each of the same names, and counts the hits.
func (s *scanner) pass(names int) (hits int) {
	for i := range names {
		if s.lookUp(fmt.Sprint("/again", i), false) {
			hits++
		}
	}
	return hits
}

func TestAScanCostsTheCellFewInterestsAndOnlyForAWhile(t *testing.T) {
	for name, step := range map[string]func(*scanner){
		"fast": func(s *scanner) { s.scan(100); s.wait(time.Second) },
		"slow": func(s *scanner) { s.scan(1); s.wait(20 * time.Second) },
		"metadata first": func(s *scanner) {
			s.lookUp(fmt.Sprint("/once", s.scanned+1), true)
			s.scan(1)
			s.wait(time.Second)
		},
	} {
		s := newScanner(t)
		for range 150 {
			step(s)
		}
		if s.logged > 16 || len(s.interests) != 0 {
			t.Errorf("%s: %d names cost %d interests, of which %d remain", name, s.scanned, s.logged, len(s.interests))
		}
	}
}

func TestFewNamesAreHitsFromTheSecondReadHoweverLate(t *testing.T) {
	s := newScanner(t)
	s.pass(16)
	s.wait(10 * time.Minute)
	if hits := s.pass(16); hits != 16 {
		t.Errorf("%d of 16 were hits", hits)
	}
}

func TestAClientThatReadsItsNamesAgainIsNeverRefused(t *testing.T) {
	s := newScanner(t)
	for names := 10; names < 10_000; names *= 2 {
		s.pass(names)
		if hits := s.pass(names); hits != names {
			t.Fatalf("%d of %d were hits", hits, names)
		}
	}
}

func TestALoopBecomesHitsAfterAScan(t *testing.T) {
	for _, c := range []struct {
		names, passes int
		pause         time.Duration
	}{{1, 2, 0}, {64, 2, 0}, {100, 3, 0}, {1024, 3, 0}, {5000, 3, 5 * time.Minute}, {40_000, 3, 0}} {
		s := newScanner(t)
		s.scan(1000)
		for range c.passes {
			s.pass(c.names)
			s.wait(c.pause)
		}
		if hits := s.pass(c.names); hits != c.names {
			t.Errorf("%+v: %d were hits", c, hits)
		}
	}
}

func TestANameThatRecursWithinAScanBecomesAHit(t *testing.T) {
	s := newScanner(t)
	s.scan(1000)
	for range 100 {
		s.scan(127) // too many for the sample of all misses, and in step with a sample of every 32nd
		s.pass(1)
	}
	if s.pass(1) != 1 {
		t.Error("it is still a miss")
	}
}

func TestAScanLeavesWhatIsWatchedOrHasBeenHit(t *testing.T) {
	s := newScanner(t)
	s.pass(3)
	s.pass(3)
	s.scan(1000)
	for _, name := range []string{"/once1", "/watched"} { // on probation, and new
		s.Watch(s.now, name, func(*session.Answer, error) {})
	}
	s.wait(3 * time.Minute)
	if len(s.interests) != 5 || !s.interests["/once1"] || !s.interests["/watched"] || s.pass(3) != 3 {
		t.Errorf("it has interests in %v", s.interests)
	}
}

func TestCreditFromALoopPaysForOnlySoMuchOfAScan(t *testing.T) {
	s := newScanner(t)
	for range 4 {
		s.pass(10_000)
	}
	s.scan(20_000)
	if scanned := s.logged - 10_000; scanned > 4096 {
		t.Errorf("the scan cost %d interests", scanned)
	}
	if s.wait(3 * time.Minute); len(s.interests) != 10_000 {
		t.Errorf("%d interests remain", len(s.interests))
	}
}

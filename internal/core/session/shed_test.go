package session_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestAfterASheddingOnlyChangesThatWouldBeShedAreRefusedUnsent(t *testing.T) {
	for name, c := range map[string]struct {
		queued, answered int
		later, timeout   time.Duration
		refused          bool
	}{
		"the queue is as long": {queued: 20, timeout: time.Second, refused: true},
		"it has shrunk":        {queued: 20, answered: 1, timeout: time.Second},
		"there was none":       {queued: 2, timeout: time.Second},
		"time has passed":      {queued: 20, later: time.Second, timeout: time.Second},
		"a longer timeout":     {queued: 20, timeout: time.Minute},
		"no deadline":          {queued: 20},
	} {
		s := open(0)
		var got error
		write := func(timeout time.Duration) {
			var deadline clock.Instant
			if timeout > 0 {
				deadline = s.now.Add(timeout)
			}
			got = nil
			s.ChangeBy(s.now, deadline, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) { got = err })
		}
		for range c.queued + 1 {
			write(time.Second)
		}
		requests, _ := s.sent()
		replies := []*pb.Reply{{Id: requests[c.queued].Id, Error: &pb.Error{Code: pb.Code_OVERLOADED, Shed: true}}}
		for _, r := range requests[:c.answered] {
			replies = append(replies, &pb.Reply{Id: r.Id})
		}
		s.Receive(s.now, &pb.ServerFrame{Replies: replies})

		s.now = s.now.Add(c.later)
		write(c.timeout)
		if requests, _ = s.sent(); errors.Is(got, session.ErrOverloaded) != c.refused || (len(requests) == 0) != c.refused {
			t.Errorf("%s: the caller was told %v, and %d requests were sent", name, got, len(requests))
		}
	}
}

// A cell that is short of memory keeps a change in a new lane waiting, and takes those in the old ones.
func TestChangeTakesTheLowestFreeLane(t *testing.T) {
	s := open(0)
	write := func() *session.Call {
		return s.Change(s.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(*pb.Reply, error) {})
	}
	write()
	stuck := write()
	sent, _ := s.sent()
	s.Receive(s.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: sent[0].Id}}})
	s.Cancel(stuck, errors.New("timed out"))
	write()
	if sent, _ = s.sent(); sent[0].Change.Lane != 0 {
		t.Errorf("with no other in flight, a change took lane %d", sent[0].Change.Lane)
	}
}

// The session cannot tell a refusal for want of room at the proxy from the master's, after which the change may yet be made.
func TestKnownIssueChangeThatWasOnceRefusedCannotBeShed(t *testing.T) {
	s := open(0)
	var got error
	s.ChangeBy(s.now, s.now.Add(5*time.Second), &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) { got = err })
	for _, shed := range []bool{false, true} {
		requests, _ := s.sent()
		if len(requests) != 1 {
			t.Fatalf("it has sent %v", requests)
		}
		s.Receive(s.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: requests[0].Id, Error: &pb.Error{Code: pb.Code_OVERLOADED, Shed: shed}}}})
		s.now = s.now.Add(50 * time.Millisecond)
		s.Tick(s.now)
	}
	knownbug.Expect(t, func() error {
		if !errors.Is(got, session.ErrOverloaded) {
			return errors.New("its caller is left to wait for the deadline")
		}
		return nil
	})
}

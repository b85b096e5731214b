package session_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAfterASheddingOnlyChangesThatWouldBeShedAreRefusedUnsent(t *testing.T) {
	for name, c := range map[string]struct {
		queued, answered int
		later, timeout   time.Duration
		refused          bool
	}{
		"the queue is as long":   {queued: 20, timeout: time.Second, refused: true},
		"it has shrunk a little": {queued: 20, answered: 5, later: 900 * time.Millisecond, timeout: time.Second, refused: true},
		"it has shrunk enough":   {queued: 20, answered: 6, timeout: time.Second},
		"there was none":         {queued: 2, timeout: time.Second},
		"time has passed":        {queued: 20, later: time.Second, timeout: time.Second},
		"a longer timeout":       {queued: 20, timeout: time.Minute},
		"no deadline":            {queued: 20},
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

var (
	noRoom   = &pb.Error{Code: pb.Code_OVERLOADED} // its frame says so
	shed     = &pb.Error{Code: pb.Code_OVERLOADED, Shed: true}
	byMaster = &pb.Error{Code: pb.Code_OVERLOADED} // or by an older proxy
)

// Each sending of a change meets the next refusal. Nil is a connection that breaks before any reply. Then the caller gives up.
func TestChangeIsKnownToHaveHadNoEffectOnlyIfEverySendingWasTurnedAway(t *testing.T) {
	errGaveUp := errors.New("gave up")
	for name, c := range map[string]struct {
		refusals []*pb.Error
		want     error
	}{
		"no room, then shed":           {[]*pb.Error{noRoom, noRoom, shed}, session.ErrOverloaded},
		"no room":                      {[]*pb.Error{noRoom, noRoom}, errGaveUp},
		"the master had it first":      {[]*pb.Error{byMaster, noRoom, shed}, session.ErrUnknownOutcome},
		"the master had it in between": {[]*pb.Error{noRoom, byMaster, noRoom}, session.ErrUnknownOutcome},
		"a reply was lost":             {[]*pb.Error{noRoom, nil, noRoom, shed}, session.ErrUnknownOutcome},
		"the last is unanswered":       {[]*pb.Error{noRoom, nil}, session.ErrUnknownOutcome},
	} {
		s := open(0)
		var got error
		call := s.ChangeBy(s.now, s.now.Add(5*time.Second), &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) { got = err })
		for _, refusal := range c.refusals {
			requests, _ := s.sent()
			if len(requests) != 1 {
				t.Fatalf("%s: it has sent %v", name, requests)
			}
			if refusal == nil {
				s.Connected(s.now)
				continue
			}
			s.Receive(s.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: requests[0].Id, Error: refusal}}, NoRoom: refusal == noRoom})
			s.now = s.now.Add(300 * time.Millisecond)
			s.Tick(s.now)
		}
		s.Cancel(call, errGaveUp)
		if !errors.Is(got, c.want) || !errors.Is(c.want, session.ErrUnknownOutcome) && errors.Is(got, session.ErrUnknownOutcome) {
			t.Errorf("%s: the caller was told %v", name, got)
		}
	}
}

func TestChangeThatNeverFindsRoomIsShedHalfwayToItsDeadline(t *testing.T) {
	s := open(0)
	var got error
	deadline := s.now.Add(10 * time.Second)
	s.ChangeBy(s.now, deadline, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) { got = err })
	for ; got == nil && s.now < deadline; s.now = s.now.Add(time.Millisecond) {
		s.Tick(s.now)
		requests, _ := s.sent()
		for _, r := range requests {
			if left := deadline.Sub(s.now); time.Duration(r.Timeout) != left {
				t.Fatalf("with %v left, it told the proxy of %v", left, time.Duration(r.Timeout))
			}
			s.Receive(s.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Error: noRoom}}, NoRoom: true})
		}
	}
	if left := deadline.Sub(s.now); !errors.Is(got, session.ErrOverloaded) || left < 4900*time.Millisecond || left > 6*time.Second {
		t.Errorf("with %v left, the caller was told %v", left, got)
	}
}

func TestAChangeWithNoDeadlineIsShedOnlyIfNoMasterMayHaveIt(t *testing.T) {
	shed := &pb.Error{Code: pb.Code_OVERLOADED, Shed: true}
	for name, c := range map[string]struct {
		op          *pb.Op
		moves, ends bool
	}{
		"a write":            {op: &pb.Op{Kind: pb.Op_WRITE, Path: "/f"}, ends: true},
		"one sent elsewhere": {op: &pb.Op{Kind: pb.Op_WRITE, Path: "/f"}, moves: true},
		"a join":             {op: &pb.Op{Kind: pb.Op_CREATE, Path: "/f", Ephemeral: true}},
		"a deletion":         {op: &pb.Op{Kind: pb.Op_DELETE, Path: "/f"}},
	} {
		s := open(0)
		var got error
		s.Change(s.now, &pb.Txn{Ops: []*pb.Op{c.op}}, func(_ *pb.Reply, err error) { got = err })
		requests, _ := s.sent()
		if c.moves {
			s.Connected(s.now)
			s.sent()
		}
		s.Receive(s.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: requests[0].Id, Error: shed}}, RetryAfterMillis: 3000})
		var told session.Overload
		if errors.As(got, &told) != c.ends || c.ends && (!errors.Is(got, session.ErrOverloaded) || told.RetryAfter != 3*time.Second) {
			t.Errorf("%s: the caller was told %v, and to wait %v", name, got, told.RetryAfter)
		}
	}
}

func TestASessionsGrowingQueueIsRefusedUnsent(t *testing.T) {
	s := open(0)
	var waiting []*pb.Request
	offered, refused, sent := 0, 0, 0
	for range 20 {
		for range 3 {
			offered++
			s.Change(s.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) {
				if errors.Is(err, session.ErrOverloaded) {
					refused++
				}
			})
		}
		requests, _ := s.sent()
		sent += len(requests)
		waiting = append(waiting, requests...)
		s.now = s.now.Add(200 * time.Millisecond)
		s.Receive(s.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: waiting[0].Id}}})
		waiting = waiting[1:]
	}
	if len(waiting) > 15 || refused+sent != offered {
		t.Errorf("of %d, %d were refused and %d sent, of which %d still wait", offered, refused, sent, len(waiting))
	}
}

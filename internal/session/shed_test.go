package session_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
)

func TestAfterASheddingOnlyHopelessChangesAreRefusedUnsent(t *testing.T) {
	for name, c := range map[string]struct {
		queued, answered int
		later, patience  time.Duration
		refused          bool
	}{
		"the queue is as long": {queued: 20, patience: time.Second, refused: true},
		"it has shrunk":        {queued: 20, answered: 1, patience: time.Second},
		"there was none":       {queued: 2, patience: time.Second},
		"time has passed":      {queued: 20, later: time.Second, patience: time.Second},
		"a more patient call":  {queued: 20, patience: time.Minute},
		"no deadline":          {queued: 20},
	} {
		s := open(0)
		var got error
		write := func(patience time.Duration) {
			var deadline clock.Instant
			if patience > 0 {
				deadline = s.now.Add(patience)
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
		write(c.patience)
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

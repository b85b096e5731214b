package session_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// Or an impatient caller could have the cell hold, and then send, any number of answers.
func TestACancelledReadKeepsItsPlaceUntilItIsAnswered(t *testing.T) {
	const window = 128
	c := open(1 << 20)
	var sent []*pb.Request
	for i := range 3 * window {
		call := c.Read(c.now, fmt.Sprint("/", i), false, func(*session.Answer, error) {})
		requests, _ := c.sent()
		sent = append(sent, requests...)
		c.Cancel(call, context.Canceled)
	}
	if len(sent) != window {
		t.Fatalf("%d reads are out, with a window of %d", len(sent), window)
	}
	for i := range 10 {
		c.Read(c.now, fmt.Sprint("/later", i), false, func(*session.Answer, error) {})
	}
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: sent[0].Id, Answer: &pb.Answer{}}}})
	if requests, _ := c.sent(); len(requests) != 1 {
		t.Errorf("one answer let %d reads go", len(requests))
	}
	c.Connected(c.now)
	if requests, _ := c.sent(); len(requests) != 10 {
		t.Errorf("on a new connection %d of 10 reads were sent", len(requests))
	}
}

func TestAcknowledgementsFitInTheFramesThatAProxyAccepts(t *testing.T) {
	const many = pb.MaxFrameParts + 1
	c := open(1 << 20)
	for id := range uint64(many) {
		c.Receive(c.now, &pb.ServerFrame{Invalidations: []*pb.Invalidation{{Epoch: 1, Id: id, Name: "/f"}}})
	}
	acks := 0
	c.Flush(func(f *pb.ClientFrame, _ bool) {
		acks += len(f.Acks)
		if err := pb.CheckParts(pb.Encode(f), f, pb.MaxFrameParts); err != nil {
			t.Error(err)
		}
	})
	if acks != many {
		t.Errorf("%d of %d invalidations were acknowledged", acks, many)
	}
}

// A principal that has used its share of session memory may be allowed one change at a time.
func TestRefusedChangesFollowOneAnotherWithoutABackoff(t *testing.T) {
	const changes = 5
	c := open(1 << 20)
	for range changes {
		c.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(*pb.Reply, error) {})
	}
	refuse := func(requests []*pb.Request) {
		for _, r := range requests {
			c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Error: pb.Errorf(pb.Code_OVERLOADED, "later")}}})
		}
	}
	requests, _ := c.sent()
	refuse(requests)
	c.now = c.now.Add(100 * time.Millisecond)
	c.Tick(c.now)
	requests, _ = c.sent()
	refuse(requests[1:])
	for done := 1; done < changes; done++ {
		c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: requests[0].Id}}})
		requests, _ = c.sent()
		if len(requests) != 1 {
			t.Fatalf("after %d changes had got through, %d were sent", done, len(requests))
		}
	}
}

func TestAChangeSaysOnANewConnectionHowLongItHasWaited(t *testing.T) {
	c := open(1 << 20)
	c.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(*pb.Reply, error) {})
	first, _ := c.sent()
	c.now = c.now.Add(300 * time.Millisecond)
	c.Connected(c.now)
	moved, _ := c.sent()
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: moved[0].Id, Error: pb.Errorf(pb.Code_OVERLOADED, "later")}}})
	c.now = c.now.Add(100 * time.Millisecond)
	c.Tick(c.now)
	refused, _ := c.sent() // the master counts that time itself
	if first[0].WaitedMillis != 0 || moved[0].WaitedMillis != 300 || moved[0].IsAltered() || refused[0].WaitedMillis != 0 {
		t.Errorf("it sent %v, %v and %v", first, moved, refused)
	}
}

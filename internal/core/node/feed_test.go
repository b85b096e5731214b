package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAFloodOfFeedsTakesBoundedMemoryWhileNoAnswerCanLeave(t *testing.T) {
	const flood = 700
	c := newCell(t)
	m, id := c.awaitMaster(), uint64(0)
	call := func(client, token uint64, r *pb.Request) {
		id++
		r.Id = id
		m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), Calls: []*pb.Call{{Client: client, Session: token, Request: r}}})
	}
	for _, name := range []string{"greedy", "modest"} {
		call(1, 0, &pb.Request{Open: &pb.Open{Principal: &pb.Principal{Name: name, Role: pb.Principal_ADMIN}}})
		c.run(500 * time.Millisecond)
	}
	greedy, modest := m.state.Sessions.Slots()[0].Token, m.state.Sessions.Slots()[1].Token
	feed := &pb.Feed{Path: "/f", Since: m.state.Revision()}
	call(1, greedy, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, pb.MaxFile)}}}}})
	c.run(time.Second)

	for range 2 { // the room comes back
		m.sent = nil
		c.withholdEvidence(time.Millisecond)
		for range flood {
			call(1, greedy, &pb.Request{Feed: feed})
		}
		c.run(100 * time.Millisecond)
		call(2, modest, &pb.Request{Feed: feed})
		c.run(20 * time.Millisecond)
		c.withholdEvidence(0)
		c.run(time.Second)

		pages, refused := map[uint64]int{}, 0
		for _, batch := range m.sent {
			for _, r := range batch.Replies {
				pages[r.Clients[0]] += len(r.Reply.Feed.GetPages())
				if r.Reply.Error.GetCode() == pb.Code_OVERLOADED {
					refused++
				}
			}
		}
		most := budget.Server{}.MasterPool() / pb.MaxFile
		if pages[1] < most/2 || pages[1] > most || pages[1]+refused != flood {
			t.Fatalf("the flood got %d pages, of %d that fit, and %d refusals", pages[1], most, refused)
		}
		if pages[2] != 1 {
			t.Fatal("another principal got no page")
		}
	}
}

package session_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// missBesideAPoll returns a client that has both unanswered, and the versions that its reads have returned.
func missBesideAPoll(t *testing.T) (c *client, poll, read *pb.Request, got *[]uint64) {
	t.Helper()
	c, got = open(1<<20), new([]uint64)
	c.watch("/f", new([]uint64))
	c.reply(c.onlyRequest(t), 1, true)
	c.invalidate("/f")
	poll = c.onlyRequest(t)
	for range 2 {
		c.Read(c.now, "/f", false, func(a *session.Answer, _ error) { *got = append(*got, a.Version) })
	}
	return c, poll, c.onlyRequest(t), got
}

func (c *client) refuse(r *pb.Request) {
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Error: pb.Errorf(pb.Code_OVERLOADED, "look in the cache")}}})
}

func TestReadsEndFromTheCacheOnceAPollHasFilledIt(t *testing.T) {
	c, poll, read, got := missBesideAPoll(t)
	c.reply(poll, 2, true)
	c.refuse(read)
	c.now = c.now.Add(100 * time.Millisecond)
	c.Tick(c.now)
	if again, _ := c.sent(); !slices.Equal(*got, []uint64{2, 2}) || len(again) > 0 || !c.caches("/f") {
		t.Errorf("the reads returned %v, it sent %v, and its cache answers: %v", *got, again, c.caches("/f"))
	}
}

// P4. The poll's answer may be from before the read began.
func TestReadTakesAPollsAnswerOnlyAsACacheHit(t *testing.T) {
	for name, answer := range map[string]func(*client, *pb.Request){
		"without leave": func(c *client, poll *pb.Request) { c.reply(poll, 2, false) },
		"overtaken": func(c *client, poll *pb.Request) {
			c.invalidate("/f")
			c.reply(poll, 2, true)
		},
		"after the cache lease": func(c *client, poll *pb.Request) {
			c.now = earliestEnd(cacheLease)
			c.reply(poll, 2, true)
		},
	} {
		c, poll, read, got := missBesideAPoll(t)
		answer(c, poll)
		c.refuse(read)
		c.sent()
		c.now = c.now.Add(100 * time.Millisecond)
		c.Tick(c.now)
		again, _ := c.sent()
		if len(*got) > 0 || !slices.ContainsFunc(again, func(r *pb.Request) bool { return r.Id == read.Id }) {
			t.Errorf("%s: the reads returned %v, and it sent %v", name, *got, again)
		}
	}
}

package master_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// An expiry is a few bytes in the log, and much work to apply. Thousands in one
// entry once kept a master from its heartbeats until it was deposed.
func TestExpiriesAreSpreadOverEntriesAsFastAsTheLogTakesThem(t *testing.T) {
	const sessions, interests = 1200, 20
	const window = 6144/(1+interests) + 1
	c := newCell(t)
	for i := range sessions {
		c.open(fmt.Sprint(i), administrator)
	}
	c.settle()
	for _, cl := range c.clients {
		for i := range interests {
			c.readToCache(cl, fmt.Sprint("/", i))
		}
		c.settle()
	}
	for _, cl := range c.clients {
		cl.frozen = true
	}

	c.logHeld, c.largestEntry = true, 0
	c.advance(13 * time.Second)
	c.logHeld = false
	c.settle()
	if ended := sessions - c.state.Sessions.Len(); ended > window {
		t.Errorf("%d expiries had piled up in a log that stood still", ended)
	}
	c.advance(50 * time.Millisecond)
	if left := c.state.Sessions.Len(); left > 0 || c.largestEntry*interests > 1024 {
		t.Fatalf("%d sessions are left; one entry ended %d, with %d interests each", left, c.largestEntry, interests)
	}
}

func TestOneSessionCannotFillTheLogAheadOfOthers(t *testing.T) {
	c := newCell(t)
	c.open("flooder", administrator)
	c.open("other", administrator)
	c.settle()
	const flood = 1000
	var order []string
	write := func(cl *client) {
		txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/" + cl.name}}}
		cl.session.Change(c.now, txn, func(*pb.Reply, error) { order = append(order, cl.name) })
	}
	c.logHeld = true
	for range flood {
		write(c.clients[0])
	}
	c.settle()
	write(c.clients[1])
	c.settle()
	c.logHeld = false
	c.advance(time.Second)
	if ahead := slices.Index(order, "other"); len(order) != flood+1 || ahead > flood/4 {
		t.Fatalf("of %d writes, %d came before the other session's", len(order), ahead)
	}
}

func TestFloodOfChangesCannotStarveReads(t *testing.T) {
	const writers, writes, reads = 20, 10, 8
	c := newCell(t)
	for i := range writers + 1 {
		c.open(fmt.Sprint(i), administrator)
	}
	c.settle()
	c.logHeld = true
	contents, answered := make([]byte, pb.MaxFile), 0
	for _, cl := range c.clients[1:] {
		for range writes {
			cl.session.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/" + cl.name, Contents: contents}}}, func(*pb.Reply, error) {})
		}
	}
	for range reads { // each in a batch of its own, while the log takes one entry
		c.clients[0].session.Fetch(c.now, &pb.Read{Name: "/"}, func(*session.Answer, error) { answered++ })
		c.settle()
		c.master.Applied(c.now, c.apply(c.log[0]))
		c.log = c.log[1:]
	}
	if c.settle(); answered != reads {
		t.Fatalf("%d of %d reads were answered, though none needs the log", answered, reads)
	}
}

func TestSessionThatFillsItsWindowPausesOnlyIfOthersWrite(t *testing.T) {
	for _, others := range []bool{false, true} {
		c := newCell(t)
		c.open("bulk", administrator)
		c.open("other", administrator)
		c.settle()
		done := 0
		write := func(cl *client, size int) {
			txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/" + cl.name, Contents: make([]byte, size)}}}
			cl.session.Change(c.now, txn, func(*pb.Reply, error) { done += size / pb.MaxFile })
		}
		for i := 0; others && i < 5; i++ { // one after another
			write(c.clients[1], 1)
			c.settle()
		}
		write(c.clients[0], pb.MaxFile)
		write(c.clients[0], pb.MaxFile)
		c.logHeld = true
		c.settle()
		c.advance(tick)
		c.logHeld = false
		if c.settle(); (done == 1) != others {
			t.Errorf("with other writers %v, %d of 2 large writes went at once", others, done)
		}
		if c.advance(time.Second); done != 2 {
			t.Errorf("with other writers %v, %d of 2 large writes were ever done", others, done)
		}
	}
}

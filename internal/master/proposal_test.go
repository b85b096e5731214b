package master_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// An expiry is a few bytes in the log, and much work to apply. Thousands in one
// entry once kept a master from its heartbeats until it was deposed.
func TestExpiriesAreSpreadOverEntries(t *testing.T) {
	const sessions, interests = 500, 20
	c := newCell(t)
	for i := range sessions {
		c.open(fmt.Sprint(i), administrator)
	}
	c.settle()
	for _, cl := range c.clients {
		for i := range interests {
			c.read(cl, fmt.Sprint("/", i))
		}
	}
	c.settle()
	for _, cl := range c.clients {
		cl.frozen = true
	}

	c.logHeld, c.largestEntry = true, 0
	c.advance(13 * time.Second)
	c.logHeld = false
	c.settle()
	if left := c.state.SessionCount(); left > 0 || c.largestEntry*interests > 1024 {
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

package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
)

// A crowded cell has one writer, and many watchers of /f.
type crowded struct {
	*cell
	seen []uint64 // by each watcher
}

func newCrowded(t *testing.T, watchers int) *crowded {
	c := &crowded{newCell(t), make([]uint64, watchers)}
	for i := range watchers + 1 {
		c.open(fmt.Sprint(i), administrator)
	}
	c.advance(2 * tick)
	for i, cl := range c.clients[1:] {
		cl.session.Watch(c.now, "/f", func(a *session.Answer, _ error) { c.seen[i] = a.Version })
	}
	c.advance(2 * tick)
	return c
}

// write returns where the change's revision will be put.
func (c *crowded) write(path string) *uint64 {
	revision := new(uint64)
	txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: path}}}
	c.clients[0].session.Change(c.now, txn, func(r *pb.Reply, _ error) { *revision = r.GetRevision() })
	c.advance(2 * tick)
	return revision
}

func (c *crowded) current(revision uint64) (n int) {
	for _, seen := range c.seen {
		if seen == revision && revision != 0 {
			n++
		}
	}
	return n
}

func TestCrowdIsToldNoFasterThanItAcknowledges(t *testing.T) {
	c := newCrowded(t, 1500)
	for _, cl := range c.clients[1:] {
		cl.frozen = true
	}
	told := func() (n int) {
		for _, cl := range c.clients[1:] {
			n += min(len(cl.inbox), 1)
		}
		return n
	}
	revision := c.write("/f")
	if told() == 0 || told() == len(c.seen) {
		t.Fatalf("%d of %d were told before any had acknowledged", told(), len(c.seen))
	}
	if c.advance(500 * time.Millisecond); told() != len(c.seen) {
		t.Fatalf("the silent ones kept all but %d from being told", told())
	}
	for _, cl := range c.clients {
		cl.frozen = false
	}
	if c.advance(2 * tick); c.current(*revision) != len(c.seen) {
		t.Fatalf("%d watchers have the change", c.current(*revision))
	}
}

func TestThrongIsToldByItsRenewalsAlone(t *testing.T) {
	c := newCrowded(t, 300)
	c.master.SetThrong(len(c.seen) - 1)
	revision := c.write("/f")
	if *revision != 0 {
		t.Fatal("the change did not wait for the renewals")
	}
	// Sooner than any cache lease lapses, so they have all acknowledged.
	if c.advance(pb.DefaultCacheLease * 3 / 4); c.current(*revision) != len(c.seen) {
		t.Fatalf("%d watchers have the change", c.current(*revision))
	}
}

func TestWriterWhoKeepsRousingACrowdSlowsOnlyItself(t *testing.T) {
	c := newCrowded(t, 1500)
	revision, writes := c.write("/f"), 1
	for ; c.current(*revision) == len(c.seen); writes++ {
		if revision = c.write("/f"); writes > 100 {
			t.Fatal("it was never slowed")
		}
	}
	if other := c.write("/g"); writes < 3 || *other == 0 {
		t.Fatalf("it was slowed after %d writes, and a write to another name got revision %d", writes, *other)
	}
	if c.advance(time.Second); c.current(*revision) != len(c.seen) {
		t.Fatalf("only %d watchers came to have its last change", c.current(*revision))
	}
}

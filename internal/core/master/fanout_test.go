package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A watchedCell has one writer, and many watchers of /f.
type watchedCell struct {
	*cell
	seen []uint64 // by each watcher
}

func newWatchedCell(t *testing.T, watchers int) *watchedCell {
	c := &watchedCell{newCell(t), make([]uint64, watchers)}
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
func (c *watchedCell) write(path string) *uint64 {
	revision := new(uint64)
	txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: path}}}
	c.clients[0].session.Change(c.now, txn, func(r *pb.Reply, _ error) { *revision = r.GetRevision() })
	c.advance(2 * tick)
	return revision
}

func (c *watchedCell) current(revision uint64) (n int) {
	for _, seen := range c.seen {
		if seen == revision && revision != 0 {
			n++
		}
	}
	return n
}

func TestPacedFanoutGoesNoFasterThanItIsAcknowledged(t *testing.T) {
	c := newWatchedCell(t, 1500)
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

func TestFanoutTooLargeToPaceIsLeftToRenewals(t *testing.T) {
	c := newWatchedCell(t, 300)
	c.master.SetPacedFanoutMax(len(c.seen) - 1)
	revision := c.write("/f")
	if *revision != 0 {
		t.Fatal("the change did not wait for the renewals")
	}
	// Sooner than any cache lease lapses, so they have all acknowledged.
	if c.advance(time.Duration(c.leases.Cache) * 3 / 4); c.current(*revision) != len(c.seen) {
		t.Fatalf("%d watchers have the change", c.current(*revision))
	}
}

func TestSmallFanoutDoesNotWaitForALargeOne(t *testing.T) {
	c := newWatchedCell(t, 3000)
	reader := c.clients[1]
	reader.session.Read(c.now, "/g", false, func(*session.Answer, error) {})
	c.advance(2 * tick)
	for _, cl := range c.clients[2:] {
		cl.frozen = true
	}
	large, small := c.write("/f"), c.write("/g")
	if *large != 0 || *small == 0 {
		t.Fatalf("the large one got revision %d, and the small one %d", *large, *small)
	}
}

// invalidations returns how many all the clients have been sent.
func (c *watchedCell) invalidations() (n uint64) {
	for _, cl := range c.clients {
		n += cl.session.Stats().Invalidations
	}
	return n
}

func TestWriterWhoKeepsCausingLargeFanoutsDelaysOnlyItsWatchers(t *testing.T) {
	c := newWatchedCell(t, 1500)
	revision, writes := c.write("/f"), 1
	for ; c.current(*revision) == len(c.seen); writes++ {
		if revision = c.write("/f"); writes > 100 {
			t.Fatal("its watchers were never put off")
		}
	}
	if other := c.write("/g"); writes < 3 || *other == 0 {
		t.Fatalf("they were put off after %d writes, and a write to another name got revision %d", writes, *other)
	}
	before := c.invalidations()
	for range 20 {
		if revision = c.write("/f"); *revision == 0 {
			t.Fatal("a write to a busy name had to wait")
		}
	}
	if after := c.invalidations(); after != before {
		t.Errorf("writes to a busy name caused %d invalidations", after-before)
	}
	if c.advance(time.Second); c.current(*revision) != len(c.seen) {
		t.Fatalf("only %d watchers came to have its last change", c.current(*revision))
	}
}

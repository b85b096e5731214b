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

package node_test

import (
	"testing"
	"time"
)

// Otherwise a start would have to apply every audit since the last one.
func TestIdleStoreIsFlushedNowAndThen(t *testing.T) {
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	c.run(time.Second)
	r.node.Durable(r.saved)
	before := r.flushes
	c.run(70 * time.Second)
	if flushes := r.flushes - before; flushes != 2 {
		t.Errorf("%d flushes were asked for in 70 s", flushes)
	}
}

func TestStoreThatFlushesItselfIsLeftAlone(t *testing.T) {
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	c.run(time.Second)
	before := r.flushes
	for range 4 {
		r.node.Durable(r.saved)
		c.run(10 * time.Second)
	}
	if r.flushes != before {
		t.Error("a flush was asked for")
	}
}

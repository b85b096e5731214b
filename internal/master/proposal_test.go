package master_test

import (
	"fmt"
	"testing"
	"time"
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

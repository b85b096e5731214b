package master_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/core/session"
)

// interests counts the names, of those given, in which any session has an interest.
func (c *cell) interests(names []string) (n int) {
	for _, name := range names {
		for range c.state.Interests.Sessions(name) {
			n++
		}
	}
	return n
}

func TestEveryDroppedEntryLosesItsInterest(t *testing.T) {
	for fault, script := range map[string]struct{ before, after string }{
		"none":                  {"advance 0s", "advance 0s"},
		"a broken connection":   {"a cut", "a heal\na reconnect"},
		"no master":             {"depose", "elect"},
		"a failover":            {"hold-log", "failover\nresume-log"},
		"a broken link":         {"stall", "break-link\nresume"},
		"a log that is held up": {"hold-log", "resume-log"},
	} {
		t.Run(fault, func(t *testing.T) {
			c := newCell(t)
			c.cacheBytes = 4 << 20
			c.script("open a w")
			names := make([]string, 10_000)
			for i := range names {
				names[i] = fmt.Sprint("/", i)
				c.readToCache(c.client("a"), names[i])
			}
			c.settle()
			if n := c.interests(names); n != len(names) {
				t.Fatalf("there are %d interests to begin with", n)
			}

			// A change during a lapse, and then a failover, voids every entry, and they are dropped once they have been unread for 10 s.
			c.script("a freeze\nadvance 5s\nw write /0 x\nfailover\na thaw\nadvance 6s")
			c.script(script.before + "\nadvance 4s\n" + script.after + "\nadvance 2m")
			if n := c.interests(names); n > 0 {
				t.Errorf("%d interests are left", n)
			}
		})
	}
}

// Within one log entry, interests are removed before they are added.
func TestInterestIsRemovedThoughItWasStillOnItsWay(t *testing.T) {
	c := newCell(t)
	c.cacheBytes = 1
	c.script("open a\nhold-log\na write /x 1\na write /y 2") // with two entries in flight, the next goes on filling
	a := c.client("a").session
	read := a.Read(c.now, "/f", false, func(*session.Answer, error) {})
	c.settle()
	a.Cancel(read, context.Canceled)
	c.script("advance 3s\nresume-log\nadvance 1s") // a KeepAlive evicts the entry
	if c.interests([]string{"/f"}) > 0 {
		t.Error("the interest is left")
	}
}

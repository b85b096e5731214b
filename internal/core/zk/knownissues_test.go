package zk_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueZooKeeperEventWaitsForTheNextPing(t *testing.T) {
	c := newRig(t).watching(get("/a", true))
	idle := func(d time.Duration) {
		for range d / zk.TickEvery {
			c.pass(zk.TickEvery)
			for len(c.keepAlives) > 0 {
				c.renew()
			}
		}
	}
	idle(timeout / 2)
	c.ask(ping)
	idle(timeout * 3 / 5) // some clients ping only after two thirds
	c.expect("pong")
	c.events(10, 11, event(11, changed, "/a"))
	c.pass(zk.TickEvery)
	knownbug.Expect(t, func() error {
		if len(c.keepAlives) > 0 || slices.Contains(c.heard, "changed /a") {
			return nil
		}
		c.ask(ping)
		idle(2 * zk.TickEvery)
		slices.Sort(c.heard)
		c.expect("changed /a", "pong")
		return errors.New("the event came only after a ping")
	})
}

func TestKnownIssueWatchFiresForAChangeThatItHasReadIfTheCellKeepsNoNote(t *testing.T) {
	z := newCell(t)
	z.refusesNotes = true
	z.multi(z.admin, making("/hidden"), making("/open"))
	z.setReaders("", "/hidden")
	c := z.move(z.state.ZKRevision(), "/hidden")
	z.do(c, set("/open"), get("/open", true))
	c = z.move(c.seen, "/hidden", "/open")
	knownbug.Expect(t, func() error {
		if len(c.heard) > 0 {
			return fmt.Errorf("the client got %q", c.heard)
		}
		return nil
	})
}

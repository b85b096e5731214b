package zk_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A relay says that it is cut off in any outage of a second.
func TestKnownIssueShortChangeOfMasterDisconnectsZooKeepersClients(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.send(set("/a"))
	c.pass(time.Second)
	c.expect()
	c.receive(&pb.ServerFrame{Pong: true, NoMaster: true, CutOff: true})
	c.pass(timeout/3 - time.Second - zk.TickEvery)
	knownbug.Expect(t, func() error {
		if slices.Contains(c.heard, "hangup") {
			return errors.New("it hung up within a third of the timeout")
		}
		return nil
	})
}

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
	c.send(ping)
	idle(timeout * 3 / 5) // some clients ping only after two thirds
	c.expect("pong")
	c.events(10, 11, event(11, changed, "/a"))
	c.pass(zk.TickEvery)
	knownbug.Expect(t, func() error {
		if len(c.keepAlives) > 0 || slices.Contains(c.heard, "changed /a") {
			return nil
		}
		c.send(ping)
		idle(2 * zk.TickEvery)
		slices.Sort(c.heard)
		c.expect("changed /a", "pong")
		return errors.New("the event came only after a ping")
	})
}

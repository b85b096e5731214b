package zk_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/pb"
)

// idle passes time with a master that renews at once. It returns for how long the session had gone unrenewed at the end.
func (c *client) idle(d time.Duration) (unrenewed time.Duration) {
	for range d / zk.TickEvery {
		c.pass(zk.TickEvery)
		unrenewed += zk.TickEvery
		for len(c.keepAlives) > 0 {
			c.renew()
			unrenewed = 0
		}
	}
	return unrenewed
}

// finishWrite answers the oldest call. Any other is a check of the lease, which a renewal overtakes.
func (c *client) finishWrite(zxid uint64) {
	c.calls = slices.DeleteFunc(c.calls, func(r *pb.Request) bool { return r.Change == nil })
	c.results(zxid, &pb.ZKResult{Zxid: zxid})
	c.idle(time.Second / 2)
}

// Rust's libraries take each packet for the answer to their oldest request.
func TestEachPingIsAnsweredInItsTurn(t *testing.T) {
	for _, silence := range []time.Duration{0, timeout / 3, timeout * 2 / 3} {
		c := newRig(t).open(named("a"))
		c.pass(silence)
		c.ask(set("/a"), ping, ping, set("/b"), ping)
		c.pass(timeout / 4)
		c.expect()
		equal(t, len(c.call().Change.Zk.Ops), 1)
		c.finishWrite(1)
		c.expect("#1 at 1", "pong", "pong")
		c.finishWrite(2)
		c.expect("#4 at 2", "pong")
	}
}

func TestPingsThatWaitTheirTurnRenewTheSession(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	want := []string{"#1 at 1"}
	for range 10 {
		c.pass(timeout / 3)
		c.ask(ping)
		want = append(want, "pong")
	}
	c.expect()
	c.finishWrite(1)
	c.expect(want...)
}

// Whatever its pings have been like, it gets no pong.
func TestAnUnreadClientIsRenewedUntilItsBeliefHasRunOutAndThenSentAway(t *testing.T) {
	for _, silence := range []time.Duration{0, timeout / 3, timeout * 2 / 3} {
		c := newRig(t).open(named("a"))
		c.pass(silence)
		c.ask(ping)
		c.expect("pong")
		c.ask(set("/a"))
		c.unread = true
		c.idle(timeout / 5)
		equal(t, c.isHurried, false)
		unrenewed := c.idle(timeout*2/3 + time.Second - timeout/5)
		c.expect()
		equal(t, c.isHurried, true)
		equal(t, unrenewed <= timeout/4, true)
		c.idle(zk.TickEvery)
		c.expect("hangup")
	}
}

func TestAClientIsNotSilentWhileTheServerDoesNotReadIt(t *testing.T) {
	for _, ends := range []func(*client){
		func(c *client) { c.unread = false },    // the last reply has found it dead
		func(c *client) { c.backlogged = true }, // now that is its own doing
	} {
		c := takeSlowRepliesUnread(t)
		ends(c)
		c.pass(2 * timeout)
		equal(t, len(c.keepAlives), 0)
		c.expect("hangup")
	}
}

// takeSlowRepliesUnread returns a client of which nothing has been read for four timeouts.
func takeSlowRepliesUnread(t *testing.T) *client {
	c := newRig(t).open(named("a"))
	c.ask(slices.Repeat([]fields{set("/a"), ping}, 9)...)
	c.unread = true
	for i := range 8 {
		c.idle(timeout / 2)
		c.finishWrite(1)
		c.expect(fmt.Sprintf("#%d at 1", 2*i+1), "pong")
	}
	return c
}

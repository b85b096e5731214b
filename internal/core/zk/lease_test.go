package zk_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// renewLast answers only the newest KeepAlive, as after an outage.
func (c *client) renewLast() {
	c.keepAlives = c.keepAlives[max(len(c.keepAlives)-1, 0):]
	c.renew()
}

func TestNothingIsSentUnlessTheLeaseOutlastsTheClientsPatience(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.send(ping)
	c.pass(timeout / 3)
	c.renew()
	c.expect("pong")
	c.renewLast()

	c.send(ping)
	c.pass(timeout/3 + 1100*time.Millisecond) // it would just do, but for drift
	c.renew()
	c.expect()
	c.renewLast()
	c.expect("pong")
}

func TestAPongWaitsForAnOutageAndNoLonger(t *testing.T) {
	for outage := zk.TickEvery; outage < timeout*2/3; outage += 5 * zk.TickEvery {
		c := newRig(t).open(named("a"))
		c.pass(timeout / 3)
		c.send(ping)
		c.pass(outage)
		c.expect()
		c.renewLast()
		c.expect("pong")
		c.pass(timeout)
		equal(t, len(c.keepAlives), 0)
	}
}

// No time passes by the front's clock, which may have stopped.
func TestAnAnswerWaitsForARenewalThatWasAskedForAfterItsRequest(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.send(fields{jute.Opcode(77)})
	c.send(ping, get("/a", false), fields{jute.Opcode(77)})
	c.results(1, &pb.ZKResult{})
	c.expect()
	c.renew()
	c.expect("#1 error -6")
	c.renew()
	c.expect("pong", "#3 at 1", "#4 error -6")
}

func TestAnEventWaitsForTheMastersWordAndRenewsNothing(t *testing.T) {
	c := newRig(t).watching(fields{jute.OpAddWatch, "/a", 0})
	c.events(10, 11, event(11, changed, "/a"))
	c.expect()
	c.check(c.granted)
	c.expect("changed /a")

	c.events(11, 12, event(12, deleted, "/a"))
	c.check(timeout*2/3 + time.Second) // the front's clock has stopped; this would just do, but for drift
	c.pass(time.Second / 2)
	c.expect()
	equal(t, len(c.keepAlives)+len(c.calls), 0)
	c.ask(ping)
	c.expect("pong", "deleted /a")
}

func TestACheckThatWasSlowOrRefusedIsMadeAgain(t *testing.T) {
	c := newRig(t).watching(get("/a", true))
	c.events(10, 11, event(11, changed, "/a"))
	c.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED}})
	c.pass(timeout / 3)
	c.check(c.granted - timeout/3)
	c.expect()
	c.check(c.granted - timeout/3)
	c.expect("changed /a")
}

func TestTheReplyToASlowCallWaitsForTheMastersWordAgain(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.pass(time.Second)
	c.results(1, &pb.ZKResult{Zxid: 1})
	equal(t, len(c.keepAlives), 0)
	c.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_EXPIRED}})
	c.expect("hangup")
}

func TestAReplyDoesNotWaitForACheckThatIsRefused(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.pass(time.Second)
	c.results(1, &pb.ZKResult{Zxid: 1})
	c.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED}})
	c.pass(time.Second / 2)
	c.renew()
	c.expect("#1 at 1")
}

// The C library sends no ping while it awaits a reply.
func TestAClientThatOnlyAwaitsItsRepliesGetsThem(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.backlogged = true
	c.ask(get("/a", false))
	c.pass(timeout * 3 / 5)
	equal(t, len(c.keepAlives), 0)
	c.backlogged = false
	c.pass(zk.TickEvery)
	c.results(1, &pb.ZKResult{})
	c.expect()
	c.renew()
	c.expect("#1 at 1")
}

func TestASilentClientIsRenewedOnceForItsRepliesUnlessItTakesThem(t *testing.T) {
	for _, takesReplies := range []bool{false, true} {
		c := newRig(t).open(named("a"))
		c.ask(set("/a"), get("/a", false), set("/a"))
		for i := range 2 {
			c.pass(timeout * 3 / 5)
			c.backlogged = takesReplies
			c.results(1, &pb.ZKResult{Zxid: 1})
			equal(t, len(c.keepAlives) > 0, i == 0 || takesReplies)
			if i == 0 {
				c.renew()
			}
			c.backlogged = false
		}
	}
}

func TestAClientThatMovesIsGreetedThoughARenewalIsLostOrLate(t *testing.T) {
	r := newRig(t)
	old := r.open(named("a"))
	c := r.dial(named("a"), zkpacket.Connect(0, timeout, 9, old.password))
	c.granted = old.granted
	c.keepAlives = nil // the relay took the old connection for the live one
	c.attach(2)
	equal(t, len(c.keepAlives), 1)
	c.pass(timeout * 3 / 5)
	c.renew()
	c.expect()
	c.renewLast()
	c.expect("session of 6s")
}

// A relay says that it is cut off in any outage of a second.
func TestAShortChangeOfMasterDisconnectsNobody(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.pass(time.Second)
	c.receive(&pb.ServerFrame{Pong: true, NoMaster: true, CutOff: true})
	c.pass(timeout/3 - time.Second - 2*zk.TickEvery)
	c.expect()
	c.receive(&pb.ServerFrame{CutOff: true}) // another server has a master
	c.pass(zk.TickEvery)
	c.expect("hangup")
}

func TestPacketsThatWereReadLateRenewOnlyOnceTheClientsMachineAnswers(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.pass(timeout * 3 / 5)
	c.readLag = timeout / 2
	c.isUnreachable = true
	c.send(set("/a"), ping)
	c.results(1, &pb.ZKResult{Zxid: 1})
	c.pass(time.Second)
	equal(t, len(c.keepAlives), 0)
	c.expect()
	c.isUnreachable = false
	c.pass(zk.TickEvery)
	c.renew()
	c.expect("#1 at 1", "pong")
}

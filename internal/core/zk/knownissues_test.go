package zk_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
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

// kazoo waits for a pong for a third of its timeout, less up to 0.4 s.
func TestKnownIssueShortChangeOfMasterSuspendsKazoo(t *testing.T) {
	c := newRig(t).open(named("a"))
	patience := timeout/3 - 400*time.Millisecond
	c.pass(patience)
	c.send(ping)
	c.pass(patience)
	knownbug.Expect(t, func() error {
		if slices.Contains(c.heard, "pong") {
			return nil
		}
		c.renewLast()
		c.expect("pong")
		return errors.New("the pong waited for the new master")
	})
}

// The server has no memory to read on with.
func TestKnownIssueUnreadClientThatHasNeverPingedGetsNoPong(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.unread = true
	c.pass(timeout / 2)
	if len(c.keepAlives) > 0 {
		c.renewLast()
	}
	knownbug.Expect(t, func() error {
		if !slices.Contains(c.heard, "pong") {
			return errors.New("its library would give the connection up")
		}
		return nil
	})
}

func TestKnownIssueSlowReplyRenewsASilentSession(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.pass(timeout * 3 / 5)
	c.results(1, &pb.ZKResult{Zxid: 1})
	knownbug.Expect(t, func() error {
		if len(c.keepAlives) > 0 {
			return errors.New("the session was renewed, though its client has said nothing more")
		}
		return nil
	})
}

func TestKnownIssueMultiReadOfMegabytesThatKeepChangingTimesOut(t *testing.T) {
	c, _ := readBusyMegabytes(t)
	knownbug.Expect(t, func() error {
		if heard := fmt.Sprint(c.heard); strings.Contains(heard, fmt.Sprint(int32(jute.CodeTimeout))) {
			return errors.New(heard)
		}
		return nil
	})
}

func TestKnownIssueRequestThatTheNetworkDelaysMakesAPingSeemEarly(t *testing.T) {
	c := pingAfterLateRequest(t, 0)
	knownbug.Expect(t, func() error {
		if c.getsPongUnasked() {
			return errors.New("it got a pong for no ping")
		}
		return nil
	})
}

func TestKnownIssuePongOvertakesASlowReplyThoughTheClientMayMatchByOrder(t *testing.T) {
	c := pingBehindAWrite(t)
	c.pass(4 * zk.TickEvery)
	knownbug.Expect(t, func() error {
		if slices.Contains(c.heard, "pong") {
			return errors.New("it would take the pong for the write's reply")
		}
		return nil
	})
}

// A frozen client's machine takes its replies, and a live one's pings would be behind the same requests.
func TestKnownIssueFrozenClientIsRenewedWhileItsRequestsWaitUnread(t *testing.T) {
	c := openAndPingAfter(t, timeout/3)
	c.ask(set("/a"))
	c.unread = true
	for range 2 * timeout / zk.TickEvery {
		if c.pass(zk.TickEvery); len(c.keepAlives) > 0 {
			c.renew()
		}
	}
	knownbug.Expect(t, func() error {
		if !slices.Contains(c.heard, "hangup") {
			return errors.New("it has its session after two timeouts")
		}
		return nil
	})
}

// The C library sends no ping while it awaits replies.
func TestKnownIssueClientThatOnlyTakesALongRunOfRepliesIsStarved(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"), get("/a", false))
	c.pass(timeout * 13 / 20)
	c.results(1, &pb.ZKResult{Zxid: 1})
	c.renew()
	c.expect("#1 at 1")
	c.pass(timeout * 13 / 20) // it waits for two thirds
	c.results(1, &pb.ZKResult{Zxid: 1})
	knownbug.Expect(t, func() error {
		if len(c.heard)+len(c.keepAlives)+len(c.calls) == 0 {
			return errors.New("the second reply is neither sent nor asked for")
		}
		return nil
	})
}

func TestKnownIssueWatchEndsUntoldWhileZooKeepersACLClosesItsNode(t *testing.T) {
	c := newRig(t).watching(get("/a", true))
	closed := event(11, changed, "/a")
	closed.Acl = pb.Encode(&pb.ZKGrants{Grants: []*pb.ZKGrant{{Perms: pb.ZKPermAll, Scheme: "digest", Id: "b:c"}}})
	c.ask(get("/a", false))
	c.results(12, &pb.ZKResult{})
	c.events(10, 12, closed, event(12, changed, "/a"))
	knownbug.Expect(t, func() error {
		if slices.Equal(c.heard, []string{"#2 at 12"}) {
			return errors.New("a reply shows two changes of which the watch has told neither")
		}
		return nil
	})
}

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
	c.idle(timeout / 2)
	c.ask(ping)
	c.idle(timeout * 3 / 5) // some clients ping only after two thirds
	c.expect("pong")
	c.events(10, 11, event(11, changed, "/a"))
	c.pass(zk.TickEvery)
	knownbug.Expect(t, func() error {
		if len(c.keepAlives) > 0 || slices.Contains(c.heard, "changed /a") {
			return nil
		}
		c.ask(ping)
		c.idle(2 * zk.TickEvery)
		slices.Sort(c.heard)
		c.expect("changed /a", "pong")
		return errors.New("the event came only after a ping")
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

// A frozen client's machine takes its replies, and a live one's pings would be behind the same requests.
func TestKnownIssueFrozenClientIsRenewedWhileItsRequestsWaitUnread(t *testing.T) {
	c := takeSlowRepliesUnread(t)
	knownbug.Expect(t, func() error {
		if !slices.Contains(c.heard, "hangup") {
			return errors.New("it has its session after four timeouts")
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

// Its library gives up two thirds of the timeout after the last pong.
func TestKnownIssueWriteThatWaitsForADeadCacherHoldsUpPongs(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.idle(timeout / 3)
	c.ask(set("/a"), ping)
	c.idle(2300 * time.Millisecond)
	knownbug.Expect(t, func() error {
		if len(c.heard) == 0 {
			return errors.New("it has been sent nothing for over two thirds of its timeout")
		}
		return nil
	})
}

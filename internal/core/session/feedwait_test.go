package session_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

type waitingFeed struct {
	session.Feed
	call             *session.Call
	answers, changes int
	err              error
}

func (c *client) waitAt(place session.Feed) *waitingFeed {
	w := &waitingFeed{Feed: place}
	w.call = c.NextChanges(c.now, &w.Feed, true, func(page session.Page, err error) {
		w.answers++
		w.changes = len(page.Changes)
		w.err = err
	})
	return w
}

func (w *waitingFeed) expect(t *testing.T, changes int, revision uint64, err error) {
	t.Helper()
	expect.Equal(t, w.answers, 1)
	expect.Equal(t, w.changes, changes)
	expect.Equal(t, w.Revision, revision)
	expect.Is(t, w.err, err)
}

var rootAt11 = session.Feed{Path: "/", Revision: 11}

func TestFeedsAtOnePlaceShareACallThatOutlastsTheFirst(t *testing.T) {
	c := open(0)
	first, second, third := c.waitAt(rootAt11), c.waitAt(rootAt11), c.waitAt(rootAt11)
	c.Cancel(first.call, context.Canceled)
	page := pageOf(10, 13)
	page.More = true
	c.feed(t, page)
	c.Cancel(second.call, context.Canceled)
	first.expect(t, 0, 11, context.Canceled)
	second.expect(t, 2, 13, nil)
	third.expect(t, 2, 13, nil)
	expect.Equal(t, third.IsBehind, true)

	c.Cancel(c.waitAt(rootAt11).call, context.Canceled)
	expect.Equal(t, c.countSent(), 0)
	first, second = c.waitAt(rootAt11), c.waitAt(rootAt11)
	expect.Equal(t, c.countSent(), 1)
	c.Abandon(c.now)
	for _, w := range []*waitingFeed{first, second, c.waitAt(rootAt11)} {
		w.expect(t, 0, 11, session.ErrClosed)
	}
}

func TestFeedsAtDifferentPlacesShareNothing(t *testing.T) {
	c := open(0)
	places := []session.Feed{rootAt11, {Path: "/d", Revision: 11}, {Path: "/", Revision: 12}, {Path: "/", Revision: 11, StatOnly: true}}
	for _, place := range places {
		c.waitAt(place)
	}
	expect.Equal(t, c.countSent(), len(places))
}

func TestAFeedIsNotGivenAnothersRefusal(t *testing.T) {
	c := open(0)
	first, second := c.waitAt(rootAt11), c.waitAt(rootAt11)
	refusal := pb.Errorf(pb.Code_PERMISSION, "not just now")
	c.answer(&pb.Reply{Error: refusal})
	c.feed(t, pageOf(11, 12))
	first.expect(t, 0, 11, refusal)
	second.expect(t, 1, 12, nil)
}

func TestKnownIssueFeedsAtDifferentPlacesCanOverflowTheServersQueue(t *testing.T) {
	const serversQueue = 96 << 20
	c := open(0)
	for i := range 1000 {
		c.waitAt(session.Feed{Path: fmt.Sprint("/", i), Revision: 11})
	}
	knownbug.Expect(t, func() error {
		if bytes := c.countSent() * pb.FeedPageBytes; bytes > serversQueue {
			return fmt.Errorf("it has asked for up to %d MiB at once", bytes>>20)
		}
		return nil
	})
}

func (c *client) countSent() int {
	requests, _ := c.sent()
	return len(requests)
}
